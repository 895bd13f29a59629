package io.epochstore.testkit.disk;

import io.epochstore.core.Digest;
import io.epochstore.core.disk.Disk;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.disk.DiskFullException;
import java.io.EOFException;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory {@link Disk} with injectable faults, for one thread. Only listings and directory syncs may be concurrent.
 *
 * <p>After {@link #killProcess}, {@link #losePower} or {@link #restoreSnapshot}, the caller must drop the tasks of the
 * process that used the disk.
 */
public final class SimulatedDisk implements Disk {
    /** The files at one instant, as a copy of the directory would have them. */
    public static final class Snapshot {
        private final Map<String, FileContent> contents = new TreeMap<>();
        private final Set<String> directoryNames = new TreeSet<>();
        private final byte[] lockRecord;

        private Snapshot(byte[] lockRecord) {
            this.lockRecord = lockRecord;
        }
    }

    /** Where {@link #corruptBlob} flips a bit. */
    public enum RecordPart {
        HEADER,
        CONTENT
    }

    /** A creation, deletion or rename, which a power loss keeps or drops independently of the others. */
    private record DirectoryChange(
            @Nullable String removedName, @Nullable String addedName, Inode inode) {
        String getDirectoryName() {
            return getParentName(Objects.requireNonNull(addedName == null ? removedName : addedName));
        }

        void applyTo(Map<String, Inode> directory) {
            if (removedName != null) {
                directory.remove(removedName, inode);
            }
            if (addedName != null) {
                directory.put(addedName, inode);
            }
        }
    }

    /** Boot IDs and inode numbers are only compared, so their values do not affect a run's determinism. */
    private static final AtomicLong UNIQUE_IDS = new AtomicLong();

    private final RandomGenerator random;
    private final Map<String, Inode> files = new TreeMap<>();
    private final Map<String, Inode> durableFiles = new TreeMap<>();
    private final Set<String> directoryNames = new TreeSet<>();
    private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
    private long capacityBytes = Long.MAX_VALUE;
    private long operationsUntilHalt = Long.MAX_VALUE;
    private long bootId = UNIQUE_IDS.incrementAndGet();
    private long lockInode = UNIQUE_IDS.incrementAndGet();
    private byte[] lockRecord = new byte[0];
    private Predicate<String> failingOpenFilter = _ -> false;
    private Predicate<String> failingReadFilter = _ -> false;
    private int failingReadCount;
    private int failingSyncCount;
    private int openFileCount;
    private final Map<String, Integer> latentPositionsByName = new HashMap<>();
    private long writtenBytes;

    public SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    /** Ends the process. Unsynced changes stay visible, and stay unsynced. */
    public void killProcess() {
        operationsUntilHalt = Long.MAX_VALUE;
        openFileCount = 0;
    }

    /** Ends the process, changes the boot ID, and keeps, drops or tears each unsynced change at random. */
    public void losePower() {
        unsyncedChanges.removeIf(_ -> random.nextBoolean());
        commitChanges(_ -> true);
        files.clear();
        files.putAll(durableFiles);
        files.values().forEach(inode -> inode.losePower(random));
        bootId = UNIQUE_IDS.incrementAndGet();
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
        Snapshot snapshot = new Snapshot(lockRecord);
        files.forEach(
                (name, inode) -> snapshot.contents.put(name, inode.getContent().copy()));
        snapshot.directoryNames.addAll(directoryNames);
        return snapshot;
    }

    /** Ends the process, and replaces all files by copies of those in {@code snapshot}, which may be of another disk. */
    public void restoreSnapshot(Snapshot snapshot) {
        directoryNames.clear();
        directoryNames.addAll(snapshot.directoryNames);
        files.clear();
        snapshot.contents.forEach((name, content) -> files.put(name, new Inode(content)));
        durableFiles.clear();
        durableFiles.putAll(files);
        unsyncedChanges.clear();
        lockRecord = snapshot.lockRecord;
        lockInode = UNIQUE_IDS.incrementAndGet();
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

    /** Makes every open of an existing file fail whose name satisfies {@code filter}. Open files stay usable. */
    public void failOpens(Predicate<String> filter) {
        failingOpenFilter = filter;
    }

    /** Makes every read of a file fail whose name satisfies {@code filter}. */
    public void failReads(Predicate<String> filter) {
        failingReadFilter = filter;
    }

    /** Makes the next {@code readCount} reads fail, in any file. */
    public void failNextReads(int readCount) {
        failingReadCount = readCount;
    }

    /** Makes every read fail that includes the byte at {@code position}, as a bad sector does. */
    public void failReadsAt(String name, int position) {
        Objects.requireNonNull(files.get(name), name).getUnreadableBytes().set(position);
    }

    /** As {@link #failReadsAt}, until a write covers the whole page or the file is emptied. A write of a part of the page fails too. */
    public void addLatentSectorError(String name, int position) {
        failReadsAt(name, position);
        latentPositionsByName.put(name, position);
    }

    /** Puts a bad sector under each intact copy of a blob. Returns false if there is none. */
    public boolean failReadsOfBlob(Digest digest, byte[] content) {
        List<BlobLocation> locations = BlobLocation.findIntactCopies(files, digest, content);
        locations.forEach(location -> failReadsAt(location.fileName(), location.endPosition() - 1));
        return !locations.isEmpty();
    }

    /** Ends all failures of opens and reads. They outlast the process otherwise. */
    public void clearReadFaults() {
        failOpens(_ -> false);
        failReads(_ -> false);
        failNextReads(0);
        files.values().forEach(inode -> inode.getUnreadableBytes().clear());
    }

    /** Flips one bit in each intact copy of a blob; in its header if it is empty. Returns false if there is none. */
    public boolean corruptBlob(Digest digest, byte[] content, RecordPart part) {
        List<BlobLocation> locations = BlobLocation.findIntactCopies(files, digest, content);
        for (BlobLocation location : locations) {
            long position = part == RecordPart.HEADER ? location.digestPosition() : location.endPosition() - 1;
            flipBit(location.fileName(), position * Byte.SIZE);
        }
        return !locations.isEmpty();
    }

    /** Corrupts the content of each intact copy on the device, and not in the page cache. */
    public void corruptBlobOnDevice(Digest digest, byte[] content) {
        for (BlobLocation location : BlobLocation.findIntactCopies(files, digest, content)) {
            Objects.requireNonNull(files.get(location.fileName()))
                    .flipDurableBit((location.endPosition() - 1L) * Byte.SIZE);
        }
    }

    /** Changes the last 9 bytes of each intact copy of a blob, so that the CRC32C and the CRC32 of its last chunk stay the same. */
    public void corruptBlobPreservingChecksums(Digest digest, byte[] content) {
        BigInteger crc32c = BigInteger.valueOf(0x105ec76f1L);
        BigInteger crc32 = BigInteger.valueOf(0x1db710641L);
        for (BlobLocation location : BlobLocation.findIntactCopies(files, digest, content)) {
            long firstBitIndex = (location.endPosition() - 9L) * Byte.SIZE;
            // Adds the product of the two reflected polynomials.
            for (int left = 0; left <= Integer.SIZE; left++) {
                for (int right = 0; right <= Integer.SIZE; right++) {
                    if (crc32c.testBit(left) && crc32.testBit(right)) {
                        flipBit(location.fileName(), firstBitIndex + left + right);
                    }
                }
            }
        }
    }

    /** Returns the files that contain the blob's digest and content, whether or not they are readable or indexed. */
    public List<String> listFilesWithBlob(Digest digest, byte[] content) {
        return BlobLocation.findIntactCopies(files, digest, content).stream()
                .map(BlobLocation::fileName)
                .distinct()
                .toList();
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

    /** Returns what the device holds of a file, without any injected failure, or null. Valid until the next change. */
    public @Nullable ByteBuffer viewDurableBytes(String name) {
        Inode inode = files.get(name);
        return inode == null ? null : inode.viewDurableBytes();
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
    public synchronized long scanDirectory(String name, Consumer<String> consumer) {
        String prefix = name.equals(ROOT) ? "" : name + "/";
        List<String> entryNames = Stream.concat(files.keySet().stream(), directoryNames.stream())
                .filter(path -> path.startsWith(prefix))
                .map(path -> path.substring(prefix.length()).split("/", 2)[0])
                .distinct()
                .toList();
        entryNames.forEach(consumer);
        return entryNames.size();
    }

    @Override
    public void createDirectory(String name) {
        directoryNames.add(name);
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
        checkOpenable(name);
        return new OpenFile(name, false);
    }

    @Override
    public DiskFile openOrCreateFile(String name) throws IOException {
        checkOpenable(name);
        if (!files.containsKey(name)) {
            modifyDirectory(new DirectoryChange(null, name, new Inode(new FileContent())));
        }
        return new OpenFile(name, true);
    }

    @Override
    public void renameFile(String name, String newName) throws IOException {
        modifyDirectory(new DirectoryChange(name, newName, getInode(name)));
    }

    @Override
    public void deleteFile(String name) throws IOException {
        directoryNames.remove(name);
        if (files.containsKey(name)) {
            modifyDirectory(new DirectoryChange(name, null, getInode(name)));
        }
    }

    @Override
    public synchronized void syncDirectory(String name) throws IOException {
        countOperation();
        // A rename is atomic, so it becomes durable together with its source directory.
        Set<String> syncedNames = new TreeSet<>(Set.of(name));
        for (DirectoryChange change : unsyncedChanges) {
            if (change.removedName() != null && change.getDirectoryName().equals(name)) {
                syncedNames.add(getParentName(change.removedName()));
            }
        }
        commitChanges(change -> syncedNames.contains(change.getDirectoryName()));
    }

    @Override
    public long getFreeBytes() {
        return capacityBytes == Long.MAX_VALUE ? 1L << 40 : Math.max(0, capacityBytes - getAllocatedBytes());
    }

    @Override
    public String getLockId() {
        return "boot_id=" + bootId + " inode=" + lockInode;
    }

    @Override
    public byte[] loadLockRecord() {
        return lockRecord;
    }

    @Override
    public void saveLockRecord(byte[] record) {
        lockRecord = record;
    }

    private void checkOpenable(String name) throws IOException {
        if (files.containsKey(name) && failingOpenFilter.test(name)) {
            throw new IOException("simulated failure to open file=" + name);
        }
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

    private void commitChanges(Predicate<DirectoryChange> filter) {
        unsyncedChanges.stream().filter(filter).forEach(change -> change.applyTo(durableFiles));
        unsyncedChanges.removeIf(filter);
    }

    private static String getParentName(String name) {
        return name.substring(0, Math.max(0, name.indexOf('/')));
    }

    private void countOperation() throws IOException {
        if (--operationsUntilHalt < 0) {
            throw new IOException("the simulated disk is halted");
        }
    }

    private final class OpenFile implements DiskFile {
        private final String name;
        private final Inode inode;
        private final boolean isWritable;
        private boolean isClosed;
        private boolean bypassesCache;

        OpenFile(String name, boolean isWritable) throws NoSuchFileException {
            this.name = name;
            this.inode = getInode(name);
            this.isWritable = isWritable;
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
        public boolean isDeleted() {
            return !inode.equals(files.get(name)) && !files.containsValue(inode);
        }

        @Override
        public void read(long position, byte[]... parts) throws IOException {
            if (hasReadFault(position, parts)) {
                failingReadCount = Math.max(0, failingReadCount - 1);
                throw new IOException("simulated failure to read file=%s at position=%d".formatted(name, position));
            }
            if (!readParts(position, parts)) {
                throw new EOFException("read at position=%d passes size=%d".formatted(position, getSize()));
            }
        }

        @Override
        public boolean tryReadCached(long position, byte[]... parts) {
            return random.nextInt(4) != 0 && !hasReadFault(position, parts) && readParts(position, parts);
        }

        @Override
        public void write(long position, byte[]... parts) throws IOException {
            beginModification();
            ByteBuffer joined = ByteBuffer.allocate(countBytes(parts));
            Arrays.stream(parts).forEach(joined::put);
            overwriteLatentError(position, position + joined.capacity());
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
            beginModification();
            overwriteLatentError(size, Long.MAX_VALUE);
            inode.modify(new Inode.Resize((int) size));
        }

        @Override
        public boolean punchHole(long position, long length) throws IOException {
            beginModification();
            inode.modify(new Inode.Hole((int) position, (int) (position + length)));
            return true;
        }

        @Override
        public void bypassCache() {
            bypassesCache = true;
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

        private void overwriteLatentError(long startPosition, long endPosition) throws IOException {
            Integer position = latentPositionsByName.get(name);
            long pageStart = position == null ? 0 : position / PAGE_BYTES * PAGE_BYTES;
            if (position == null || endPosition <= pageStart || startPosition >= pageStart + PAGE_BYTES) {
                return;
            }
            if (startPosition > pageStart || endPosition < pageStart + PAGE_BYTES) {
                throw new IOException(
                        "simulated failure to read the page of file=%s at position=%d".formatted(name, pageStart));
            }
            latentPositionsByName.remove(name);
            inode.getUnreadableBytes().clear(position);
        }

        private void beginModification() throws IOException {
            if (!isWritable) {
                throw new IllegalStateException("file=%s is open read-only".formatted(name));
            }
            countOperation();
        }

        private boolean hasReadFault(long position, byte[][] parts) {
            int unreadablePosition = inode.getUnreadableBytes().nextSetBit((int) position);
            return failingReadCount > 0
                    || failingReadFilter.test(name)
                    || (unreadablePosition >= 0 && unreadablePosition < position + countBytes(parts));
        }

        private boolean readParts(long position, byte[][] parts) {
            if (position + countBytes(parts) > getSize()) {
                return false;
            }
            int next = (int) position;
            for (byte[] part : parts) {
                (bypassesCache ? inode.getUncachedContent() : inode.getContent()).read(next, part);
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
