package io.epochstore.core.message;

/**
 * A storage node's gauges and counters. The counters start at 0 in each incarnation.
 *
 * @param usedBytes the content bytes of its blobs
 * @param freeBytes the bytes that it can still accept; 0 when it is full
 * @param allocatedBytes the disk space that it takes or has reserved, which includes released blobs until their compaction
 * @param movedBytes the bytes fetched for backfill and repair, which excludes third copies of new writes
 * @param backfillPartitionCount the partitions for which it is copying data
 * @param minBackfillLiveCopies the fewest live copies among those partitions, or 3 if there are none
 * @param readP99Micros over the last few seconds
 * @param writeP99Micros over the last few seconds
 * @param writeRetryMicros the longest recent retry of a stale write that was stale again, or 0 if there was none
 */
public record NodeStatistics(
        long blobCount,
        long usedBytes,
        long freeBytes,
        long allocatedBytes,
        long damagedBlobCount,
        long movedBytes,
        int backfillPartitionCount,
        int minBackfillLiveCopies,
        long readCount,
        long readBytes,
        long writeCount,
        long writeBytes,
        long readP99Micros,
        long writeP99Micros,
        long writeRetryMicros) {

    /** Returns the content that the node would hold if it were full. */
    public double getUsableBytes() {
        return (double) usedBytes + freeBytes;
    }
}
