package io.epochstore.store.index;

import io.epochstore.core.Digest;
import io.epochstore.core.LogPage;
import io.epochstore.core.LogPosition;
import io.epochstore.core.PartitionUsage;
import io.epochstore.store.format.Checkpoint;
import io.epochstore.store.format.Copy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The durable copies, digest logs and cursors of all partitions, in memory.
 *
 * <p>Every change that only a {@link Checkpoint} can make durable raises the version.
 */
public final class BlobIndex {
    private final PagePool pool;
    private final long hashKey;
    private final NavigableMap<Long, Long> incarnations;
    /** The same objects as in {@link #partitionsById}, for iteration. */
    private final NavigableMap<Integer, Partition> partitions = new TreeMap<>();

    private final BitSet lostPartitions = new BitSet();
    private @Nullable Partition[] partitionsById;
    private int partitionBits;
    private long sequenceLimit;
    private long version;
    private long savedVersion;
    private long writeBarrierVersion;
    private long removalVersion;
    private long removalCount;
    private long addedBytes;
    private long addedDiskBytes;

    BlobIndex(PagePool pool, long hashKey, Checkpoint checkpoint) {
        this.pool = pool;
        this.hashKey = hashKey;
        incarnations = new TreeMap<>(checkpoint.incarnations());
        partitionBits = checkpoint.partitionBits();
        partitionsById = new Partition[1 << partitionBits];
        sequenceLimit = checkpoint.sequenceLimit();
    }

    /** Gives {@code incarnation} to the log positions from {@code nextSequence} onward. */
    public void activate(long incarnation, int newPartitionBits, long nextSequence) {
        if (partitionBits == 0) {
            splitPartitions(newPartitionBits);
        } else if (partitionBits != newPartitionBits) {
            throw new IllegalArgumentException(
                    "partitionBits=%d differs from the stored %d".formatted(newPartitionBits, partitionBits));
        }
        // Without a checkpoint, removed entries may have reappeared. New positions make every peer pull them again.
        incarnations.put(incarnations.isEmpty() ? 0 : nextSequence, incarnation);
        for (Partition partition : partitions.values()) {
            if (partition.minIncarnation == Checkpoint.NEXT_INCARNATION) {
                partition.minIncarnation = incarnation;
            }
        }
        lostPartitions.clear();
        raiseWriteBarrier();
    }

    /** Makes all later writes wait for the next checkpoint, and returns its version. */
    public long raiseWriteBarrier() {
        writeBarrierVersion = ++version;
        return version;
    }

    /** Has the next checkpoint saved, for a change outside the index. */
    public void raiseVersion() {
        version++;
    }

    /** Records that the checkpoint of {@code newSavedVersion} is durable. */
    public void setSavedVersion(long newSavedVersion) {
        savedVersion = newSavedVersion;
    }

    public long getLastIncarnation() {
        Map.Entry<Long, Long> last = incarnations.lowerEntry(sequenceLimit);
        long lastIncarnation = last == null || sequenceLimit == 1 ? 0 : last.getValue();
        return partitions.values().stream()
                .mapToLong(partition -> partition.minIncarnation)
                .reduce(lastIncarnation, Math::max);
    }

    public long getSequenceLimit() {
        return sequenceLimit;
    }

    /** Returns a sequence that is above every indexed one, and belongs to the latest incarnation. */
    public long findUnusedSequence() {
        return incarnations.isEmpty() ? sequenceLimit : Math.max(sequenceLimit, incarnations.lastKey());
    }

    public @Nullable Copy findCopy(Digest digest) {
        PartitionLog log = findLog(digest);
        int index = log == null ? -1 : log.findIndex(digest);
        return log == null || index < 0 ? null : log.getCopy(index, digest);
    }

    public CopyState getCopyState(Digest digest) {
        PartitionLog log = findLog(digest);
        int index = log == null ? -1 : log.findIndex(digest);
        if (log == null || index < 0) {
            return CopyState.ABSENT;
        }
        return log.isDamaged(index) ? CopyState.DAMAGED : CopyState.DURABLE;
    }

