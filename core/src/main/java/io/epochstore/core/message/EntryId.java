package io.epochstore.core.message;

import io.epochstore.core.Digest;

/**
 * One write of a cache key. Ordered by key, and then from the oldest write to the newest.
 *
 * @param key the SHA-256 of the key's namespace and name
 * @param timestampMillis the writer's wall clock, or above the timestamp that the write replaces if that is higher
 * @param nonce random, so that no two values have the same ID
 */
public record EntryId(Digest key, long timestampMillis, long nonce) implements Comparable<EntryId> {
    /** Returns a lower bound of the IDs of {@code key}. */
    public static EntryId createLowerBound(Digest key) {
        return new EntryId(key, Long.MIN_VALUE, Long.MIN_VALUE);
    }

    /** Returns an upper bound of the IDs of {@code key}. */
    public static EntryId createUpperBound(Digest key) {
        return new EntryId(key, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    @Override
    public int compareTo(EntryId other) {
        if (!key.equals(other.key)) {
            return key.compareTo(other.key);
        }
        return timestampMillis == other.timestampMillis
                ? Long.compare(nonce, other.nonce)
                : Long.compare(timestampMillis, other.timestampMillis);
    }
}
