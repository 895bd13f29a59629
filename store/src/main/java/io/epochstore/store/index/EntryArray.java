package io.epochstore.store.index;

import io.epochstore.core.Digest;
import io.epochstore.store.format.Copy;

/**
 * An append-only array of copies, in 48 bytes each.
 *
 * <p>Words 0 to 3 are the digest. Word 4 has the sequence (48 bits), the own-file flag and the high bits of the segment
 * ID or the version 1 flag. Word 5 has the size of a blob with its own file, or else the low bits of the segment ID, the
 * offset and the size.
 */
final class EntryArray {
    private static final int ENTRY_WORDS = 6;
    private static final int SEQUENCE_SHIFT = 16;
    private static final long OWN_FILE_FLAG = 1 << 15;
    private static final long VERSION_1_FLAG = 1;
    private static final int SIZE_BITS = 21;
    private static final int OFFSET_BITS = 29;
    private static final int LOW_SEGMENT_BITS = Long.SIZE - SIZE_BITS - OFFSET_BITS;

    private final WordArray words;
    private int length;

    EntryArray(PagePool pool) {
        words = new WordArray(pool);
    }

    int getLength() {
        return length;
    }

    void add(Copy copy) {
        words.ensureCapacity(++length * ENTRY_WORDS);
        set(length - 1, copy);
    }

    void set(int index, Copy copy) {
        int base = index * ENTRY_WORDS;
        words.set(base, copy.digest().word0());
        words.set(base + 1, copy.digest().word1());
        words.set(base + 2, copy.digest().word2());
        words.set(base + 3, copy.digest().word3());
        long segmentId = copy.segmentId();
        long fileFlags = OWN_FILE_FLAG | (copy.isVersion1File() ? VERSION_1_FLAG : 0);
        long location = segmentId << (OFFSET_BITS + SIZE_BITS) | (long) copy.offset() << SIZE_BITS;
        words.set(
                base + 4,
                copy.sequence() << SEQUENCE_SHIFT | (copy.hasOwnFile() ? fileFlags : segmentId >>> LOW_SEGMENT_BITS));
        words.set(base + 5, location | copy.size());
    }

    Copy get(int index) {
        return get(index, getDigest(index));
    }

    /** As {@link #get(int)}, for a caller that has the entry's digest. */
    Copy get(int index, Digest digest) {
        long high = words.get(index * ENTRY_WORDS + 4);
        long low = words.get(index * ENTRY_WORDS + 5);
        long sequence = high >>> SEQUENCE_SHIFT;
        if ((high & OWN_FILE_FLAG) != 0) {
            return new Copy(digest, sequence, low, Copy.NO_SEGMENT, 0, (high & VERSION_1_FLAG) != 0);
        }
        long segmentId = (high & (OWN_FILE_FLAG - 1)) << LOW_SEGMENT_BITS | low >>> (OFFSET_BITS + SIZE_BITS);
        long offset = (low >>> SIZE_BITS) & ((1 << OFFSET_BITS) - 1);
        return new Copy(digest, sequence, low & ((1 << SIZE_BITS) - 1), (int) segmentId, (int) offset);
    }

    Digest getDigest(int index) {
        int base = index * ENTRY_WORDS;
        return new Digest(words.get(base), words.get(base + 1), words.get(base + 2), words.get(base + 3));
    }

    long getSequence(int index) {
        return words.get(index * ENTRY_WORDS + 4) >>> SEQUENCE_SHIFT;
    }

    void free() {
        words.free();
        length = 0;
    }
}
