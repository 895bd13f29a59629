package io.epochstore.client.tree;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.security.MessageDigest;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads local files and directories. */
public final class LocalFiles {
    private LocalFiles() {}

    /** Resolves the links of {@code path}, whose last components may be absent. */
    public static Path resolveRealPath(Path path) throws IOException {
        Path absolutePath = path.toAbsolutePath();
        Path parent = absolutePath.getParent();
        if (parent == null || Files.exists(absolutePath)) {
            return absolutePath.toRealPath();
        }
        // After `absent/..`, a component may exist again, and be a link.
        Path child = resolveRealPath(parent).resolve(absolutePath.getFileName()).normalize();
        return Files.exists(child) ? child.toRealPath() : child;
    }

    /** Whether {@code path} leads to {@code /}, also through links or a bind mount. */
    public static boolean isRootDirectory(Path path) throws IOException {
        Path realPath = resolveRealPath(path);
        return Files.exists(realPath) && Files.isSameFile(realPath, realPath.getRoot());
    }

    /** Returns a mutable set. */
    public static Set<Path> listNames(Path directory) throws IOException {
        Set<Path> names = new HashSet<>();
        try (DirectoryStream<Path> children = Files.newDirectoryStream(directory)) {
            children.forEach(child -> names.add(child.getFileName()));
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
        return names;
    }

    /** Returns null if nothing is at {@code path}. Does not follow a link there. */
    static @Nullable PosixFileAttributes findAttributes(Path path) throws IOException {
        try {
            return Files.readAttributes(path, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    /** Fails if {@code file} is a symbolic link. */
    public static Digest computeDigest(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, LinkOption.NOFOLLOW_LINKS)) {
            return computeDigest(channel);
        }
    }

    static Digest computeDigest(FileChannel channel) throws IOException {
        MessageDigest hasher = Digest.createHasher();
        ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(channel.size(), 1, Limits.MAX_INLINE_BYTES));
        for (long offset = 0; channel.read(buffer.clear(), offset) >= 0; offset += buffer.limit()) {
            hasher.update(buffer.flip());
        }
        return Digest.fromBytes(hasher.digest());
    }
}
