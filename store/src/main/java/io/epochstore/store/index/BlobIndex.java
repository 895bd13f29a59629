package io.epochstore.store.index;

import io.epochstore.core.Claim;
import io.epochstore.core.ClaimUsage;
import io.epochstore.core.Cutoffs;
import io.epochstore.core.Digest;
import io.epochstore.core.LogPosition;
import io.epochstore.core.PartitionUsage;
import io.epochstore.core.message.LogPage;
import io.epochstore.store.format.Checkpoint;
import io.epochstore.store.format.Copy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The durable copies, claims, digest logs and cursors of all partitions, in memory.
 *
 * <p>Every change that only a {@link Checkpoint} can make durable raises the version.
 */
public final class BlobIndex {
    private final IndexContext context;
    private final ClaimTable claims;
    private final NavigableMap<Long, Long> incarnations;
    /** The same objects as in {@link #partitionsById}, for iteration. */
    private final NavigableMap<Integer, Partition> partitions = new TreeMap<>();

    private final BitSet lostPartitions = new BitSet();
    /** The number of claim records that are being written for each digest. Its copy must outlast them. */
    private final Map<Digest, Integer> pinCounts = new HashMap<>();

    private final ClaimLookup claimLookup = new ClaimLookup(this);
    private final LogReader logReader = new LogReader(this);
    private GarbageList garbage;
    private @Nullable Partition[] partitionsById;
    private int partitionBits;
    private long sequenceLimit;
    private long version;
    private long savedVersion;
    private long writeBarrierVersion;
    private long cutoffVersion;
    private long removalVersion;
    private long removalCount;
    private long addedBytes;
    private long addedDiskBytes;

