package io.epochstore.credentials;

import io.epochstore.common.ToolException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Excludes other changes of a {@link CredentialsDirectory}, each of which reads files and replaces them. Reentrant. The kernel releases
 * the lock of a process that dies.
 */
public final class DirectoryLock implements AutoCloseable {
    private static final String FILE_NAME = ".lock";

    /** A file lock does not exclude the threads of one process. Guards {@link #LOCKED_DIRECTORIES}. */
    private static final ReentrantLock PROCESS_LOCK = new ReentrantLock();

    private static final Set<Path> LOCKED_DIRECTORIES = new HashSet<>();

    private final Path directory;

    /** Null if an enclosing lock has the file, or the directory does not exist. */
    private final @Nullable FileChannel channel;

    private DirectoryLock(Path directory, @Nullable FileChannel channel) {
        this.directory = directory;
        this.channel = channel;
    }

    /** Blocks until the lock is free. */
    static DirectoryLock acquireLock(Path path) {
        PROCESS_LOCK.lock();
        try {
            Path directory = Files.isDirectory(path) ? path.toRealPath() : null;
            if (directory == null || LOCKED_DIRECTORIES.contains(directory)) {
                return new DirectoryLock(path, null);
            }
            FileChannel channel = lockFile(directory.resolve(FILE_NAME));
            LOCKED_DIRECTORIES.add(directory);
            return new DirectoryLock(directory, channel);
        } catch (IOException e) {
            PROCESS_LOCK.unlock();
            throw new ToolException("cannot lock " + path, e);
        }
    }

    @Override
    public void close() {
        try {
            if (channel != null) {
                LOCKED_DIRECTORIES.remove(directory);
                channel.close();
            }
        } catch (IOException e) {
            throw new ToolException("cannot unlock " + directory, e);
        } finally {
            PROCESS_LOCK.unlock();
        }
    }

    private static FileChannel lockFile(Path file) throws IOException {
        FileChannel channel = FileChannel.open(
                file,
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try {
            var _ = channel.lock();
            return channel;
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }
}
