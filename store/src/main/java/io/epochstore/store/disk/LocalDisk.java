package io.epochstore.store.disk;

import io.epochstore.core.disk.Disk;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.store.format.FileNames;
import io.epochstore.store.format.MirroredFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A directory of the local file system, locked against other processes while it is open. */
public final class LocalDisk implements Disk, Closeable {
    /** Closing any channel of a file drops the process's lock on it, so a second attempt must not open one. */
    private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

    private final Path directory;
    private final boolean isNative;
    private final FileStore fileStore;
    private final FileChannel lockChannel;

    LocalDisk(Path path, boolean isNative) throws IOException {
        createDirectories(path.toAbsolutePath());
        this.directory = path.toRealPath();
        this.isNative = isNative;
        fileStore = Files.getFileStore(directory);
        checkNotForeign();
        lockChannel = acquireLock();
    }

    /** Creates the directory if it is missing. */
    public static LocalDisk open(Path directory) throws IOException {
        return new LocalDisk(directory, LibC.isSupported());
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString()).toList();
        } catch (UncheckedIOException e) {
            throw new IOException("cannot list " + directory, e);
        }
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
        Path path = directory.resolve(name);
        return isNative ? new LinuxFile(path) : new PortableFile(path);
    }

    @Override
    public DiskFile openOrCreateFile(String name) throws IOException {
        try {
            openChannel(name).close();
        } catch (IOException e) {
            throw PortableFile.classifyFailure(e);
        }
        return openFile(name);
    }

    @Override
    public void renameFile(String name, String newName) throws IOException {
        try {
            Files.move(directory.resolve(name), directory.resolve(newName), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw PortableFile.classifyFailure(e);
        }
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.deleteIfExists(directory.resolve(name));
    }

    @Override
    public void syncDirectory() throws IOException {
        syncDirectory(directory);
    }

    @Override
    public long getFreeBytes() throws IOException {
        return fileStore.getUsableSpace();
    }

    @Override
    public void close() throws IOException {
        if (lockChannel.isOpen()) {
            lockChannel.close();
            LOCKED_DIRECTORIES.remove(directory);
        }
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    /** Refuses another program's directory before the lock file is created in it. */
    private void checkNotForeign() throws IOException {
        if (Files.exists(directory.resolve(FileNames.LOCK))
                || Files.exists(directory.resolve(new MirroredFile(this, FileNames.IDENTITY).getFileName(0)))) {
            return;
        }
        for (String name : listFiles()) {
            if (!FileNames.isAllowedBeforeFormat(name)) {
                throw new IOException(
                        "%s is neither a node's data directory nor empty (it contains %s)".formatted(directory, name));
            }
        }
    }

    private FileChannel acquireLock() throws IOException {
        if (!LOCKED_DIRECTORIES.add(directory)) {
            throw new IOException("data directory %s is in use by another node of this process".formatted(directory));
        }
        try {
            FileChannel channel = openChannel(FileNames.LOCK);
            if (channel.tryLock() == null) {
                channel.close();
                throw new IOException("data directory %s is in use by another process".formatted(directory));
            }
            return channel;
        } catch (IOException e) {
            LOCKED_DIRECTORIES.remove(directory);
            throw e;
        }
    }

    private FileChannel openChannel(String name) throws IOException {
        return FileChannel.open(directory.resolve(name), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    /** Syncs the parent of each new directory, or a power loss could take the whole store with it. */
    private static void createDirectories(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(directory);
            syncDirectory(parent);
        }
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }
}
