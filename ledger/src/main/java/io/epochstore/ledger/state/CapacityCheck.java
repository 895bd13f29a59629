package io.epochstore.ledger.state;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks that the nodes that remain after a drain or retire can hold three copies of each partition. */
final class CapacityCheck {
    /** The bytes that some partitions need in all, and the most that one node can take, which is one copy of each. */
    private record Demand(long totalBytes, long oneCopyBytes) {
        Demand addDemand(Demand other) {
            return new Demand(totalBytes + other.totalBytes, oneCopyBytes + other.oneCopyBytes);
        }
    }

    private final LedgerState state;
    private final ClusterMap map;
    private final Set<Integer> nodeIds;
    private final AdmissionEvidence evidence;
    private final List<Integer> remainingIds;

    CapacityCheck(LedgerState state, Set<Integer> nodeIds, AdmissionEvidence evidence) {
        this.state = state;
        this.map = state.map();
        this.nodeIds = nodeIds;
        this.evidence = evidence;
        remainingIds = map.nodes().stream()
                .filter(node -> !nodeIds.contains(node.id()) && node.canJoinSet() && evidence.hasResponded(node))
                .map(NodeInfo::id)
                .toList();
    }

    Optional<Blocker> findBlocker() {
        if (SafetyCheck.listAffectedPartitions(state, nodeIds).isEmpty()) {
            return Optional.empty();
        }
        // The space for a node that is already leaving was checked when its drain was accepted.
        boolean addsMoves = nodeIds.stream()
                .map(id -> map.getNode(id).state())
                .anyMatch(nodeState -> nodeState == NodeState.ACTIVE || nodeState.isMaintenance());
        return findNodeShortage().or(() -> addsMoves ? checkDemands() : Optional.empty());
    }

    boolean isLeaving(NodeInfo node) {
        return node.state() == NodeState.DRAINING || (nodeIds.contains(node.id()) && node.state() != NodeState.DRAINED);
    }

    Optional<Blocker> findNodeShortage() {
        if (remainingIds.size() >= ReplicaSet.SIZE) {
            return Optional.empty();
        }
        String message = "%d live nodes would remain, %s, and %d copies need %d; add nodes first"
                .formatted(remainingIds.size(), map.listNames(remainingIds), ReplicaSet.SIZE, ReplicaSet.SIZE);
        return Optional.of(Blocker.create(Blocker.Code.TOO_FEW_NODES, message, map.listNames(nodeIds), List.of()));
    }

    /** Sums the free space of the remaining nodes outside {@code excludedIds}, counting at most {@code maxNodeBytes} for each. */
    long sumFreeBytes(List<Integer> excludedIds, long maxNodeBytes) {
        return remainingIds.stream()
                .filter(id -> !excludedIds.contains(id))
                .mapToLong(id -> Math.min(maxNodeBytes, evidence.getSpace(id).freeBytes()))
                .sum();
    }

    /** A node cannot take a second copy of a partition, so the partitions that share homes must fit on the other nodes. */
    private Optional<Blocker> checkDemands() {
        for (Map.Entry<List<Integer>, Demand> entry : collectDemandsByHomes().entrySet()) {
            long requiredBytes = entry.getValue().totalBytes();
            long availableBytes = sumFreeBytes(entry.getKey(), entry.getValue().oneCopyBytes());
            if (requiredBytes > availableBytes) {
                String scope = entry.getKey().isEmpty()
                        ? ""
                        : " of partitions that are also on " + map.listNames(entry.getKey());
                String message =
                        "the leaving nodes store about usedBytes=%d%s, and the nodes that can take them have freeBytes=%d; add nodes first"
                                .formatted(requiredBytes, scope, availableBytes);
                return Optional.of(Blocker.create(Blocker.Code.NO_SPACE, message, map.listNames(nodeIds), List.of()));
            }
        }
        return Optional.empty();
    }

    /** Returns, for each group of up to two remaining homes, the demand of the partitions that have those homes. */
    private Map<List<Integer>, Demand> collectDemandsByHomes() {
        NodeFilter leaving = NodeFilter.selectNodes(map, this::isLeaving);
        int[] partitions = state.partitionIndex().listCandidates(leaving);
        long partitionBytes = estimatePartitionBytes(leaving, partitions);
        Map<List<Integer>, Demand> demands = new LinkedHashMap<>();
        for (int partition : partitions) {
            List<Integer> stayingIds = state.partitionRecords().get(partition).homeIds().stream()
                    .filter(id -> !leaving.containsNode(id))
                    .sorted()
                    .toList();
            if (stayingIds.size() < ReplicaSet.SIZE) {
                Demand demand = new Demand((ReplicaSet.SIZE - stayingIds.size()) * partitionBytes, partitionBytes);
                Stream.concat(
                                Stream.of(List.<Integer>of(), stayingIds),
                                stayingIds.stream().map(List::of))
                        .distinct()
                        .forEach(homeIds -> demands.merge(homeIds, demand, Demand::addDemand));
            }
        }
        return demands;
    }

    /** A leaving node's used bytes include the partitions that it has already been drained of. */
    private long estimatePartitionBytes(NodeFilter leaving, int[] partitions) {
        Predicate<Integer> isMeasured =
                id -> leaving.containsNode(id) && evidence.getSpace(id).usedBytes() > 0;
        long copyCount = IntStream.of(partitions)
                .mapToObj(map::getAssignment)
                .flatMap(assignment -> Stream.concat(
                        assignment.listAssignedNodeIds().stream().filter(id -> !assignment.isDeferred(id)),
                        assignment.formerHolderIds().stream()))
                .filter(isMeasured)
                .count();
        long usedBytes = map.nodes().stream()
                .map(NodeInfo::id)
                .filter(isMeasured)
                .mapToLong(id -> evidence.getSpace(id).usedBytes())
                .sum();
        return usedBytes / Math.max(1, copyCount);
    }
}
