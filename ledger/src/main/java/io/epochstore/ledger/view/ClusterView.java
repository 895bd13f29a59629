package io.epochstore.ledger.view;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeState;
import java.util.List;
import java.util.NavigableMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of the cluster on one screen.
 *
 * @param epoch null, as is {@code clusterVersion}, until the member has caught up after its start
 * @param health the highest severity among {@code checks}
 * @param minLiveCopies the fewest live copies of any partition; 0 before the first placement
 * @param redundancy indexed by the number of live copies, from 0 to "3 or more"
 * @param blobCount distinct blobs, not copies
 * @param usedBytes the content of all copies
 * @param operations the active operations
 */
public record ClusterView(
        UUID clusterId,
        @Nullable Long epoch,
        @Nullable Integer clusterVersion,
        HealthCheck.Severity health,
        List<HealthCheck> checks,
        int partitionCount,
        int unsettledPartitions,
        int minLiveCopies,
        List<Redundancy> redundancy,
        NavigableMap<NodeState, Integer> nodesByState,
        NavigableMap<NodeHealth, Integer> nodesByHealth,
        long blobCount,
        long usedBytes,
        long freeBytes,
        long bytesMoved,
        Traffic traffic,
        List<OperationView> operations) {

    /** The partitions whose least replicated blob has {@code liveCopies} live copies, and the blobs that have that many. */
    public record Redundancy(int liveCopies, int partitionCount, long blobCount, long byteCount) {}

    /** Returns a copy that also has {@code addedChecks}, with the most severe check first. */
    public ClusterView withAddedChecks(List<HealthCheck> addedChecks) {
        List<HealthCheck> allChecks = Stream.concat(checks.stream(), addedChecks.stream())
                .sorted(HealthCheck.MOST_SEVERE_FIRST)
                .toList();
        return new ClusterView(
                clusterId,
                epoch,
                clusterVersion,
                allChecks.isEmpty() ? health : allChecks.getFirst().severity(),
                allChecks,
                partitionCount,
                unsettledPartitions,
                minLiveCopies,
                redundancy,
                nodesByState,
                nodesByHealth,
                blobCount,
                usedBytes,
                freeBytes,
                bytesMoved,
                traffic,
                operations);
    }
}
