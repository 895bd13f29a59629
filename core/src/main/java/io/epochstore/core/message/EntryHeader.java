package io.epochstore.core.message;

import io.epochstore.core.Digest;
import io.epochstore.core.codec.Since;
import io.epochstore.core.map.Namespace;

/**
 * Describes the value of a cache entry.
 *
 * @param isTombstone whether the write deleted the key. It has no bytes, and keeps a replica that missed it from
 *     restoring the earlier value
 * @param namespaceId the namespace against which it counts; that of {@code default} if it was written before version 5
 */
public record EntryHeader(
        EntryId id,
        long size,
        boolean isTombstone,
        @Since(5) long namespaceId) {
    /** A value is stored, checksummed and sent in chunks of this size. An empty value has one empty chunk. */
    public static final int CHUNK_BYTES = 256 << 10;

    /** A value up to this size travels with the answer to a lookup. */
    public static final int MAX_INLINE_BYTES = 16 << 10;

    public static final long MAX_VALUE_BYTES = 1L << 30;

    /** Creates a header in the namespace {@code default}. */
    public EntryHeader(EntryId id, long size, boolean isTombstone) {
        this(id, size, isTombstone, Namespace.DEFAULT_ID);
    }

    /** Returns the answer of a node that lacks {@code key}, and may have evicted a write of it up to {@code timestampMillis}. */
    public static EntryHeader createEvictionBound(Digest key, long timestampMillis) {
        return new EntryHeader(new EntryId(key, timestampMillis, Long.MAX_VALUE), 0, true);
    }

    /** See {@link #createEvictionBound}. */
    public boolean isEvictionBound() {
        return isTombstone && id.nonce() == Long.MAX_VALUE;
    }

    public boolean isInline() {
        return size <= MAX_INLINE_BYTES;
    }

    /** Returns the length of the chunk that begins at {@code offset}. */
    public int getChunkLength(long offset) {
        return Math.clamp(size - offset, 0, CHUNK_BYTES);
    }

    public boolean isLastChunk(long offset) {
        return size - offset <= CHUNK_BYTES;
    }

    /** Whether this write replaces {@code otherId}, which is a write of the same key. */
    public boolean isNewerThan(EntryId otherId) {
        return id.compareTo(otherId) > 0;
    }
}
