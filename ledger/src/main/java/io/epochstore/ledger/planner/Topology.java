package io.epochstore.ledger.planner;

import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.NodeStatistics;
import io.epochstore.ledger.state.LedgerState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Which nodes may share a partition, and how many partitions each should be the home of. */
final class Topology {
    /** Outweighs any number of shared hosts. */
    private static final int RACK_PENALTY = 4;

    /** A node is nearly full below this fraction of free space. */
    private static final double NEARLY_FULL_FRACTION = 0.05;

    /** A rack, a host or a node: its weight, and the most copies of one partition that it should hold. */
    private record Domain(double weight, int maxCopies) {}

    // Indexed by node ID. Index NO_NODE is in no rack and on no host.
    private final int[] rackIndexes;
    private final int[] hostIndexes;
    private final double[] weights;
    private final double[] targetLoads;

    private final int rackCount;
    private final int hostCount;

    Topology(LedgerState state, ClusterObservation observation) {
        int size = state.lastNodeId() + 1;
        rackIndexes = new int[size];
        hostIndexes = new int[size];
        weights = new double[size];
        targetLoads = new double[size];
        Map<String, Integer> racks = new HashMap<>();
        Map<List<String>, Integer> hosts = new HashMap<>();
        Map<Integer, Map<Integer, List<Integer>>> homeIdsByRackAndHost = new TreeMap<>();
        for (NodeInfo node : state.map().nodes()) {
            NodeProfile profile = node.profile();
            rackIndexes[node.id()] = assignIndex(racks, profile.rack());
            // A cluster on one machine has several nominal racks, and each has its own nominal host.
            hostIndexes[node.id()] = assignIndex(hosts, List.of(profile.rack(), profile.host()));
            if (state.canBeHome(node)) {
                weights[node.id()] = computeWeight(profile, observation.getNode(node.id()));
                homeIdsByRackAndHost
                        .computeIfAbsent(rackIndexes[node.id()], _ -> new TreeMap<>())
                        .computeIfAbsent(hostIndexes[node.id()], _ -> new ArrayList<>())
                        .add(node.id());
            }
        }
        List<List<List<Integer>>> tree = homeIdsByRackAndHost.values().stream()
                .map(rack -> List.copyOf(rack.values()))
                .toList();
        rackCount = tree.size();
        hostCount = tree.stream().mapToInt(List::size).sum();
        computeTargetLoads(tree, state.map().getPartitionCount());
    }

    double getTargetLoad(int nodeId) {
        return targetLoads[nodeId];
    }

    /**
     * Returns the cost of placing a copy on {@code nodeId} next to those on the two peers; 0 is best. Every choice of a
     * node minimizes this first.
     */
    int computePenalty(int nodeId, int peerId0, int peerId1) {
        return computePairPenalty(nodeId, peerId0) + computePairPenalty(nodeId, peerId1);
    }

    /** Whether the three nodes use fewer racks or hosts than the cluster offers. */
    boolean canSpreadWider(int nodeId0, int nodeId1, int nodeId2) {
        return countDistinct(rackIndexes, nodeId0, nodeId1, nodeId2) < Math.min(rackCount, ReplicaSet.SIZE)
                || countDistinct(hostIndexes, nodeId0, nodeId1, nodeId2) < Math.min(hostCount, ReplicaSet.SIZE);
    }

    int getRackCount() {
        return rackCount;
    }

    boolean sharesRack(int nodeId0, int nodeId1, int nodeId2) {
        return countDistinct(rackIndexes, nodeId0, nodeId1, nodeId2) < ReplicaSet.SIZE;
    }

    boolean sharesHost(int nodeId0, int nodeId1, int nodeId2) {
        return countDistinct(hostIndexes, nodeId0, nodeId1, nodeId2) < ReplicaSet.SIZE;
    }

    private int computePairPenalty(int nodeId, int peerId) {
        if (rackIndexes[nodeId] != rackIndexes[peerId]) {
            return 0;
        }
        return hostIndexes[nodeId] == hostIndexes[peerId] ? RACK_PENALTY + 1 : RACK_PENALTY;
    }

    private static int countDistinct(int[] values, int index0, int index1, int index2) {
        boolean isThirdDistinct = values[index2] != values[index0] && values[index2] != values[index1];
        return 1 + (values[index0] != values[index1] ? 1 : 0) + (isThirdDistinct ? 1 : 0);
    }

