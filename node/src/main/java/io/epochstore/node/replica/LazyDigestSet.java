package io.epochstore.node.replica;

import io.epochstore.core.Digest;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * A bounded set of digests that is written often and rarely read. Additions go to a primitive array until a lookup needs them, since
 * an object for each write would double the pauses of the garbage collector. See {@code journal/churn-in-memory.md}.
 */
final class LazyDigestSet {
    private static final int WORDS_PER_DIGEST = Digest.BYTE_COUNT / Long.BYTES;

    private final int maxDigestCount;
    private Set<Digest> indexedDigests = new HashSet<>();
    private long[] pendingWords = new long[WORDS_PER_DIGEST];
    private int pendingWordCount;

    /** Creates a set that ignores every digest after the first {@code maxDigestCount} distinct ones. */
    LazyDigestSet(int maxDigestCount) {
        this.maxDigestCount = maxDigestCount;
    }

    void addDigest(Digest digest) {
        if (pendingWordCount == maxDigestCount * WORDS_PER_DIGEST) {
            indexPendingDigests();
        } else if (pendingWordCount == pendingWords.length) {
            pendingWords = Arrays.copyOf(pendingWords, 2 * pendingWordCount);
        }
        pendingWords[pendingWordCount++] = digest.word0();
        pendingWords[pendingWordCount++] = digest.word1();
        pendingWords[pendingWordCount++] = digest.word2();
        pendingWords[pendingWordCount++] = digest.word3();
    }

    boolean containsDigest(Digest digest) {
        indexPendingDigests();
        return indexedDigests.contains(digest);
    }

    /** Keeps the array, so that a reused set leaves no garbage in the old generation. */
    void clear() {
        indexedDigests = new HashSet<>();
        pendingWordCount = 0;
    }

    private void indexPendingDigests() {
        for (int index = 0;
                index < pendingWordCount && indexedDigests.size() < maxDigestCount;
                index += WORDS_PER_DIGEST) {
            indexedDigests.add(new Digest(
                    pendingWords[index], pendingWords[index + 1], pendingWords[index + 2], pendingWords[index + 3]));
        }
        pendingWordCount = 0;
    }
}
