package io.epochstore.store;

/**
 * A store's gauges.
 *
 * @param usedBytes the content bytes of its blobs
 * @param freeBytes the bytes that it can still accept; 0 when it is full
 * @param allocatedBytes the disk space that it takes or has reserved, which includes {@code reclaimableBytes}
 * @param reclaimableBytes the bytes of released blobs that still take space
 * @param indexBytes the memory that its index uses
 * @param indexLimitBytes the {@code indexBytes} at which it is full
 * @param hasFailed whether the disk has failed, so that the store accepts no write until it is opened again
 * @param stallNanos how long the oldest disk write or fsync in progress has taken, or the reads have hung, or 0
 */
public record StoreStatus(
        long blobCount,
        long usedBytes,
        long freeBytes,
        long allocatedBytes,
        long reclaimableBytes,
        long damagedBlobCount,
        long indexBytes,
        long indexLimitBytes,
        boolean hasFailed,
        long stallNanos) {}
