package io.epochstore.node.replica;

import io.epochstore.core.Digest;
import java.util.Arrays;

/**
 * A bounded set of digests in primitive arrays, with linear probing. An object for each digest would double the pauses of the
 * garbage collector. See {@code journal/churn-in-memory.md}.
 */
final class FlatDigestSet {
    private static final int WORDS_PER_DIGEST = Digest.BYTE_COUNT / Long.BYTES;
    private static final int SLOTS_PER_DIGEST = 2;

    private final int maxDigestCount;
    private final long hashMultiplier;

    /** The digests, in the order of their addition. */
    private long[] words = new long[WORDS_PER_DIGEST];

    /** Each is 0, or the index in {@link #words} that follows a digest. The length is a power of two. */
    private int[] slots = new int[SLOTS_PER_DIGEST];

    private int wordCount;

    /**
     * Creates a set that ignores every digest after the first {@code maxDigestCount} distinct ones.
     *
     * @param hashKey random, so that a client cannot choose digests that collide
     */
    FlatDigestSet(int maxDigestCount, long hashKey) {
        this.maxDigestCount = maxDigestCount;
        hashMultiplier = hashKey | 1;
    }

    void addDigest(Digest digest) {
        if (wordCount == maxDigestCount * WORDS_PER_DIGEST) {
            return;
        }
        if (wordCount == words.length) {
            doubleCapacity();
        }
        int slotIndex = findSlotIndex(digest);
        if (slots[slotIndex] == 0) {
            words[wordCount++] = digest.word0();
            words[wordCount++] = digest.word1();
            words[wordCount++] = digest.word2();
            words[wordCount++] = digest.word3();
            slots[slotIndex] = wordCount;
        }
    }

    boolean containsDigest(Digest digest) {
        return slots[findSlotIndex(digest)] != 0;
    }

    /** Keeps the arrays, so that a reused set leaves no garbage in the old generation. */
    void clear() {
        Arrays.fill(slots, 0);
        wordCount = 0;
    }

    /** Returns the slot of {@code digest}, or the empty one where it belongs. */
    private int findSlotIndex(Digest digest) {
        int index = (int) Math.unsignedMultiplyHigh(digest.word1() * hashMultiplier, slots.length);
        while (slots[index] != 0 && !getDigestBefore(slots[index]).equals(digest)) {
            index = (index + 1) & (slots.length - 1);
        }
        return index;
    }

    private Digest getDigestBefore(int endIndex) {
        return new Digest(words[endIndex - 4], words[endIndex - 3], words[endIndex - 2], words[endIndex - 1]);
    }

    private void doubleCapacity() {
        words = Arrays.copyOf(words, 2 * words.length);
        slots = new int[2 * slots.length];
        for (int endIndex = WORDS_PER_DIGEST; endIndex <= wordCount; endIndex += WORDS_PER_DIGEST) {
            slots[findSlotIndex(getDigestBefore(endIndex))] = endIndex;
        }
    }
}