    /** Returns whether {@code copy} is indexed, at that location. */
    public boolean isIndexed(Copy copy) {
        return copy.equals(findCopy(copy.digest()));
    }

    public boolean isDamaged(Copy copy) {
        PartitionLog log = findLog(copy.digest());
        return log != null && log.getDamagedCount() > 0 && getCopyState(copy.digest()) == CopyState.DAMAGED;
    }

    public boolean isPartitionFull(Digest digest) {
        PartitionLog log = findLog(digest);
        return log != null && log.isFull();
    }

    /** Lists a durable copy whose sequence is the highest so far, and returns the one that it replaces. */
    public @Nullable Copy addCopy(Copy copy) {
        sequenceLimit = Math.max(sequenceLimit, copy.sequence() + 1);
        Copy replaced = getOrCreatePartition(getPartitionId(copy.digest())).addCopy(copy);
        // The next checkpoint lets recovery notice if the copy is missing.
        version++;
        if (replaced != null) {
            removalVersion = version;
        } else {
            addedBytes += copy.size();
            addedDiskBytes += copy.getDiskBytes();
        }
        return replaced;
    }

    /** Replaces the location of a copy that {@link #isIndexed}. */
    public void relocateCopy(Copy relocated) {
        PartitionLog log = getOrCreatePartition(getPartitionId(relocated.digest())).log;
        log.relocate(log.findIndex(relocated.digest()), relocated);
    }

    /** Marks a copy that {@link #isIndexed}, in which the read of {@code chunkIndex} has failed. */
    public void markDamaged(Copy copy, int chunkIndex) {
        if (!isDamaged(copy)) {
            version++;
            removalCount++;
        }
        getOrCreatePartition(getPartitionId(copy.digest())).markDamaged(copy, chunkIndex);
    }

    /** Reverts {@link #markDamaged}. */
    public void clearDamage(Copy copy) {
        getOrCreatePartition(getPartitionId(copy.digest())).clearDamage(copy);
        version++;
    }

    /** Returns the chunk of a damaged copy that failed last, or 0 if that is unknown. */
    public int getDamagedChunkIndex(Copy copy) {
        return getOrCreatePartition(getPartitionId(copy.digest())).getDamagedChunkIndex(copy);
    }

    /** Removes an indexed copy, and the cursors that may have passed it. */
    public Copy discardCopy(Digest digest) {
        Partition partition = getOrCreatePartition(getPartitionId(digest));
        partition.cursors.clear();
        removalVersion = ++version;
        return partition.removeCopy(partition.log.findIndex(digest));
    }

    /** Empties a partition, and returns its former log, which the caller must free. */
    public @Nullable PartitionLog releasePartition(int partitionId) {
        Partition released = findPartition(partitionId);
        if (released == null) {
            return null;
        }
        removalVersion = ++version;
        removalCount++;
        putPartition(new Partition(partitionId, createLog(0), sequenceLimit, version));
        return released.log;
    }

    /** Removes a partition's copies up to {@code lastSequence}, and returns them in a log, which the caller must free. */
    public @Nullable PartitionLog releaseLogPrefix(int partitionId, long lastSequence) {
        Partition partition = findPartition(partitionId);
        if (partition == null || lastSequence < Math.max(1, partition.releasedBelow)) {
            return null;
        }
        if (lastSequence >= sequenceLimit) {
            throw new IllegalArgumentException(
                    "lastSequence=%d is not below sequenceLimit=%d".formatted(lastSequence, sequenceLimit));
        }
        if (partition.releaseVersion <= savedVersion) {
            partition.unsavedReleaseStart = partition.releasedBelow;
        }
        PartitionLog released = createLog(0);
        partition.releasePrefix(lastSequence, released);
        removalVersion = ++version;
        removalCount++;
        partition.releaseVersion = version;
        return released;
    }

