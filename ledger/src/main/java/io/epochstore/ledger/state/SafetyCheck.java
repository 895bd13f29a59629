package io.epochstore.ledger.state;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CoverRule;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.SyncedEpoch;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** P8: decides when nodes may be stopped or retired. {@link RemovalAdmission} decides whether a request is accepted. */
public final class SafetyCheck {
    /** The live copies that every operator request must leave. */
    public static final int MIN_LIVE_COPIES = 2;

    private SafetyCheck() {}

    public static List<Integer> listAffectedPartitions(LedgerState state, Set<Integer> nodeIds) {
        NodeFilter filter = new NodeFilter(nodeIds);
        return listPartitions(state, filter, partition -> filter.isAssignedTo(state, partition));
    }

    static List<Integer> listPartitions(LedgerState state, NodeFilter filter, IntPredicate condition) {
        return IntStream.of(state.partitionIndex().listCandidates(filter))
                .filter(condition)
                .boxed()
                .toList();
    }

    /** Returns the partitions with a set of {@code nodeIds} that {@code group} would not cover if those outside it had failed. */
    static List<Integer> listUncoveredPartitions(LedgerState state, Collection<Integer> nodeIds, IntPredicate group) {
        List<NodeInfo> failedNodes = nodeIds.stream()
                .filter(id -> !group.test(id))
                .map(id -> state.map().getNode(id).withHealth(NodeHealth.FAILED))
                .toList();
        ClusterMap map = new MapDelta(state.getEpoch() + 1, failedNodes, List.of(), List.of(), null, null, 0)
                .applyTo(state.map());
        NodeFilter filter = new NodeFilter(nodeIds);
        return listPartitions(state, filter, partition -> {
            Assignment assignment = map.getAssignment(partition);
            return Stream.concat(Stream.of(assignment.current()), assignment.previous().stream())
                    .anyMatch(set ->
                            filter.intersectsSet(set) && CoverRule.findClause(map, assignment, set, group) == null);
        });
    }

    /** Counts the partition's full holders that {@code isCounted} accepts. */
    public static int countHolders(Assignment assignment, IntPredicate isCounted) {
        int count = 0;
        for (SyncedEpoch entry : assignment.syncedEpochs()) {
            count += isCounted.test(entry.nodeId()) ? 1 : 0;
        }
        return count;
    }

    /**
     * Whether the partition permits the node to stop. It does if the node is neither assigned nor a former holder.
     *
     * @param filter lets the caller exclude peers by their heartbeats
     */
    public static boolean permitsStop(ClusterMap map, int partition, int nodeId, HolderFilter filter) {
        Assignment assignment = map.getAssignment(partition);
        NodeInfo node = map.getNode(nodeId);
        IntPredicate isCounted = id -> map.getNode(id).isLive() && filter.isCounted(id, partition);
        if (assignment.isAssignedTo(nodeId)) {
            return node.state().isMaintenance() && hasStopEvidence(assignment, node.stopRequestEpoch(), isCounted);
        }
        return !assignment.formerHolderIds().contains(nodeId)
                || node.isLossDeclared()
                || countHolders(assignment, isCounted) >= MIN_LIVE_COPIES;
    }

    /**
     * Two live members are not enough: each must have synced since the request, which a peer that is dead but not yet
     * {@code DOWN} cannot do.
     */
    private static boolean hasStopEvidence(Assignment assignment, long requestEpoch, IntPredicate isCounted) {
        long requiredEpoch = Math.max(requestEpoch, assignment.current().startEpoch());
        int count = 0;
        for (int nodeId : assignment.current().listNodeIds()) {
            if (isCounted.test(nodeId) && assignment.getSyncedEpoch(nodeId) >= requiredEpoch) {
                count++;
            }
        }
        return count >= MIN_LIVE_COPIES;
    }

    /** Whether the partition permits the node to become {@code RETIRED}. A node that has not failed must release it first (P10). */
    public static boolean permitsRetire(LedgerState state, int partition, int nodeId, HolderFilter filter) {
        ClusterMap map = state.map();
        Assignment assignment = map.getAssignment(partition);
        if (assignment.isAssignedTo(nodeId)
                || state.partitionRecords().get(partition).homeIds().contains(nodeId)) {
            return false;
        }
        return !assignment.formerHolderIds().contains(nodeId)
                || (map.getNode(nodeId).isGone() && permitsStop(map, partition, nodeId, filter));
    }

    static boolean canRetire(LedgerState state, Set<Integer> nodeIds) {
        return IntStream.of(state.partitionIndex().listCandidates(new NodeFilter(nodeIds)))
                .allMatch(partition ->
                        nodeIds.stream().allMatch(id -> permitsRetire(state, partition, id, HolderFilter.ALL)));
    }

    /** Returns the nodes that are not {@code ACTIVE}, and that every partition permits to stop. */
    public static NavigableSet<Integer> listSafeToStop(LedgerState state, HolderFilter filter) {
        ClusterMap map = state.map();
        NavigableSet<Integer> safeIds = new TreeSet<>();
        map.nodes().stream().filter(node -> node.state() != NodeState.ACTIVE).forEach(node -> safeIds.add(node.id()));
        for (int partition : state.partitionIndex().listCandidates(new NodeFilter(safeIds))) {
            Assignment assignment = map.getAssignment(partition);
            Stream.concat(assignment.listAssignedNodeIds().stream(), assignment.formerHolderIds().stream())
                    .filter(id -> safeIds.contains(id) && !permitsStop(map, partition, id, filter))
                    .forEach(safeIds::remove);
        }
        return safeIds;
    }
}
