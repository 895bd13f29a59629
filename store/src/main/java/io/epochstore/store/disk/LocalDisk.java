package io.epochstore.store.disk;

import io.epochstore.core.Payload;
import io.epochstore.core.RefusedDirectoryException;
import io.epochstore.core.disk.DescriptorLimitException;
import io.epochstore.core.disk.Disk;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.store.format.FileNames;
import io.epochstore.store.format.MirroredFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory of the local file system, locked against other processes while it is open. */
public final class LocalDisk implements Disk, Closeable {
    /** ext4 reads an indexed directory one block at a time, so this is the queue depth of a cold start. */
    private static final int VISITOR_THREAD_COUNT = 64;

    private interface Opener<T> {
        T open() throws IOException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(LocalDisk.class);
    private static final long DESCRIPTOR_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
    private static final int MAX_LOCK_RECORD_BYTES = 512;

    /** Closing any channel of a file drops the process's lock on it, so a second attempt must not open one. */
    private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

    private final Path directory;
    private final boolean isNative;
    private final FileStore fileStore;
    private final FileChannel lockChannel;
    private final Set<LinuxFile> openFiles = ConcurrentHashMap.newKeySet();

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
        return listDirectory(ROOT);
    }

    @Override
    public <T> List<T> visitDirectories(List<String> directoryNames, DirectoryVisitor<T> visitor) throws IOException {
        try (ExecutorService pool = Executors.newFixedThreadPool(VISITOR_THREAD_COUNT)) {
            List<CompletableFuture<T>> visits = directoryNames.stream()
                    .map(name -> CompletableFuture.supplyAsync(() -> visitUnchecked(name, visitor), pool))
                    .toList();
            return visits.stream().map(CompletableFuture::join).toList();
        } catch (CompletionException e) {
            if (e.getCause() instanceof UncheckedIOException failure) {
                throw failure.getCause();
            }
            throw e;
        }
    }

    @Override
    public long scanDirectory(String name, Consumer<String> consumer) throws IOException {
        long entryCount = 0;
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory.resolve(name))) {
            for (Path path : paths) {
                consumer.accept(path.getFileName().toString());
                entryCount++;
            }
            return entryCount;
        } catch (DirectoryIteratorException e) {
            throw new IOException("cannot list " + directory.resolve(name), e);
        }
    }

    @Override
    public void createDirectory(String name) throws IOException {
        if (Files.isDirectory(directory.resolve(name))) {
            return;
        }
        try {
            Files.createDirectory(directory.resolve(name));
        } catch (IOException e) {
            throw PortableFile.classifyFailure(e);
        }
        syncDirectory();
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
        return openExistingFile(name, false);
    }

    @Override
    public void tryReadUncached(List<Range> ranges, int queueDepth, ObjIntConsumer<Payload> consumer) {
        if (isNative && !ranges.isEmpty()) {
            ConcurrentReader.readRanges(directory, ranges, queueDepth, consumer);
        }
    }

    @Override
    public DiskFile openOrCreateFile(String name) throws IOException {
        return awaitDescriptor(() -> {
            openChannel(name).close();
            return openExistingFile(name, true);
        });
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
    public void syncDirectory(String name) throws IOException {
        try (FileChannel channel = awaitDescriptor(() -> PortableFile.openChannel(directory.resolve(name)))) {
            channel.force(true);
        }
    }

    @Override
    public long getFreeBytes() throws IOException {
        return fileStore.getUsableSpace();
    }

    /** Returns a random value on a system without a boot ID, so that no other process gets the same. */
    @Override
    public String getLockId() {
        try {
            Path lockFile = directory.resolve(FileNames.LOCK);
            return "boot_id=%s device=%s inode=%s"
                    .formatted(
                            Files.readString(BOOT_ID_FILE).strip(),
                            Files.getAttribute(lockFile, "unix:dev"),
                            Files.getAttribute(lockFile, "unix:ino"));
        } catch (IOException e) {
            return UUID.randomUUID().toString();
        }
    }

    @Override
    public byte[] loadLockRecord() throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(MAX_LOCK_RECORD_BYTES);
        lockChannel.read(buffer, 0);
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    @Override
    public void saveLockRecord(byte[] record) throws IOException {
        lockChannel.truncate(lockChannel.write(ByteBuffer.wrap(record), 0));
    }

    /** Also closes the raw descriptors of an abandoned store, which no collection would. No thread may still use them. */
    @Override
    public void close() throws IOException {
        for (LinuxFile file : openFiles) {
            try {
                file.close();
            } catch (IOException e) {
                LOG.warn("cannot close a file of {}", directory, e);
            }
        }
        if (lockChannel.isOpen()) {
            lockChannel.close();
            LOCKED_DIRECTORIES.remove(directory);
        }
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    private DiskFile openExistingFile(String name, boolean isWritable) throws IOException {
        Path path = directory.resolve(name);
        return isNative
                ? new LinuxFile(path, isWritable, fileStore.type().equals("tmpfs"), openFiles)
                : new PortableFile(path, isWritable);
    }

    /**
     * Repeats {@code opener} while the process has no free file descriptor. A failed modification would fail the store for
     * good, whereas a waiting one is a stall, which ends by itself.
     */
    private <T> T awaitDescriptor(Opener<T> opener) throws IOException {
        for (int attempt = 0; ; attempt++) {
            try {
                return opener.open();
            } catch (DescriptorLimitException e) {
                if (attempt == 0) {
                    LOG.warn("a write waits for a file descriptor; raise the limit of open files: {}", e.getMessage());
                }
                LockSupport.parkNanos(DESCRIPTOR_RETRY_NANOS);
            }
        }
    }

    /** Refuses another program's directory before the lock file is created in it. */
    private void checkNotForeign() throws IOException {
        if (Files.exists(directory.resolve(FileNames.LOCK))
                || Files.exists(directory.resolve(new MirroredFile(this, FileNames.IDENTITY).getFileName(0)))) {
            return;
        }
        for (String name : listDirectory(ROOT)) {
            if (!FileNames.isAllowedBeforeFormat(name)) {
                throw new RefusedDirectoryException(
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
        return PortableFile.openChannel(
                directory.resolve(name), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    /** Syncs the parent of each new directory, or a power loss could take the whole store with it. */
    private static void createDirectories(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(directory);
            try (FileChannel channel = FileChannel.open(parent)) {
                channel.force(true);
            }
        }
    }

    private static <T> T visitUnchecked(String directoryName, DirectoryVisitor<T> visitor) {
        try {
            return visitor.visitDirectory(directoryName);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
