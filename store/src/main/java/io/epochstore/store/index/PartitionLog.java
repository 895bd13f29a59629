package io.epochstore.store.index;

import io.epochstore.core.Digest;
import io.epochstore.store.format.Copy;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One partition's claims in the order of their sequences. It is both the digest log and the index by digest.
 *
 * <p>The hash table leads to a digest's latest entry, even if that is removed. From there, links lead through the digest's
 * older entries that are not removed. All of these have the same copy and the same damage flag.
 */
public final class PartitionLog implements Garbage {
    /**
     * A larger table catches up by this many entries per append, so that growth never pauses the loop. In much smaller
     * steps, the table would have left the CPU's cache before each one.
     */
    private static final int REHASH_STEP = 512;

    /** Fewer removed entries take less than a page. */
    private static final int MIN_REBUILD_REMOVED_COUNT = 16;

    /** The sweeper makes up to one pass a second. */
    private static final int MIN_QUIET_SWEEP_COUNT = 10;

    private static final int TAIL_ENTRY_COUNT = 64;

    private final IndexContext context;
    private final EntryArray entries;
    private final BitSet removedEntries = new BitSet(0);
    private final BitSet damagedEntries = new BitSet(0);
    private @Nullable SlotTable table;
    private @Nullable SlotTable growingTable;

    /** During a rebuild, the log that has the entries below {@link #rebuiltLength}. Every change of those is made in both. */
    private @Nullable PartitionLog rebuilt;

    private int rebuiltLength;
    private int removedCount;
    private int sweptRemovedCount;
    private long quietSweepCount;
    private int claimRecordCount;
    private int blobCount;
    private int damagedCount;
    private long byteCount;

    PartitionLog(IndexContext context, int expectedCount) {
        this.context = context;
        entries = new EntryArray(context);
        table = expectedCount == 0 ? null : createTable(expectedCount);
    }

    /** Returns the number of entries, removed ones included. */
    @Override
    public int getLength() {
        return entries.getLength();
    }

    /** Returns the copy if {@code index} is the oldest entry of its digest that is not removed, or else null. */
    @Override
    public @Nullable Copy findCopyAt(int index) {
        return isRemoved(index) || findOlderIndex(index) >= 0 ? null : getCopy(index, entries.getDigest(index));
    }

    @Override
    public @Nullable Copy findClaimRecordAt(int index) {
        return isRemoved(index) || !hasClaimRecord(index)
                ? null
                : getEntry(index).findClaimRecord();
    }

    /** Returns the sum of the copies' sizes. */
    @Override
    public long getByteCount() {
        return byteCount;
    }

    /** Returns the log's memory to the pool. The log must not be used again. */
    @Override
    public void free() {
        entries.free();
        if (table != null) {
            table.free();
        }
        if (growingTable != null) {
            growingTable.free();
        }
        if (rebuilt != null) {
            rebuilt.free();
        }
    }

    public long getSequence(int index) {
        return entries.getSequence(index);
    }

