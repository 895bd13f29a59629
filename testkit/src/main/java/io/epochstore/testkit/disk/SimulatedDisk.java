package io.epochstore.testkit.disk;

import io.epochstore.core.disk.Disk;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.disk.DiskFullException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory {@link Disk} with injectable faults, for one thread.
 *
 * <p>After {@link #killProcess}, {@link #losePower} or {@link #restoreSnapshot}, the caller must drop the tasks of the
 * process that used the disk.
 */
public final class SimulatedDisk implements Disk {
    /** The files at one instant, as a copy of the directory would have them. */
    public static final class Snapshot {
        private final Map<String, FileContent> contents = new TreeMap<>();

        private Snapshot() {}
    }

    /** A creation, deletion or rename, which a power loss keeps or drops independently of the others. */
    private record DirectoryChange(
            @Nullable String removedName, @Nullable String addedName, Inode inode) {
        void applyTo(Map<String, Inode> directory) {
            if (removedName != null) {
                directory.remove(removedName, inode);
            }
            if (addedName != null) {
                directory.put(addedName, inode);
            }
        }
    }

    private final RandomGenerator random;
    private final Map<String, Inode> files = new TreeMap<>();
    private final Map<String, Inode> durableFiles = new TreeMap<>();
    private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
    private long capacityBytes = Long.MAX_VALUE;
    private long operationsUntilHalt = Long.MAX_VALUE;
    private int failingSyncCount;
    private int openFileCount;
    private long writtenBytes;

    public SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    /** Ends the process. Unsynced changes stay visible, and stay unsynced. */
    public void killProcess() {
        operationsUntilHalt = Long.MAX_VALUE;
        openFileCount = 0;
    }

    /** Ends the process, and keeps, drops or tears each unsynced change at random. */
    public void losePower() {
        unsyncedChanges.removeIf(_ -> random.nextBoolean());
        commitDirectory();
        files.clear();
        files.putAll(durableFiles);
        files.values().forEach(inode -> inode.losePower(random));
        killProcess();
    }

    /**
     * Lets {@code operationCount} more modifications and syncs succeed. Later ones fail without effect until the process
     * ends. This puts a crash inside a task, for example between its write and its fsync.
     */
    public void haltAfter(int operationCount) {
        operationsUntilHalt = operationCount;
    }

    public boolean isHalted() {
        return operationsUntilHalt < 0;
    }

    public Snapshot takeSnapshot() {
        Snapshot snapshot = new Snapshot();
        files.forEach(
                (name, inode) -> snapshot.contents.put(name, inode.getContent().copy()));
        return snapshot;
    }

    /** Ends the process, and replaces all files by those of {@code snapshot}. */
    public void restoreSnapshot(Snapshot snapshot) {
        files.clear();
        snapshot.contents.forEach((name, content) -> files.put(name, new Inode(content)));
        durableFiles.clear();
        durableFiles.putAll(files);
        unsyncedChanges.clear();
        killProcess();
    }

    /** Limits the allocated bytes. With 0, no file can grow; with {@link Long#MAX_VALUE}, there is no limit. */
    public void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Makes the next {@code syncCount} file syncs fail and lose their data. */
    public void failNextSyncs(int syncCount) {
        failingSyncCount = syncCount;
    }

    public void flipBit(String name, long bitIndex) {
        Objects.requireNonNull(files.get(name), name).flipBit(bitIndex);
    }

    /** Flips one bit of a random file whose name satisfies {@code filter}. Returns false if none has content. */
    public boolean flipRandomBit(Predicate<String> filter) {
        List<String> names = listFiles().stream()
                .filter(name -> getFileSize(name) > 0 && filter.test(name))
                .toList();
        if (names.isEmpty()) {
            return false;
        }
        String name = names.get(random.nextInt(names.size()));
        flipBit(name, random.nextLong(getFileSize(name) * Byte.SIZE));
        return true;
    }

    public long getFileSize(String name) {
        return Objects.requireNonNull(files.get(name), name).getContent().getSize();
    }

    public long getAllocatedBytes() {
        return files.values().stream()
                .mapToLong(inode -> inode.getContent().getAllocatedBytes())
                .sum();
    }

    public long getWrittenBytes() {
        return writtenBytes;
    }

    public int getOpenFileCount() {
        return openFileCount;
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
        return new OpenFile(getInode(name));
    }

    @Override
    public DiskFile openOrCreateFile(String name) throws IOException {
        if (!files.containsKey(name)) {
            modifyDirectory(new DirectoryChange(null, name, new Inode(new FileContent())));
        }
        return openFile(name);
    }

    @Override
    public void renameFile(String name, String newName) throws IOException {
        modifyDirectory(new DirectoryChange(name, newName, getInode(name)));
    }

    @Override
    public void deleteFile(String name) throws IOException {
        if (files.containsKey(name)) {
            modifyDirectory(new DirectoryChange(name, null, getInode(name)));
        }
    }

    @Override
    public void syncDirectory() throws IOException {
        countOperation();
        commitDirectory();
    }

    @Override
    public long getFreeBytes() {
        return capacityBytes == Long.MAX_VALUE ? 1L << 40 : Math.max(0, capacityBytes - getAllocatedBytes());
    }

    private Inode getInode(String name) throws NoSuchFileException {
        Inode inode = files.get(name);
        if (inode == null) {
            throw new NoSuchFileException(name);
        }
        return inode;
    }

    private void modifyDirectory(DirectoryChange change) throws IOException {
        countOperation();
        change.applyTo(files);
        unsyncedChanges.add(change);
    }

    private void commitDirectory() {
        unsyncedChanges.forEach(change -> change.applyTo(durableFiles));
        unsyncedChanges.clear();
    }

    private void countOperation() throws IOException {
        if (--operationsUntilHalt < 0) {
            throw new IOException("the simulated disk is halted");
        }
    }

    private final class OpenFile implements DiskFile {
        private final Inode inode;
        private boolean isClosed;

        OpenFile(Inode inode) {
            this.inode = inode;
            openFileCount++;
        }

        @Override
        public long getSize() {
            if (isClosed) {
                throw new IllegalStateException("the file is closed");
            }
            return inode.getContent().getSize();
        }

        @Override
        public void read(long position, byte[]... parts) throws IOException {
            if (!readParts(position, parts)) {
                throw new EOFException("read at position=%d passes size=%d".formatted(position, getSize()));
            }
        }

        @Override
        public boolean tryReadCached(long position, byte[]... parts) {
            return random.nextInt(4) != 0 && readParts(position, parts);
        }

        @Override
        public void write(long position, byte[]... parts) throws IOException {
            countOperation();
            ByteBuffer joined = ByteBuffer.allocate(countBytes(parts));
            Arrays.stream(parts).forEach(joined::put);
            int length = Math.clamp(getSize() + getFreeBytes() - position, 0, joined.capacity());
            if (length > 0) {
                inode.modify(new Inode.Write((int) position, Arrays.copyOf(joined.array(), length)));
                writtenBytes += length;
            }
            if (length < joined.capacity()) {
                throw new DiskFullException("the simulated disk is at capacityBytes=" + capacityBytes);
            }
        }

        @Override
        public void sync() throws IOException {
            countOperation();
            if (failingSyncCount > 0) {
                failingSyncCount--;
                inode.failSync();
                throw new IOException("simulated fsync failure");
            }
            inode.sync();
        }

        @Override
        public void truncate(long size) throws IOException {
            countOperation();
            inode.modify(new Inode.Resize((int) size));
        }

        @Override
        public boolean punchHole(long position, long length) throws IOException {
            countOperation();
            inode.modify(new Inode.Hole((int) position, (int) (position + length)));
            return true;
        }

        @Override
        public void evictCache() {
            inode.evictCache();
        }

        @Override
        public void close() {
            if (!isClosed) {
                isClosed = true;
                openFileCount--;
            }
        }

        private boolean readParts(long position, byte[][] parts) {
            if (position + countBytes(parts) > getSize()) {
                return false;
            }
            int next = (int) position;
            for (byte[] part : parts) {
                inode.getContent().read(next, part);
                next += part.length;
            }
            return true;
        }

        private static int countBytes(byte[][] parts) {
            int byteCount = 0;
            for (byte[] part : parts) {
                byteCount += part.length;
            }
            return byteCount;
        }
    }
}
