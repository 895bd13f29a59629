package io.epochstore.store.index;

import io.epochstore.core.Digest;
import io.epochstore.store.format.Bytes;

/**
 * A hash table from a digest to the index of its latest entry in an {@link EntryArray}, with linear probing. A slot has
 * 4 bytes: the index plus one, and 6 bits of the hash, so that most probes need not read the entry.
 */
final class SlotTable {
    static final int MAX_ENTRY_COUNT = (1 << 26) - 1;

    private static final int TAG_MASK = ~MAX_ENTRY_COUNT;

    private final EntryArray entries;
    private final long hashKey;
    private final WordArray words;
    private final int slotCount;
    private int indexedCount;

    /** Creates a table that is at most half full at {@code expectedCount} entries. */
    SlotTable(PagePool pool, EntryArray entries, long hashKey, int expectedCount) {
        this.entries = entries;
        this.hashKey = hashKey;
        int wordCount = (expectedCount / WordArray.PAGE_WORDS + 1) * WordArray.PAGE_WORDS;
        words = new WordArray(pool);
        words.ensureCapacity(wordCount);
        slotCount = 2 * wordCount;
    }

    boolean needsGrowth() {
        return indexedCount >= slotCount / 4 * 3;
    }

    /** Indexes up to {@code maxCount} more entries, and returns whether that was all of them. */
    boolean indexEntries(int maxCount) {
        for (int count = 0; count < maxCount && indexedCount < entries.getLength(); count++) {
            Digest digest = entries.getDigest(indexedCount++);
            long hash = computeHash(digest);
            setSlot(findSlot(digest, hash), ((int) hash & TAG_MASK) | indexedCount);
        }
        return indexedCount == entries.getLength();
    }

    /** Returns the index of the latest entry of {@code digest}, or -1. */
    int findEntry(Digest digest) {
        return (getSlot(findSlot(digest, computeHash(digest))) & MAX_ENTRY_COUNT) - 1;
    }

    void free() {
        words.free();
    }

    /** Returns the slot of {@code digest}, or the empty one where it belongs. */
    private int findSlot(Digest digest, long hash) {
        int slot = (int) (((hash >>> 32) * slotCount) >>> 32);
        for (int value = getSlot(slot); value != 0; value = getSlot(slot)) {
            if (((value ^ (int) hash) & TAG_MASK) == 0
                    && entries.getDigest((value & MAX_ENTRY_COUNT) - 1).equals(digest)) {
                break;
            }
            slot = slot + 1 == slotCount ? 0 : slot + 1;
        }
        return slot;
    }

    /** The key stops a client from choosing blobs that collide. */
    private long computeHash(Digest digest) {
        return Bytes.mixBits(digest.word1() ^ hashKey);
    }

    private int getSlot(int slot) {
        return (int) (words.get(slot >>> 1) >>> getShift(slot));
    }

    private void setSlot(int slot, int value) {
        long other = words.get(slot >>> 1) & ~(0xffff_ffffL << getShift(slot));
        words.set(slot >>> 1, other | Integer.toUnsignedLong(value) << getShift(slot));
    }

    private static int getShift(int slot) {
        return (slot & 1) * Integer.SIZE;
    }
}
