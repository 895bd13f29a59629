package io.epochstore.store.disk;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Remembers the large reads that have lately missed the page cache, so that only content which is read again enters it. A newer miss
 * may replace an entry. Thread-safe. See {@code journal/uncached-large-reads.md}.
 */
final class RecentMisses {
    /** The reads of 32 GiB in whole chunks, which is about what a node's page cache holds. */
    private static final int INDEX_BITS = 15;

    private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

    private final AtomicLongArray hashes = new AtomicLongArray(1 << INDEX_BITS);

    /** Records a miss, and returns whether it repeats an earlier one. */
    boolean recordMiss(Path path, long position) {
        long hash = ((long) path.hashCode() * HASH_MULTIPLIER + position) * HASH_MULTIPLIER;
        return hashes.getAndSet((int) (hash >>> (Long.SIZE - INDEX_BITS)), hash) == hash;
    }
}
