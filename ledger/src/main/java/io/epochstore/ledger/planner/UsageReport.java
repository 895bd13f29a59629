package io.epochstore.ledger.planner;

import io.epochstore.core.PartitionUsage;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** The partition usage of one heartbeat, indexed by partition. Immutable. */
public final class UsageReport {
    /** The report of a node that has sent none. It is older than every assignment. */
    public static final UsageReport NONE = new UsageReport(0, List.of());

    private final long epoch;
    private final int[] partitions;
    private final long[] blobCounts;
    private final long[] byteCounts;

    public UsageReport(long epoch, List<PartitionUsage> usages) {
        List<PartitionUsage> sorted = usages.stream()
                .sorted(Comparator.comparingInt(PartitionUsage::partition))
                .toList();
        this.epoch = epoch;
        partitions = sorted.stream().mapToInt(PartitionUsage::partition).toArray();
        blobCounts = sorted.stream().mapToLong(PartitionUsage::blobCount).toArray();
        byteCounts = sorted.stream().mapToLong(PartitionUsage::byteCount).toArray();
    }

    /** Returns the epoch that the node had when it sent the report. */
    public long getEpoch() {
        return epoch;
    }

    public long getBlobCount(int partition) {
        return getValue(blobCounts, partition);
    }

    public long getByteCount(int partition) {
        return getValue(byteCounts, partition);
    }

    public void forEachPartition(Consumer<PartitionUsage> action) {
        for (int index = 0; index < partitions.length; index++) {
            action.accept(new PartitionUsage(partitions[index], blobCounts[index], byteCounts[index]));
        }
    }

    private long getValue(long[] values, int partition) {
        int index = Arrays.binarySearch(partitions, partition);
        return index < 0 ? 0 : values[index];
    }
}