    BlobIndex(IndexContext context, Checkpoint checkpoint) {
        this.context = context;
        claims = context.claims();
        garbage = new GarbageList(context);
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

    public ClaimLookup getClaimLookup() {
        return claimLookup;
    }

    public LogReader getLogReader() {
        return logReader;
    }

    public long getSequenceLimit() {
        return sequenceLimit;
    }

    /** Returns a sequence that is above every indexed one, and belongs to the latest incarnation. */
    public long findUnusedSequence() {
        return incarnations.isEmpty() ? sequenceLimit : Math.max(sequenceLimit, incarnations.lastKey());
    }

    /** Returns the copy of {@code digest} if it has a live claim. */
    public @Nullable Copy findCopy(Digest digest) {
        Partition partition = findPartition(digest);
        int index = partition == null ? -1 : partition.findLiveIndex(digest);
        return partition == null || index < 0 ? null : partition.log.getCopy(index, digest);
    }

    /** Returns the copy of {@code digest} until it is garbage, which may be a while after its last claim has ended. */
    public @Nullable Copy findIndexedCopy(Digest digest) {
        Partition partition = findPartition(digest);
        int index = partition == null ? -1 : partition.log.findIndex(digest);
        return partition == null || index < 0 ? null : partition.log.getCopy(index, digest);
    }

    public CopyState getCopyState(Digest digest) {
        Partition partition = findPartition(digest);
        return partition == null ? CopyState.ABSENT : partition.getCopyState(partition.findLiveIndex(digest));
    }

    /** Returns whether an entry has {@code record}, a copy or a claim record, at that location. Its claims may have ended. */
    public boolean isIndexed(Copy record) {
        if (!record.isClaimRecord()) {
            return record.equals(findIndexedCopy(record.digest()));
        }
        Partition partition = findPartition(record.digest());
        int index = partition == null ? -1 : partition.findIndexOfRecord(record);
        return partition != null && index >= 0 && partition.log.getEntry(index).claimSegmentId() == record.segmentId();
    }

    /** Returns whether a release has removed the claim in {@code record}. Its content may still serve later claims. */
    public boolean isReleased(Copy record) {
        Partition partition = findPartition(record.digest());
        return partition != null && record.sequence() < partition.releasedBelow;
    }

    /** Returns whether recovery ignores {@code record} wholly, since it is torn, replaced or discarded. */
    public boolean isDropped(Copy record) {
        Partition partition = findPartition(record.digest());
        return partition != null
                && (record.sequence() < partition.discardedBelow.getOrDefault(record.digest(), 0L)
                        || partition.removedSequences.contains(record.sequence()));
    }

    public boolean isDamaged(Copy copy) {
        Partition partition = findPartition(copy.digest());
        return partition != null
                && partition.log.getDamagedCount() > 0
                && partition.getCopyState(partition.log.findIndex(copy.digest())) == CopyState.DAMAGED;
    }

    public boolean isPartitionFull(Digest digest) {
        Partition partition = findPartition(digest);
        return partition != null && partition.log.isFull();
    }

    /**
     * Lists a durable record whose sequence is the highest so far: a copy with its first claim, or a claim record of a pinned
     * copy. What it replaces becomes garbage.
     */
    public void addRecord(Copy record, Claim claim) {
        sequenceLimit = Math.max(sequenceLimit, record.sequence() + 1);
        IndexEntry entry = IndexEntry.fromRecord(record, claims.getId(record.digest(), claim));
        // The next checkpoint lets recovery notice if the record is missing.
        version++;
        if (getOrCreatePartition(getPartitionId(record.digest())).addRecord(entry, garbage)) {
            removalVersion = version;
        } else {
            addedBytes += record.size();
            addedDiskBytes += record.getDiskBytes();
        }
    }

    /** Replaces the location of a record that {@link #isIndexed}, or gives one to a missing copy. */
    public void relocateRecord(Copy relocated) {
        Partition partition = getOrCreatePartition(getPartitionId(relocated.digest()));
        if (relocated.isClaimRecord()) {
            int index = partition.findIndexOfRecord(relocated);
            partition.log.replaceEntry(index, partition.log.getEntry(index).withClaimSegmentId(relocated.segmentId()));
        } else {
            partition.log.replaceCopy(relocated);
        }
    }

    /** Keeps the copy of {@code digest} from becoming garbage, unless it is replaced, until {@link #unpinCopy}. */
    public void pinCopy(Digest digest) {
        pinCounts.merge(digest, 1, Integer::sum);
    }

    public void unpinCopy(Digest digest) {
        pinCounts.computeIfPresent(digest, (_, count) -> count == 1 ? null : count - 1);
    }

    public boolean isPinned(Digest digest) {
        return pinCounts.containsKey(digest);
    }

    public Cutoffs getCutoffs() {
        return claims.getCutoffs();
    }

    /**
     * Ends the claims below {@code cutoffs}, and returns whether any cutoff rose. It removes the entries of purged and damaged
     * copies, and leaves the others to an {@link IndexSweeper}.
     */
    public boolean raiseCutoffs(Cutoffs cutoffs) {
        Cutoffs previous = claims.getCutoffs();
        Cutoffs merged = previous.merge(cutoffs);
        if (merged.equals(previous)) {
            return false;
        }
        claims.setCutoffs(merged);
        // A later copy replaces one whose claims have ended without taking them over, so recovery must not revive them.
        cutoffVersion = ++version;
        removalVersion = cutoffVersion;
        removalCount++;
        for (Partition partition : partitions.values()) {
            partition.totals.applyCutoffs();
            if (partition.totals.getEndedCount() > 0) {
                partition.listDamagedCopies().forEach(copy -> removeEndedClaims(partition, copy.digest()));
            }
        }
        merged.byDigest().forEach((digest, cutoff) -> {
            Partition partition = findPartition(digest);
            if (partition != null) {
                partition.endClaims(digest, cutoff);
                removeEndedClaims(partition, digest);
            }
        });
        return true;
    }

    /** Returns the records that removals have left since the last call. They stay in use until {@link #getRemovalVersion} is durable. */
    public GarbageList takeGarbage() {
        GarbageList taken = garbage;
        garbage = new GarbageList(context);
        return taken;
    }

    /** Returns the size of the copies that {@link #takeGarbage} would return. */
    public long getGarbageBytes() {
        return garbage.getByteCount();
    }

    /** Marks a copy that {@link #isIndexed}, in which the read of {@code chunkIndex} has failed. */
    public void markDamaged(Copy copy, int chunkIndex) {
        if (!isDamaged(copy)) {
            version++;
            removalCount++;
        }
        Partition partition = getOrCreatePartition(getPartitionId(copy.digest()));
        partition.markDamaged(copy, chunkIndex);
        removeEndedClaims(partition, copy.digest());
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

    /** Removes an indexed copy that is not pinned, its claims, and the cursors that may have passed them. */
    public void discardCopy(Digest digest) {
        Partition partition = getOrCreatePartition(getPartitionId(digest));
        beginRelease(partition);
        partition.discardCopy(digest, garbage);
    }

    /** Empties a partition, and returns its former log. If it has a pinned copy, releases only a prefix and returns null. */
    public @Nullable Garbage releasePartition(int partitionId) {
        Partition released = findPartition(partitionId);
        if (released == null) {
            return null;
        }
        if (findFirstPinnedSequence(released) < sequenceLimit) {
            releaseLogPrefix(partitionId, sequenceLimit - 1);
            return null;
        }
        removalVersion = ++version;
        removalCount++;
        released.totals.setPublished(false);
        putPartition(new Partition(context, partitionId, 0, sequenceLimit, version));
        return released.log;
    }

    /** Removes a partition's claims up to {@code lastSequence}, and stops before the latest claim of a pinned copy. */
    public void releaseLogPrefix(int partitionId, long lastSequence) {
        Partition partition = findPartition(partitionId);
        if (partition == null) {
            return;
        }
        long lastUnpinnedSequence = Math.min(lastSequence, findFirstPinnedSequence(partition) - 1);
        if (lastUnpinnedSequence < Math.max(1, partition.releasedBelow)) {
            return;
        }
        if (lastSequence >= sequenceLimit) {
            throw new IllegalArgumentException(
                    "lastSequence=%d is not below sequenceLimit=%d".formatted(lastSequence, sequenceLimit));
        }
        beginRelease(partition);
        partition.releasePrefix(lastUnpinnedSequence, garbage);
        removalCount++;
    }

    /** Returns a view of the partitions, in ascending order. */
    public Collection<Partition> listPartitions() {
        return partitions.values();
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

    /** Returns each copy with one of its live claims. */
    public List<LogPage.Entry> listDamagedCopies(long offset, int maxCount) {
        List<LogPage.Entry> entries = new ArrayList<>();
        long skipCount = offset;
        for (Partition partition : partitions.values()) {
            if (skipCount < partition.log.getDamagedCount()) {
                partition
                        .log
                        .streamDamagedIndexes()
                        .skip(skipCount)
                        .map(index -> partition.findLiveIndex(
                                partition.log.getEntry(index).getDigest()))
                        .filter(index -> index >= 0)
                        .limit(maxCount - entries.size())
                        .forEach(index -> entries.add(partition.createPageEntry(index)));
            }
            skipCount = Math.max(0, skipCount - partition.log.getDamagedCount());
        }
        return entries;
    }

    public List<ClaimUsage> listClaimUsage() {
        return claims.listUsage();
    }

    public List<ClaimUsage> listClaimUsage(int partitionId) {
        Partition partition = findPartition(partitionId);
        return partition == null ? List.of() : partition.totals.listUsage();
    }

    /** Returns the number of entries that an {@link IndexSweeper} has yet to remove. */
    public long countEndedEntries() {
        return partitions.values().stream()
                .mapToLong(partition -> partition.totals.getEndedCount())
                .sum();
    }

    public long getLiveClaimCount() {
        return claims.getLiveClaimCount();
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
        return context.pool().getUsedBytes();
    }

    public long getVersion() {
        return version;
    }

    /** Counts the releases, the raises of cutoffs and the copies found damaged, which are the only ways for an intact copy to leave. */
    public long getRemovalCount() {
        return removalCount;
    }

    /** Returns the version of the last removal, which must be durable before the space of its copies is reclaimed. */
    public long getRemovalVersion() {
        return removalVersion;
    }

    /** Returns the version of the last cutoffs, which must be durable before a record that was chosen under them is written. */
    public long getCutoffVersion() {
        return cutoffVersion;
    }

    /** Returns the version that must be durable before {@code digest} is written: the last barrier and release. */
    public long getWriteBarrierVersion(Digest digest) {
        Partition partition = findPartition(digest);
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
                declaredSequences,
                claims.getCutoffs());
    }

    public int getPartitionId(Digest digest) {
        return partitionBits == 0 ? 0 : digest.getPartition(partitionBits);
    }

    /** Removes the ended claims of {@code digest}, unless its copy is pinned. */
    void removeEndedClaims(Partition partition, Digest digest) {
        if (partition.totals.getEndedCount() > 0 && !isPinned(digest)) {
            partition.removeEntries(partition.log.findIndex(digest), partition::hasEnded, garbage);
            // Recovery misses a deleted record unless the checkpoint is as new as that record.
            removalVersion = version;
        }
    }

    /** Returns the incarnation of the log position with {@code sequence}. */
    long getIncarnation(Partition partition, long sequence) {
        Map.Entry<Long, Long> incarnation = incarnations.floorEntry(sequence);
        return Math.max(partition.minIncarnation, incarnation == null ? 0 : incarnation.getValue());
    }

    boolean hasUnsavedRelease(Partition partition) {
        return partition.releaseVersion > savedVersion;
    }

    public @Nullable Partition findPartition(int partitionId) {
        return partitionId >= 0 && partitionId < partitionsById.length ? partitionsById[partitionId] : null;
    }

    void putPartition(Partition partition) {
        partition.totals.setPublished(true);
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
        whole.totals.setPublished(false);
        for (int index = 0; index < whole.log.getLength(); index++) {
            if (!whole.log.isRemoved(index)) {
                IndexEntry entry = whole.log.getEntry(index);
                Partition partition = getOrCreatePartition(getPartitionId(entry.getDigest()));
                partition.appendEntry(entry, partition.log.findIndex(entry.getDigest()));
                if (whole.log.isDamaged(index)) {
                    partition.markDamaged(entry.copy(), 0);
                }
            }
        }

        for (Copy copy : whole.unattributedTornCopies) {
            getOrCreatePartition(getPartitionId(copy.digest())).removedSequences.add(copy.sequence());
        }
        whole.log.free();
    }

    /** Makes the partition's writes wait for the removals that follow in this step, and its log list them until they are durable. */
    private void beginRelease(Partition partition) {
        if (!hasUnsavedRelease(partition)) {
            partition.unsavedReleaseStart = partition.releasedBelow;
            partition.unsavedDiscards.clear();
        }
        removalVersion = ++version;
        partition.releaseVersion = version;
    }

    /** Returns the lowest sequence among the latest entries of the partition's pinned copies, or {@link Long#MAX_VALUE}. */
    private long findFirstPinnedSequence(Partition partition) {
        return pinCounts.keySet().stream()
                .mapToInt(partition.log::findIndex)
                .filter(index -> index >= 0)
                .mapToLong(partition.log::getSequence)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    @Nullable
    Partition findPartition(Digest digest) {
        return partitionsById[getPartitionId(digest)];
    }

    private Partition getOrCreatePartition(int partitionId) {
        Partition partition = partitionsById[partitionId];
        if (partition == null) {
            partition = new Partition(context, partitionId, 0, 0, 0);
            putPartition(partition);
        }
        return partition;
    }
}
