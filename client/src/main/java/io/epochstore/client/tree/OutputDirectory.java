package io.epochstore.client.tree;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.attribute.PosixFilePermission.GROUP_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_EXECUTE;

import io.epochstore.client.TemporaryFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One directory of a restore, and the only code that writes to it. Three rules keep every write below the root:
 *
 * <ol>
 *   <li>An instance below the root exists only for a real directory, never for a symbolic link to one.
 *   <li>All deletions end before anything is created, and no directory is replaced. So none can become a link, even if the file system ignores letter case.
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

    private final Path path;

    /** Saves looking for an existing entry with each name. */
    private final boolean wasEmpty;

    private OutputDirectory(Path path, boolean wasEmpty) {
        this.path = path;
        this.wasEmpty = wasEmpty;
    }

    /** Creates {@code realPath} and its parents if needed. */
    static OutputDirectory openRoot(Path realPath) throws IOException {
        return openExisting(Files.createDirectories(realPath));
    }

    /** Deletes a file or link, or a directory with all below it. Follows no link. */
    static void deleteEntry(Path path) throws IOException {
        if (Files.isDirectory(path, NOFOLLOW_LINKS)) {
            for (Path name : LocalFiles.listNames(path)) {
                deleteEntry(path.resolve(name));
            }
        }
        Files.deleteIfExists(path);
    }

    static Path resolveName(Path directory, String name) throws IOException {
        try {
            PathEncoding.checkUtf8(name);
            return directory.resolve(name);
        } catch (InvalidPathException e) {
            throw new FileSystemException(
                    directory + "/" + name, null, "the locale cannot encode this name; use a UTF-8 locale");
        }
    }

    /** Replaces a file or symbolic link that has this name. */
    OutputDirectory openSubdirectory(String name) throws IOException {
        Path child = resolveName(name);
        PosixFileAttributes attributes = findOldAttributes(child);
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
        return resolveName(path, name);
    }

    /** The file appears only once {@code writer} has returned. */
    void replaceFile(TreeEntry.File file, ContentWriter writer) throws IOException {
        Path child = resolveName(file.name());
        Set<PosixFilePermission> permissions = computePermissions(findOldAttributes(child), file.isExecutable());
        TemporaryFiles.replaceEntry(child, temporaryPath -> {
            try (FileChannel channel =
                    TemporaryFiles.createLockedFile(temporaryPath, PosixFilePermissions.asFileAttribute(permissions))) {
                writer.writeContent(channel);
            }
        });
    }

    /** The JDK calls {@code copy_file_range}, which makes a clone on XFS, Btrfs and ZFS. */
    void copyFile(TreeEntry.File file, FileChannel source) throws IOException {
        replaceFile(file, target -> {
            for (long offset = 0; offset < file.size(); ) {
                long byteCount;
                try {
                    byteCount = source.transferTo(offset, file.size() - offset, target);
                } catch (IOException e) {
                    throw new FileSystemException(resolveName(file.name()).toString(), null, e.getMessage());
                }
                if (byteCount == 0) {
                    throw new FileSystemException(
                            resolveName(file.name()).toString(), null, "its cached copy ends at offset=" + offset);
                }
                offset += byteCount;
            }
        });
    }

    void replaceLink(TreeEntry.Link link) throws IOException {
        TemporaryFiles.replaceEntry(
                resolveName(link.name()), temporaryPath -> SymbolicLinks.createLink(temporaryPath, link.target()));
    }

    private @Nullable PosixFileAttributes findOldAttributes(Path child) throws IOException {
        return wasEmpty ? null : LocalFiles.findAttributes(child);
    }

    private static OutputDirectory openExisting(Path path) throws IOException {
        return new OutputDirectory(path, LocalFiles.listNames(path).isEmpty());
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
}