    private static <K> int assignIndex(Map<K, Integer> indexes, K key) {
        indexes.putIfAbsent(key, indexes.size() + 1);
        return Objects.requireNonNull(indexes.get(key));
    }

    /**
     * Free space changes with every write, so it counts only when the disk turns out smaller than its capacity. Released
     * blobs count toward the disk's size until their compaction. Otherwise each release would lower the target, and cause the next.
     */
    private static double computeWeight(NodeProfile profile, NodeObservation observation) {
        NodeStatistics statistics = observation.getStatistics();
        double diskBytes = (double) statistics.allocatedBytes() + statistics.freeBytes();
        boolean isNearlyFull = observation.isResponsive()
                && statistics.freeBytes() <= NEARLY_FULL_FRACTION * statistics.getUsableBytes();
        return isNearlyFull ? Math.clamp(diskBytes, 1, (double) profile.capacityBytes()) : profile.capacityBytes();
    }

    /** Divides the copies among the racks, each rack's among its hosts, and each host's among its nodes. */
    private void computeTargetLoads(List<List<List<Integer>>> racks, int partitionCount) {
        int hostLimit = findCopyLimit(
                racks.stream().flatMap(List::stream).map(List::size).toList());
        Function<List<Integer>, Domain> toHostDomain = nodeIds ->
                new Domain(nodeIds.stream().mapToDouble(id -> weights[id]).sum(), Math.min(hostLimit, nodeIds.size()));
        List<List<Domain>> hostDomains = racks.stream()
                .map(hosts -> hosts.stream().map(toHostDomain).toList())
                .toList();
        List<Integer> rackSizes = hostDomains.stream()
                .map(hosts -> hosts.stream().mapToInt(Domain::maxCopies).sum())
                .toList();
        int rackLimit = findCopyLimit(rackSizes);
        List<Domain> rackDomains = IntStream.range(0, racks.size())
                .mapToObj(rack -> new Domain(
                        hostDomains.get(rack).stream()
                                .mapToDouble(Domain::weight)
                                .sum(),
                        Math.min(rackLimit, rackSizes.get(rack))))
                .toList();

        double[] rackShares = divideCopies(ReplicaSet.SIZE, rackDomains);
        for (int rack = 0; rack < racks.size(); rack++) {
            double[] hostShares = divideCopies(rackShares[rack], hostDomains.get(rack));
            for (int host = 0; host < hostShares.length; host++) {
                List<Integer> nodeIds = racks.get(rack).get(host);
                double[] nodeShares = divideCopies(
                        hostShares[host],
                        nodeIds.stream().map(id -> new Domain(weights[id], 1)).toList());
                for (int index = 0; index < nodeShares.length; index++) {
                    targetLoads[nodeIds.get(index)] = nodeShares[index] * partitionCount;
                }
            }
        }
    }

    /** Returns the lowest limit per domain at which domains of these sizes hold three copies. */
    private static int findCopyLimit(List<Integer> sizes) {
        return IntStream.range(1, ReplicaSet.SIZE)
                .filter(limit ->
                        sizes.stream().mapToInt(size -> Math.min(size, limit)).sum() >= ReplicaSet.SIZE)
                .findFirst()
                .orElse(ReplicaSet.SIZE);
    }

    /** Divides {@code copies} by weight, and gives what exceeds a domain's limit to the others. */
    private static double[] divideCopies(double copies, List<Domain> domains) {
        List<Integer> tightestFirst = IntStream.range(0, domains.size())
                .boxed()
                .sorted(Comparator.comparingDouble(index ->
                        domains.get(index).maxCopies() / domains.get(index).weight()))
                .toList();
        double[] shares = new double[domains.size()];
        double remainingCopies = copies;
        double remainingWeight = domains.stream().mapToDouble(Domain::weight).sum();
        for (int index : tightestFirst) {
            Domain domain = domains.get(index);
            double fraction = domain.weight() / Math.max(remainingWeight, domain.weight());
            shares[index] = Math.min(domain.maxCopies(), remainingCopies * fraction);
            remainingCopies -= shares[index];
            remainingWeight -= domain.weight();
        }
        return shares;
    }
}
