package io.epochstore.ledger.planner;

import io.epochstore.core.ClaimUsage;
import io.epochstore.core.PartitionUsage;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.map.UsageWeight;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The usage in one report of a node, by partition and by claim. Immutable. */
public final class UsageReport {
    /** The report of a node that has sent none. It is older than every assignment. */
    public static final UsageReport NONE = new UsageReport(0, List.of());

    private final long epoch;
    private final int[] partitions;
    private final long[] blobCounts;
    private final long[] byteCounts;
    private final List<ClaimUsage> claimUsage;
    private final Map<Integer, Integer> weightsByPartition;
    private final List<ClaimUsage> weightedClaimUsage;

    /** Creates a report without claims, as versions below 4 send it. */
    public UsageReport(long epoch, List<PartitionUsage> usages) {
        this(epoch, usages, List.of());
    }

    /** Creates a report in which all partitions have the default weight. */
    public UsageReport(long epoch, List<PartitionUsage> usages, List<ClaimUsage> claimUsage) {
        this(epoch, usages, claimUsage, Map.of(), List.of());
    }

    /** The last two parameters are those of {@code UsagePart}. */
    public UsageReport(
            long epoch,
            List<PartitionUsage> usages,
            List<ClaimUsage> claimUsage,
            Map<Integer, Integer> weightsByPartition,
            List<ClaimUsage> weightedClaimUsage) {
        this.weightsByPartition = weightsByPartition;
        this.weightedClaimUsage = weightedClaimUsage;
        List<PartitionUsage> sorted = usages.stream()
                .sorted(Comparator.comparingInt(PartitionUsage::partition))
                .toList();
        this.epoch = epoch;
        this.claimUsage = claimUsage;
        partitions = sorted.stream().mapToInt(PartitionUsage::partition).toArray();
        blobCounts = sorted.stream().mapToLong(PartitionUsage::blobCount).toArray();
        byteCounts = sorted.stream().mapToLong(PartitionUsage::byteCount).toArray();
    }

    /** Returns the epoch that the node had when it sent the report. */
    public long getEpoch() {
        return epoch;
    }

    /** A node also lists a partition whose blobs have all ended. */
    boolean containsPartition(int partition) {
        return Arrays.binarySearch(partitions, partition) >= 0;
    }

    public long getBlobCount(int partition) {
        return getValue(blobCounts, partition);
    }

    public long getByteCount(int partition) {
        return getValue(byteCounts, partition);
    }

    public long sumBlobCounts() {
        return Arrays.stream(blobCounts).sum();
    }

    public long sumByteCounts() {
        return Arrays.stream(byteCounts).sum();
    }

    public List<ClaimUsage> getClaimUsage() {
        return claimUsage;
    }

    /** Returns the {@link UsageWeight} of a partition of which the report has blobs. */
    public int getWeight(int partition) {
        return weightsByPartition.getOrDefault(partition, UsageWeight.DEFAULT);
    }

    /** Returns the claims, each multiplied by its partition's weight, or null if all weights are the default. */
    public @Nullable List<ClaimUsage> findWeightedClaimUsage() {
        return weightsByPartition.isEmpty() ? null : weightedClaimUsage;
    }

    /**
     * Whether the partitions' counts may include blobs that {@code table} has ended. A store goes on counting those for some
     * seconds, but lists only live claims.
     */
    public boolean mayCountEndedBlobs(NamespaceTable table) {
        if (table.purgeEpochs().isEmpty() && table.entries().stream().allMatch(namespace -> namespace.cutoff() == 0)) {
            return false;
        }
        return table.purgeEpochs().values().stream().anyMatch(purgeEpoch -> purgeEpoch > epoch)
                || sumBlobCounts()
                        > claimUsage.stream().mapToLong(ClaimUsage::blobCount).sum()
                || claimUsage.stream()
                        .map(ClaimUsage::claim)
                        .anyMatch(claim -> table.hasGenerationEnded(claim.namespaceId(), claim.generation()));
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