    public LogPage readLog(int partitionId, LogPosition cursor, int maxCount) {
        Partition partition = findPartition(partitionId);
        if (partition == null) {
            return new LogPage(List.of(), LogPosition.START, true);
        }
        PartitionLog log = partition.log;
        int cursorIndex = log.findIndexOfSequence(cursor.sequence());
        int index = getPosition(partition, cursorIndex).equals(cursor) ? cursorIndex + 1 : 0;
        List<LogPage.Entry> entries = new ArrayList<>();
        for (; index < log.getLength() && entries.size() < maxCount; index++) {
            Copy copy = isInUnsavedRelease(partition, index) ? log.getCopy(index) : log.findCopyAt(index);
            if (copy != null) {
                entries.add(new LogPage.Entry(copy.digest(), copy.size()));
            }
        }
        return new LogPage(entries, getPosition(partition, index - 1), index == log.getLength());
    }

    public LogPosition getLogEnd(int partitionId) {
        Partition partition = findPartition(partitionId);
        return partition == null ? LogPosition.START : getPosition(partition, partition.log.getLength() - 1);
    }

    /** Returns the first partition whose ID is at least {@code partitionId}. */
    public @Nullable Partition findPartitionFrom(int partitionId) {
        Map.Entry<Integer, Partition> entry = partitions.ceilingEntry(partitionId);
        return entry == null ? null : entry.getValue();
    }

    public LogPosition getCursor(int partitionId, int sourceId) {
        Partition partition = findPartition(partitionId);
        return partition == null ? LogPosition.START : partition.cursors.getOrDefault(sourceId, LogPosition.START);
    }

    public void setCursor(int partitionId, int sourceId, LogPosition position) {
        if (!position.equals(getOrCreatePartition(partitionId).cursors.put(sourceId, position))) {
            version++;
        }
    }

    public void retainCursors(int partitionId, IntPredicate isRetained) {
        Partition partition = findPartition(partitionId);
        if (partition != null && partition.cursors.keySet().removeIf(sourceId -> !isRetained.test(sourceId))) {
            version++;
        }
    }

    /** Lists nothing while the number of partitions is unknown. */
    public List<PartitionUsage> listPartitionUsage() {
        return partitions.values().stream()
                .filter(partition ->
                        partitionBits > 0 && (partition.log.getBlobCount() > 0 || !partition.cursors.isEmpty()))
                .map(partition ->
                        new PartitionUsage(partition.id, partition.log.getBlobCount(), partition.log.getByteCount()))
                .toList();
    }

    public List<Copy> listDamagedCopies(long offset, int maxCount) {
        List<Copy> copies = new ArrayList<>();
        long skipCount = offset;
        for (Partition partition : partitions.values()) {
            copies.addAll(partition.log.listDamagedCopies(skipCount, maxCount - copies.size()));
            skipCount = Math.max(0, skipCount - partition.log.getDamagedCount());
        }
        return copies;
    }

    /** Lists nothing while the number of partitions is unknown. */
    public List<Integer> listDamagedPartitions() {
        return partitions.values().stream()
                .filter(partition -> partitionBits > 0 && partition.log.getDamagedCount() > 0)
                .map(Partition::getId)
                .toList();
    }

    /** Returns the partitions in which recovery lacked records, until the next activation. */
    public List<Integer> listLostPartitions() {
        return lostPartitions.stream().boxed().toList();
    }

    public boolean hasLostPartitions() {
        return !lostPartitions.isEmpty();
    }

    /** Sums over all partitions. */
    public record Totals(long blobCount, long byteCount, long damagedCount) {}

    public Totals computeTotals() {
        long blobCount = 0;
        long byteCount = 0;
        long damagedCount = 0;
        for (Partition partition : partitions.values()) {
            blobCount += partition.log.getBlobCount();
            byteCount += partition.log.getByteCount();
            damagedCount += partition.log.getDamagedCount();
        }
        return new Totals(blobCount, byteCount, damagedCount);
    }

    /** Returns a counter of the content of the copies that replaced none. */
    public long getAddedBytes() {
        return addedBytes;
    }

    public long getAddedDiskBytes() {
        return addedDiskBytes;
    }

