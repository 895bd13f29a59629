package io.epochstore.store.index;

import io.epochstore.core.Digest;
import io.epochstore.store.format.Bytes;
import io.epochstore.store.format.Copy;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One partition's copies in the order of their sequences. It is both the digest log and the index by digest. */
public final class PartitionLog {
    /**
     * A larger table catches up by this many entries per append, so that growth never pauses the loop. In much smaller
     * steps, the table would have left the CPU's cache before each one.
     */
    private static final int REHASH_STEP = 512;

    private final PagePool pool;
    private final long hashKey;
    private final EntryArray entries;
    private final BitSet removedEntries = new BitSet(0);
    private final BitSet damagedEntries = new BitSet(0);
    private @Nullable SlotTable table;
    private @Nullable SlotTable growingTable;
    private int blobCount;
    private int damagedCount;
    private long byteCount;
    private long sequenceHash;

    PartitionLog(PagePool pool, long hashKey, int expectedCount) {
        this.pool = pool;
        this.hashKey = hashKey;
        entries = new EntryArray(pool);
        table = expectedCount == 0 ? null : new SlotTable(pool, entries, hashKey, expectedCount);
    }

    /** Returns the number of entries, removed ones included. */
    public int getLength() {
        return entries.getLength();
    }

    /** Returns the copy at {@code index}, or null if it was removed. */
    public @Nullable Copy findCopyAt(int index) {
        return removedEntries.get(index) ? null : entries.get(index);
    }

    /** Returns the index of the first entry whose sequence is above {@code sequence}, or the length. */
    public int findIndexAfter(long sequence) {
        int low = 0;
        int high = entries.getLength();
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

    /** Returns the log's memory to the pool. The log must not be used again. */
    public void free() {
        entries.free();
        if (table != null) {
            table.free();
        }
        if (growingTable != null) {
            growingTable.free();
        }
    }

    /** Returns the index of the indexed copy of {@code digest}, or -1. */
    int findIndex(Digest digest) {
        int index = table == null ? -1 : table.findEntry(digest);
        return index < 0 || removedEntries.get(index) ? -1 : index;
    }

    /** Returns the index of the entry with {@code sequence}, or -1. */
    int findIndexOfSequence(long sequence) {
        int index = findIndexAfter(sequence) - 1;
        return index >= 0 && entries.getSequence(index) == sequence ? index : -1;
    }

    /** Returns the copy at {@code index}, even if it was removed. */
    Copy getCopy(int index) {
        return entries.get(index);
    }

    Copy getCopy(int index, Digest digest) {
        return entries.get(index, digest);
    }

    long getSequence(int index) {
        return entries.getSequence(index);
    }

    void append(Copy copy) {
        if (table == null) {
            table = new SlotTable(pool, entries, hashKey, 1);
        }
        entries.add(copy);
        table.indexEntries(1);
        if (growingTable == null && table.needsGrowth()) {
            growingTable = new SlotTable(pool, entries, hashKey, entries.getLength());
        }
        if (growingTable != null && growingTable.indexEntries(REHASH_STEP)) {
            table.free();
            table = growingTable;
            growingTable = null;
        }
        blobCount++;
        byteCount += copy.size();
        sequenceHash += Bytes.mixBits(copy.sequence());
    }

    void relocate(int index, Copy copy) {
        entries.set(index, copy);
    }

    /** Removes an entry, and returns its copy. Its position remains valid as a cursor. */
    Copy remove(int index) {
        Copy copy = entries.get(index);
        removedEntries.set(index);
        setDamaged(index, false);
        blobCount--;
        byteCount -= copy.size();
        sequenceHash -= Bytes.mixBits(copy.sequence());
        return copy;
    }

    boolean isDamaged(int index) {
        return damagedCount > 0 && damagedEntries.get(index);
    }

    void setDamaged(int index, boolean isDamaged) {
        if (isDamaged(index) != isDamaged) {
            damagedEntries.flip(index);
            damagedCount += isDamaged ? 1 : -1;
        }
    }

    List<Copy> listDamagedCopies(long offset, int maxCount) {
        return offset >= damagedCount
                ? List.of()
                : damagedEntries.stream()
                        .skip(offset)
                        .limit(maxCount)
                        .mapToObj(entries::get)
                        .toList();
    }

    List<Long> listDamagedSequences() {
        return damagedEntries.stream().mapToObj(entries::getSequence).toList();
    }

    /** Returns whether the log refuses appends. The margin is for those that are already queued. */
    boolean isFull() {
        return entries.getLength() > SlotTable.MAX_ENTRY_COUNT / 16 * 15;
    }

    int getBlobCount() {
        return blobCount;
    }

    int getDamagedCount() {
        return damagedCount;
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Returns an order-independent hash of the indexed sequences. */
    long getSequenceHash() {
        return sequenceHash;
    }
}
