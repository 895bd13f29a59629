package io.epochstore.ledger.status;

import io.epochstore.admin.api.ClusterStatus;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.state.LedgerState;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Counts the cluster's partitions, blobs and bytes by their number of live copies. */
final class CopyCounter {
    /** An older heartbeat says nothing of the node's present damage, lag and blobs. Longer than the pauses that peers tolerate. */
    private static final long MAX_HEARTBEAT_AGE_NANOS = TimeUnit.SECONDS.toNanos(7);

    private CopyCounter() {}

    /**
     * The result of a count.
     *
     * @param levels one element for each number of live copies, from 0 to 3
     * @param singleCopyPartitions those in which some blob may have only one
     */
    record CopyCounts(List<ClusterStatus.Redundancy> levels, BitSet singleCopyPartitions) {}

    static CopyCounts countCopies(LedgerState state, ClusterObservation observation) {
        ClusterMap map = state.map();
        Map<Integer, ServingNode> servingNodes = collectServingNodes(map, observation);
        BitSet countedNodeIds = collectCountedNodeIds(map, observation);
        int[] partitionCounts = new int[ReplicaSet.SIZE + 1];
        long[] blobCounts = new long[ReplicaSet.SIZE + 1];
        long[] byteCounts = new long[ReplicaSet.SIZE + 1];
        Map<Integer, Long> unavailableCounts = observation.collectUnavailableDigests().stream()
                .collect(Collectors.groupingBy(map::getPartition, Collectors.counting()));
        BitSet unknownLevels = new BitSet();
        BitSet singleCopyPartitions = new BitSet();
        HealthyPartitions healthy = new HealthyPartitions(state, servingNodes.values());
        for (int partition = 0; partition < map.assignments().size(); partition++) {
            if (healthy.containsPartition(partition)) {
                partitionCounts[ReplicaSet.SIZE]++;
                blobCounts[ReplicaSet.SIZE] += healthy.getBlobCount(partition);
                byteCounts[ReplicaSet.SIZE] += healthy.getByteCount(partition);
                continue;
            }
            PartitionCopies copies = new PartitionCopies(
                    map,
                    observation,
                    servingNodes,
                    countedNodeIds::get,
                    partition,
                    unavailableCounts.getOrDefault(partition, 0L));
            partitionCounts[copies.getMinCopies()]++;
            singleCopyPartitions.set(partition, copies.getMinCopies() == 1);
            if (!copies.isCounted()) {
                unknownLevels.set(0);
            }

            long countedBlobs = 0;
            for (int level = ReplicaSet.SIZE; level >= copies.getMinCopies(); level--) {
                long blobCount = copies.countBlobsWithAtLeast(level);
                blobCounts[level] += blobCount - countedBlobs;
                byteCounts[level] += copies.estimateBytes(blobCount) - copies.estimateBytes(countedBlobs);
                countedBlobs = blobCount;
            }
        }
        List<ClusterStatus.Redundancy> levels = IntStream.rangeClosed(0, ReplicaSet.SIZE)
                .mapToObj(level -> new ClusterStatus.Redundancy(
                        level,
                        partitionCounts[level],
                        unknownLevels.get(level) ? null : blobCounts[level],
                        unknownLevels.get(level) ? null : byteCounts[level]))
                .toList();
        return new CopyCounts(levels, singleCopyPartitions);
    }

    /** Returns the nodes whose last usage report still holds. One that its peers hear, and this member does not, takes new writes. */
    private static BitSet collectCountedNodeIds(ClusterMap map, ClusterObservation observation) {
        BitSet nodeIds = (BitSet) observation.reportedNodeIds().clone();
        if (observation.nodes().values().stream().anyMatch(NodeObservation::isResponsive)) {
            Set<Integer> suspectIds =
                    NodeObservation.collectAccusers(observation.nodes()).keySet();
            map.nodes().stream()
                    .filter(node -> node.isLive()
                            && !suspectIds.contains(node.id())
                            && observation.getNode(node.id()).heartbeatAgeNanos() >= MAX_HEARTBEAT_AGE_NANOS)
                    .forEach(node -> nodeIds.clear(node.id()));
        }
        return nodeIds;
    }

    /** A node stops counting before it is {@code DOWN}. If only this member fails to hear it, it counts until its heartbeat is outdated. */
    private static Map<Integer, ServingNode> collectServingNodes(ClusterMap map, ClusterObservation observation) {
        Set<Integer> suspectIds =
                NodeObservation.collectAccusers(observation.nodes()).keySet();
        Map<Integer, ServingNode> nodes = new HashMap<>();
        map.nodes().forEach(node -> {
            NodeObservation observed = observation.getNode(node.id());
            boolean hasStopped =
                    !observed.isResponsive() && (suspectIds.contains(node.id()) || observed.hasDiskFault());
            boolean isOutdated =
                    observed.lastHeartbeat() == null || observed.heartbeatAgeNanos() >= MAX_HEARTBEAT_AGE_NANOS;
            if (node.isLive() && observed.reachability().isReachable() && !hasStopped && !isOutdated) {
                nodes.put(node.id(), new ServingNode(node, observed));
            }
        });
        return nodes;
    }
}
