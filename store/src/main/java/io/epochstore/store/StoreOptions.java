package io.epochstore.store;

import java.util.UUID;

/**
 * The identity and sizes of a store.
 *
 * @param clusterId stored when the directory is formatted, and checked at every later start
 * @param nodeName stored and checked like {@code clusterId}
 * @param capacityBytes the most disk space that blobs may take, or {@link Long#MAX_VALUE}
 * @param segmentBytes the size at which a segment is sealed
 * @param maxQueuedBytes the limit of each of the append and read queues
 * @param maxOpenSegments the most segments that stay open for reading
 */
public record StoreOptions(
        UUID clusterId,
        String nodeName,
        long capacityBytes,
        int segmentBytes,
        long maxQueuedBytes,
        int maxOpenSegments,
        ReclaimPolicy reclaimPolicy) {
    public static final int MAX_SEGMENT_BYTES = 256 << 20;

    public StoreOptions {
        if (segmentBytes <= 0 || segmentBytes > MAX_SEGMENT_BYTES) {
            throw new IllegalArgumentException(
                    "segmentBytes=%d is not between 1 and %d".formatted(segmentBytes, MAX_SEGMENT_BYTES));
        }
    }

    public static StoreOptions createDefault(UUID clusterId, String nodeName) {
        return new StoreOptions(
                clusterId, nodeName, Long.MAX_VALUE, MAX_SEGMENT_BYTES, 64 << 20, 2048, ReclaimPolicy.DEFAULT);
    }

    public StoreOptions withCapacityBytes(long bytes) {
        return new StoreOptions(
                clusterId, nodeName, bytes, segmentBytes, maxQueuedBytes, maxOpenSegments, reclaimPolicy);
    }

    /** Returns the file system space that blobs leave free, so that compaction can run on a full disk. */
    long getReserveBytes() {
        return 2L * segmentBytes;
    }
}
