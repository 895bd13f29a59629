package io.epochstore.client.tree;

import io.epochstore.core.Limits;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** The listing of a local directory and all below it. It holds no paths, so {@link TreeLimits} bound its memory. */
record SourceDirectory(
        String name, List<SourceFile> files, List<TreeEntry.Link> links, List<SourceDirectory> subdirectories) {
    /** A regular file. */
    record SourceFile(String name, long size, boolean isExecutable) {}

    /** Follows no symbolic link below {@code root}. Throws for any entry that a tree cannot hold. */
    static SourceDirectory scanTree(Path root) throws IOException {
        return scanDirectory(root, "", 0, new TreeLimits());
    }

    /** Returns the sum of {@code getValue} over all files of the tree. */
    long sumFiles(ToLongFunction<SourceFile> getValue) {
        return files.stream().mapToLong(getValue).sum()
                + subdirectories.stream()
                        .mapToLong(directory -> directory.sumFiles(getValue))
                        .sum();
    }

    private static SourceDirectory scanDirectory(Path path, String name, int depth, TreeLimits limits)
            throws IOException {
        TreeLimits.checkDepth(depth);
        var directory = new SourceDirectory(name, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
            for (Path child : children) {
                directory.addChild(child, depth, limits);
            }
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
        return directory;
    }

    private void addChild(Path path, int depth, TreeLimits limits) throws IOException {
        String childName = decodeName(path);
        PosixFileAttributes attributes =
                Files.readAttributes(path, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        String linkTarget = attributes.isSymbolicLink() ? decodeLinkTarget(path) : "";
        limits.addEntry(childName, linkTarget, 1);
        if (attributes.isSymbolicLink()) {
            links.add(new TreeEntry.Link(childName, linkTarget));
        } else if (attributes.isDirectory()) {
            subdirectories.add(scanDirectory(path, childName, depth + 1, limits));
        } else if (!attributes.isRegularFile()) {
            throw createError(path, "it is a pipe, socket or device");
        } else if (attributes.size() > Limits.MAX_BLOB_BYTES) {
            throw createError(
                    path, "size=%d exceeds the limit of %d bytes".formatted(attributes.size(), Limits.MAX_BLOB_BYTES));
        } else if (!Files.isReadable(path)) {
            throw new AccessDeniedException(path.toString());
        } else {
            boolean isExecutable = attributes.permissions().contains(PosixFilePermission.OWNER_EXECUTE);
            files.add(new SourceFile(childName, attributes.size(), isExecutable));
        }
    }

    private static String decodeName(Path path) {
        String name = path.getFileName().toString();
        try {
            checkDecoding(path.getFileName());
            DirectoryCodec.checkName(name);
        } catch (IllegalArgumentException e) {
            throw new InvalidTreeException("cannot store " + path, e);
        }
        return name;
    }

    private static String decodeLinkTarget(Path link) throws IOException {
        Path target = Files.readSymbolicLink(link);
        try {
            checkDecoding(target);
        } catch (IllegalArgumentException e) {
            throw new InvalidTreeException("cannot store the target of " + link, e);
        }
        return target.toString();
    }

    /** A file name is any bytes, but the format needs Unicode. Decoding replaces what is not valid. */
    private static void checkDecoding(Path path) {
        PathEncoding.checkUtf8(path.toString());
        if (!PathEncoding.isDecodable(path)) {
            throw new InvalidPathException(path.toString(), "the name is not valid UTF-8");
        }
    }

    private static InvalidTreeException createError(Path path, String cause) {
        return new InvalidTreeException("cannot store %s: %s".formatted(path, cause));
    }
}
