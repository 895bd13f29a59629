package io.epochstore.client.tree;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.attribute.PosixFilePermission.GROUP_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_EXECUTE;

import io.epochstore.client.TemporaryFiles;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One directory of a restore, and the only code that writes to it. Three rules keep every write below the root:
 *
 * <ol>
 *   <li>An instance below the root exists only for a real directory, never for a symbolic link to one.
 *   <li>No directory is removed or replaced, so none can become a link, even if the file system ignores letter case.
 *   <li>A file or link is created under a new name and renamed. No existing file is written, nor its mode changed, since it may
 *       be a symbolic or hard link to a file elsewhere.
 * </ol>
 *
 * <p>Thread-safe for distinct names. It does not defend against another process that changes the directory meanwhile.
 */
final class OutputDirectory {
    private static final Set<PosixFilePermission> DEFAULT_PERMISSIONS = PosixFilePermissions.fromString("rw-rw-rw-");
    private static final Map<PosixFilePermission, PosixFilePermission> EXECUTE_BY_READ_PERMISSION =
            Map.of(GROUP_READ, GROUP_EXECUTE, OTHERS_READ, OTHERS_EXECUTE);

    /** Fills a new file. */
    interface ContentWriter {
        void writeContent(FileChannel channel) throws IOException;
    }

    private final Path path;

    /** Saves looking for an existing entry with each name. */
    private final boolean wasEmpty;

    private OutputDirectory(Path path, boolean wasEmpty) {
        this.path = path;
        this.wasEmpty = wasEmpty;
    }

    /** Creates {@code path} and its parents if needed. Links in it are followed, since the user has named it. */
    static OutputDirectory openRoot(Path path) throws IOException {
        if (!Files.exists(path)) {
            Files.createDirectories(path);
        }
        return openExisting(path.toRealPath());
    }

    /** Replaces a file or symbolic link that has this name. */
    OutputDirectory openSubdirectory(String name) throws IOException {
        Path child = resolveName(name);
        PosixFileAttributes attributes = findAttributes(child);
        if (attributes != null && attributes.isDirectory()) {
            return openExisting(child);
        }
        if (attributes != null) {
            Files.delete(child);
        }
        try {
            return new OutputDirectory(Files.createDirectory(child), true);
        } catch (FileAlreadyExistsException e) {
            // Another restore may have created it.
            if (!Files.isDirectory(child, NOFOLLOW_LINKS)) {
                throw e;
            }
            return openExisting(child);
        }
    }

    Path resolveName(String name) throws IOException {
        try {
            return path.resolve(name);
        } catch (InvalidPathException e) {
            throw new FileSystemException(path + "/" + name, null, "the locale cannot encode this name");
        }
    }

    /** Returns the size of the regular file that has the name, content and executable bit of {@code file}, or -1. */
    long findMatchingSize(TreeEntry.File file) throws IOException {
        Path child = resolveName(file.name());
        PosixFileAttributes attributes = findAttributes(child);
        if (attributes == null || !attributes.isRegularFile()) {
            return -1;
        }
        boolean isMatch = (file.size() == TreeEntry.File.UNKNOWN_SIZE || file.size() == attributes.size())
                && attributes.permissions().contains(OWNER_EXECUTE) == file.isExecutable()
                && Files.isReadable(child)
                && computeDigest(child, attributes.size()).equals(file.digest());
        return isMatch ? attributes.size() : -1;
    }

    /** The file appears only once {@code writer} has returned. */
    void replaceFile(String name, boolean isExecutable, ContentWriter writer) throws IOException {
        Path child = resolveName(name);
        PosixFileAttributes attributes = findAttributes(child);
        Set<PosixFilePermission> permissions = computePermissions(attributes, isExecutable);
        replaceEntry(child, attributes, temporaryPath -> {
            try (FileChannel channel =
                    TemporaryFiles.createLockedFile(temporaryPath, PosixFilePermissions.asFileAttribute(permissions))) {
                writer.writeContent(channel);
            }
        });
    }

    void replaceLink(TreeEntry.Link link) throws IOException {
        Path child = resolveName(link.name());
        PosixFileAttributes attributes = findAttributes(child);
        if (attributes == null
                || !attributes.isSymbolicLink()
                || !Files.readSymbolicLink(child).toString().equals(link.target())) {
            replaceEntry(child, attributes, temporaryPath -> SymbolicLinks.createLink(temporaryPath, link.target()));
        }
    }

    private void replaceEntry(
            Path child, @Nullable PosixFileAttributes oldAttributes, TemporaryFiles.EntryCreator creator)
            throws IOException {
        if (oldAttributes != null && oldAttributes.isDirectory()) {
            throw new FileSystemException(child.toString(), null, "a restore replaces no directory; remove it first");
        }
        TemporaryFiles.replaceEntry(child, creator);
    }

    private @Nullable PosixFileAttributes findAttributes(Path child) throws IOException {
        try {
            return wasEmpty ? null : Files.readAttributes(child, PosixFileAttributes.class, NOFOLLOW_LINKS);
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    /** Deletes the temporary files that a killed restore has left. */
    private static OutputDirectory openExisting(Path path) throws IOException {
        boolean isEmpty = true;
        try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
            for (Path child : children) {
                isEmpty &= TemporaryFiles.deleteIfAbandoned(child);
            }
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
        return new OutputDirectory(path, isEmpty);
    }

    /** The replacement of a private file must not become readable by others. The umask applies afterwards. */
    private static Set<PosixFilePermission> computePermissions(
            @Nullable PosixFileAttributes oldAttributes, boolean isExecutable) {
        Set<PosixFilePermission> permissions = new HashSet<>(
                oldAttributes != null && oldAttributes.isRegularFile()
                        ? oldAttributes.permissions()
                        : DEFAULT_PERMISSIONS);
        permissions.removeAll(Set.of(OWNER_EXECUTE, GROUP_EXECUTE, OTHERS_EXECUTE));
        if (isExecutable) {
            permissions.add(OWNER_EXECUTE);
            EXECUTE_BY_READ_PERMISSION.forEach((read, execute) -> {
                if (permissions.contains(read)) {
                    permissions.add(execute);
                }
            });
        }
        return permissions;
    }

    private static Digest computeDigest(Path file, long size) throws IOException {
        MessageDigest hasher = Digest.createHasher();
        byte[] buffer = new byte[Math.clamp(size, 1, Limits.MAX_INLINE_BYTES)];
        try (InputStream input = Files.newInputStream(file, NOFOLLOW_LINKS)) {
            for (int length; (length = input.read(buffer)) >= 0; ) {
                hasher.update(buffer, 0, length);
            }
        }
        return Digest.fromBytes(hasher.digest());
    }
}