    /** Returns the index of the first entry whose sequence is above {@code sequence}, or the length. */
    public int findIndexAfter(long sequence) {
        // A peer's cursor is usually near the end, whose pages the search then reads anyway.
        int high = entries.getLength();
        int low = Math.max(0, high - TAIL_ENTRY_COUNT);
        if (low > 0 && entries.getSequence(low) > sequence) {
            high = low;
            low = 0;
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (entries.getSequence(middle) <= sequence) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the index of the latest entry of {@code digest} that is not removed, or -1. */
    int findIndex(Digest digest) {
        int index = table == null ? -1 : table.findEntry(digest);
        return index >= 0 && isRemoved(index) ? findOlderIndex(index) : index;
    }

    /** Continues {@link #findIndex} with the digest's next older entry, or returns -1. */
    int findOlderIndex(int index) {
        return entries.getLink(index);
    }

    /** Returns the index of the entry with {@code sequence}, even if it is removed, or -1. */
    int findIndexOfSequence(long sequence) {
        int index = findIndexAfter(sequence) - 1;
        return index >= 0 && entries.getSequence(index) == sequence ? index : -1;
    }

    IndexEntry getEntry(int index) {
        return entries.get(index);
    }

    Copy getCopy(int index, Digest digest) {
        return entries.getCopy(index, digest);
    }

    long getDigestPrefix(int index) {
        return entries.getDigestPrefix(index);
    }

    int getClaimId(int index) {
        return entries.getClaimId(index);
    }

    boolean hasClaimRecord(int index) {
        return entries.getClaimSegmentId(index) != Copy.NO_SEGMENT;
    }

    boolean isRemoved(int index) {
        return removedEntries.get(index);
    }

    /** Appends an entry. {@code olderIndex} is what {@link #findIndex} returns for its digest, and has the same copy. */
    void append(IndexEntry entry, int olderIndex) {
        if (table == null) {
            table = createTable(1);
        }
        entries.add(entry, olderIndex);
        table.indexEntries(1);
        if (growingTable == null && table.needsGrowth()) {
            growingTable = createTable(entries.getLength());
        }
        if (growingTable != null && growingTable.indexEntries(REHASH_STEP)) {
            table.free();
            table = growingTable;
            growingTable = null;
        }
        claimRecordCount += entry.hasClaimRecord() ? 1 : 0;
        if (olderIndex < 0) {
            blobCount++;
            byteCount += entry.copy().size();
        } else if (isDamaged(olderIndex)) {
            damagedEntries.set(getLength() - 1);
        }
    }

    /** Changes the claim ID or the claim record's segment of an entry that is not removed. */
    void replaceEntry(int index, IndexEntry entry) {
        entries.set(index, entry, findOlderIndex(index));
        if (rebuilt != null && index < rebuiltLength) {
            rebuilt.replaceEntry(rebuilt.findIndexOfSequence(entry.sequence()), entry);
        }
    }

    /** Gives {@code copy} to all entries of its digest. */
    void replaceCopy(Copy copy) {
        for (int index = findIndex(copy.digest()); index >= 0; index = findOlderIndex(index)) {
            entries.set(index, getEntry(index).withCopy(copy), findOlderIndex(index));
        }
        if (rebuilt != null) {
            rebuilt.replaceCopy(copy);
        }
    }

    /** Removes an entry, and returns whether it was the last of its digest. */
    boolean remove(int index) {
        IndexEntry entry = getEntry(index);
        int newerIndex = table == null ? index : table.findEntry(entry.getDigest());
        while (newerIndex != index && findOlderIndex(newerIndex) != index) {
            newerIndex = findOlderIndex(newerIndex);
        }
        if (newerIndex != index) {
            entries.set(newerIndex, getEntry(newerIndex), findOlderIndex(index));
        }
        removedEntries.set(index);
        boolean wasLast = findOlderIndex(index) < 0 && isRemoved(newerIndex);
        removedCount++;
        claimRecordCount -= entry.hasClaimRecord() ? 1 : 0;
        if (wasLast) {
            blobCount--;
            byteCount -= entry.copy().size();
            damagedCount -= isDamaged(index) ? 1 : 0;
        }
        damagedEntries.clear(index);
        if (rebuilt != null && index < rebuiltLength) {
            rebuilt.remove(rebuilt.findIndexOfSequence(entry.sequence()));
        }
        return wasLast;
    }

    boolean isDamaged(int index) {
        return damagedCount > 0 && damagedEntries.get(index);
    }

    void setDamaged(Digest digest, boolean isDamaged) {
        int index = findIndex(digest);
        if (index >= 0 && isDamaged(index) != isDamaged) {
            damagedCount += isDamaged ? 1 : -1;
            for (; index >= 0; index = findOlderIndex(index)) {
                damagedEntries.set(index, isDamaged);
            }
        }
        if (rebuilt != null) {
            rebuilt.setDamaged(digest, isDamaged);
        }
    }

    /** Returns the index of the oldest entry of each damaged copy. */
    IntStream streamDamagedIndexes() {
        return damagedEntries.stream().filter(index -> findOlderIndex(index) < 0);
    }

    /** Returns whether a rebuild is in progress, or a quarter of the entries are removed, or a 64th once removals have stopped. */
    boolean needsRebuild() {
        int divisor = quietSweepCount < MIN_QUIET_SWEEP_COUNT ? 4 : 64;
        return rebuilt != null || removedCount >= Math.max(MIN_REBUILD_REMOVED_COUNT, getLength() / divisor);
    }

    /** Called once in each pass of an {@link IndexSweeper}. */
    void recordSweep() {
        quietSweepCount = removedCount == sweptRemovedCount ? quietSweepCount + 1 : 0;
        sweptRemovedCount = removedCount;
    }

    /**
     * Copies up to {@code maxCount} more entries to a log without the removed ones. Returns that log once it is complete, and then
     * frees this one.
     */
    @Nullable
    PartitionLog continueRebuild(int maxCount) {
        PartitionLog target = rebuilt != null ? rebuilt : new PartitionLog(context, getLength() - removedCount);
        rebuilt = target;
        for (int count = 0; count < maxCount && rebuiltLength < getLength(); count++) {
            int index = rebuiltLength++;
            // The last entry is the end of the log, which must not move back.
            if (!isRemoved(index) || rebuiltLength == getLength()) {
                copyEntry(index, target);
            }
        }
        if (rebuiltLength < getLength()) {
            return null;
        }
        rebuilt = null;
        free();
        return target;
    }

    /** Returns whether the log refuses appends. The margin is for those that are already queued. */
    boolean isFull() {
        return entries.getLength() > SlotTable.MAX_ENTRY_COUNT / 16 * 15;
    }

    public int getBlobCount() {
        return blobCount;
    }

    int getDamagedCount() {
        return damagedCount;
    }

    int getClaimRecordCount() {
        return claimRecordCount;
    }

    private void copyEntry(int index, PartitionLog target) {
        IndexEntry entry = getEntry(index);
        target.append(entry, target.findIndex(entry.getDigest()));
        if (isRemoved(index)) {
            target.remove(target.getLength() - 1);
        } else if (isDamaged(index)) {
            target.setDamaged(entry.getDigest(), true);
        }
    }

    private SlotTable createTable(int expectedCount) {
        return new SlotTable(context.pool(), entries, context.hashKey(), expectedCount);
    }
}
