package io.epochstore.node.cache.store;

import io.epochstore.core.Digest;
import io.epochstore.core.message.EntryHeader;
import io.epochstore.core.message.EntryId;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import org.jspecify.annotations.Nullable;

/**
 * For each range of keys, the newest timestamp of an evicted write. Another node's copy that is not newer may be the value that such a
 * write replaced. Thread-safe.
 */
final class EvictionTable {
    /** No range spans two partitions, so a node that joins a partition has no bound for it. */
    private static final int RANGE_BITS = 16;

    /** Empty until the first eviction. */
    private long[] timestampsMillis = new long[0];

    private boolean hasChanged;

    synchronized void recordEviction(EntryId id) {
        raiseTimestamp(id.key().getPartition(RANGE_BITS), id.timestampMillis());
        hasChanged = true;
    }

    /** Returns null if no write of {@code key} has been evicted. */
    synchronized @Nullable EntryHeader findBound(Digest key) {
        long timestampMillis = timestampsMillis.length == 0 ? 0 : timestampsMillis[key.getPartition(RANGE_BITS)];
        return timestampMillis == 0 ? null : EntryHeader.createEvictionBound(key, timestampMillis);
    }

    /** Returns the table as 8 bytes for each range, or null if it is unchanged since the last call. */
    synchronized byte @Nullable [] encodeIfChanged() {
        if (!hasChanged) {
            return null;
        }
        hasChanged = false;
        var encoded = new byte[timestampsMillis.length * Long.BYTES];
        ByteBuffer.wrap(encoded).asLongBuffer().put(timestampsMillis);
        return encoded;
    }

    synchronized void mergeEncoded(byte[] encoded) {
        LongBuffer values = ByteBuffer.wrap(encoded).asLongBuffer();
        for (int range = 0; range < Math.min(values.limit(), 1 << RANGE_BITS); range++) {
            raiseTimestamp(range, values.get(range));
        }
    }

    private void raiseTimestamp(int range, long timestampMillis) {
        if (timestampsMillis.length == 0) {
            timestampsMillis = new long[1 << RANGE_BITS];
        }
        timestampsMillis[range] = Math.max(timestampsMillis[range], timestampMillis);
    }
}
