package io.epochstore.ledger.status;

import io.epochstore.core.PartitionUsage;
import io.epochstore.core.map.UsageWeight;

/** What a weighted sum of usage lacks, because some of a partition's reporters have fewer blobs than another. */
final class MissedWrites {
    private final long[] maxBlobCounts;
    private final long[] maxByteCounts;
    private final long[] weightedBlobCounts;
    private final long[] weightedByteCounts;
    private double totalBlobCount;
    private double missingBlobCount;
    private double missingByteCount;
    private double maxFactor = 1;

    MissedWrites(int partitionCount) {
        maxBlobCounts = new long[partitionCount];
        maxByteCounts = new long[partitionCount];
        weightedBlobCounts = new long[partitionCount];
        weightedByteCounts = new long[partitionCount];
    }

    void addReport(PartitionUsage usage, int weight) {
        int partition = usage.partition();
        if (weight > 0) {
            maxBlobCounts[partition] = Math.max(maxBlobCounts[partition], usage.blobCount());
            maxByteCounts[partition] = Math.max(maxByteCounts[partition], usage.byteCount());
            weightedBlobCounts[partition] += weight * usage.blobCount();
            weightedByteCounts[partition] += weight * usage.byteCount();
        }
    }

    /** {@code weight} also counts the reporters that have no blob of the partition. It is {@link UsageWeight#TOTAL} if all report. */
    void finishPartition(int partition, int weight) {
        double meanBlobCount = (double) weightedBlobCounts[partition] / weight;
        double meanByteCount = (double) weightedByteCounts[partition] / weight;
        totalBlobCount += (double) maxBlobCounts[partition];
        missingBlobCount += Math.max(0, (double) maxBlobCounts[partition] - meanBlobCount);
        missingByteCount += Math.max(0, (double) maxByteCounts[partition] - meanByteCount);
        if (meanByteCount > 0) {
            maxFactor = Math.max(maxFactor, (double) maxByteCounts[partition] / meanByteCount);
        }
    }

    double getMissingFraction() {
        return totalBlobCount == 0 ? 0 : missingBlobCount / totalBlobCount;
    }

    /**
     * Adds the missing blobs to a namespace's {@code size}, but no higher share than any partition lacks. In a large and busy cluster, the
     * writes between two reports would otherwise exceed a small quota.
     */
    NamespaceUsage.Size computeMaxSize(NamespaceUsage.Size size) {
        return new NamespaceUsage.Size(
                addMissingCount(size.blobCount(), missingBlobCount),
                addMissingCount(size.byteCount(), missingByteCount));
    }

    private long addMissingCount(long count, double missingCount) {
        return Math.round(Math.min((double) count + missingCount, (double) count * maxFactor));
    }
}