    public long getMemoryBytes() {
        return pool.getUsedBytes();
    }

    public long getVersion() {
        return version;
    }

    /** Counts the releases and the copies found damaged, which are the only ways for an intact copy to leave. */
    public long getRemovalCount() {
        return removalCount;
    }

    /** Returns the version of the last removal, which must be durable before the space of its copies is reclaimed. */
    public long getRemovalVersion() {
        return removalVersion;
    }

    /** Returns the version that must be durable before {@code digest} is written: the last barrier and release. */
    public long getWriteBarrierVersion(Digest digest) {
        Partition partition = findPartition(getPartitionId(digest));
        return Math.max(writeBarrierVersion, partition == null ? 0 : partition.releaseVersion);
    }

    public Checkpoint createCheckpoint(
            int scrubPartition,
            long scrubSequence,
            long declarationEpoch,
            NavigableMap<Digest, Long> declaredSequences) {
        List<Checkpoint.Partition> states =
                partitions.values().stream().map(Partition::createCheckpoint).toList();
        return new Checkpoint(
                partitionBits,
                sequenceLimit,
                new TreeMap<>(incarnations),
                scrubPartition,
                scrubSequence,
                states,
                declarationEpoch,
                declaredSequences);
    }

    int getPartitionId(Digest digest) {
        return partitionBits == 0 ? 0 : digest.getPartition(partitionBits);
    }

    PartitionLog createLog(int expectedCount) {
        return new PartitionLog(pool, hashKey, expectedCount);
    }

    void putPartition(Partition partition) {
        partitions.put(partition.id, partition);
        partitionsById[partition.id] = partition;
    }

    void markPartitionsLost(int fromId, int toId) {
        lostPartitions.set(fromId, toId);
    }

    void raiseSequenceLimit(long limit) {
        sequenceLimit = Math.max(sequenceLimit, limit);
    }

    /** Distributes the blobs that were recovered without a checkpoint, and so into one partition. */
    private void splitPartitions(int newPartitionBits) {
        Partition whole = partitions.remove(0);
        partitionBits = newPartitionBits;
        partitionsById = new Partition[1 << partitionBits];
        if (whole == null) {
            return;
        }
        for (int index = 0; index < whole.log.getLength(); index++) {
            Copy copy = whole.log.findCopyAt(index);
            if (copy != null) {
                addCopy(copy);
                if (whole.log.isDamaged(index)) {
                    markDamaged(copy, 0);
                }
            }
        }
        for (Copy copy : whole.unattributedTornCopies) {
            getOrCreatePartition(getPartitionId(copy.digest())).removedSequences.add(copy.sequence());
        }
        whole.log.free();
    }

    /** A crash would restore such an entry at its position, so no cursor may pass it unseen. */
    private boolean isInUnsavedRelease(Partition partition, int index) {
        return partition.releaseVersion > savedVersion
                && partition.log.getSequence(index) >= partition.unsavedReleaseStart
                && partition.log.getSequence(index) < partition.releasedBelow;
    }

    private LogPosition getPosition(Partition partition, int index) {
        if (index < 0) {
            return LogPosition.START;
        }
        long sequence = partition.log.getSequence(index);
        Map.Entry<Long, Long> incarnation = incarnations.floorEntry(sequence);
        return new LogPosition(
                Math.max(partition.minIncarnation, incarnation == null ? 0 : incarnation.getValue()), sequence);
    }

    private @Nullable PartitionLog findLog(Digest digest) {
        Partition partition = partitionsById[getPartitionId(digest)];
        return partition == null ? null : partition.log;
    }

    private @Nullable Partition findPartition(int partitionId) {
        return partitionId >= 0 && partitionId < partitionsById.length ? partitionsById[partitionId] : null;
    }

    private Partition getOrCreatePartition(int partitionId) {
        Partition partition = partitionsById[partitionId];
        if (partition == null) {
            partition = new Partition(partitionId, createLog(0), 0, 0);
            putPartition(partition);
        }
        return partition;
    }
}
