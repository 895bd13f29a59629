package io.epochstore.ledger.state;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CopyRule;
import io.epochstore.core.map.CoverRule;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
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

    /**
     * Returns the partitions with a set of {@code nodeIds} that {@code group} would not cover if those outside it had failed.
     *
     * @param includesFormerHolders whether all sets of a partition count as sets of its former holders
     */
    static List<Integer> listUncoveredPartitions(
            LedgerState state, Collection<Integer> nodeIds, IntPredicate group, boolean includesFormerHolders) {
        NodeFilter filter = new NodeFilter(nodeIds);
        ClusterMap map = state.map().withFailedNodes(node -> filter.containsNode(node.id()) && !group.test(node.id()));
        return listPartitions(state, filter, partition -> {
            Assignment assignment = map.getAssignment(partition);
            // In version 2, a declared loss extends to the former holders that are not up.
            IntPredicate coverGroup = id -> group.test(id)
                    || (!map.hasVersion3Rules()
                            && !assignment.isAssignedTo(id)
                            && map.getNode(id).health() != NodeHealth.UP);
            boolean isFormerHolder = includesFormerHolders && filter.isFormerHolderOf(assignment);
            return Stream.concat(Stream.of(assignment.current()), assignment.previous().stream())
                    .anyMatch(set -> (isFormerHolder || filter.intersectsSet(set))
                            && CoverRule.findClause(map, assignment, set, coverGroup) == null);
        });
    }

    /**
     * Whether the partition permits the node to stop. It does if the node is neither assigned nor a former holder.
     *
     * @param filter lets the caller exclude peers by their heartbeats
     */
    public static boolean permitsStop(ClusterMap map, int partition, int nodeId, HolderFilter filter) {
        return permitsStopWithoutUnknownDamage(map, partition, nodeId, filter)
                && hasIntactCopies(map, partition, map.getNode(nodeId), filter);
    }

    /** As {@link #permitsStop}, but takes the copies that replace a drained node's to be intact unless {@code filter} excludes them. */
    public static boolean permitsStopWithoutUnknownDamage(
            ClusterMap map, int partition, int nodeId, HolderFilter filter) {
        return permitsStop(map, partition, nodeId, filter, CopyCounting.BY_SET);
    }

    private static boolean permitsStop(
            ClusterMap map, int partition, int nodeId, HolderFilter filter, CopyCounting counting) {
        Assignment assignment = map.getAssignment(partition);
        NodeInfo node = map.getNode(nodeId);
        long requiredEpoch =
                Math.max(node.stopRequestEpoch(), assignment.current().startEpoch());
        IntPredicate isCounted = id -> map.getNode(id).isLive()
                && filter.isCounted(id, partition)
                && (!map.awaitsVerification(node) || filter.hasVerified(id, partition, requiredEpoch));
        if (assignment.isAssignedTo(nodeId)) {
            return node.state().isMaintenance() && hasStopEvidence(assignment, requiredEpoch, isCounted);
        }
        return !assignment.formerHolderIds().contains(nodeId)
                || node.isLossDeclared()
                || counting.permitsFormerHolderStop(map, assignment, isCounted);
    }

    /** Whether the blobs of a drained former holder have 2 intact copies elsewhere, although one unverified copy may be corrupt. */
    private static boolean hasIntactCopies(ClusterMap map, int partition, NodeInfo node, HolderFilter filter) {
        Assignment assignment = map.getAssignment(partition);
        if (!map.needsIntactCopies(node) || !assignment.formerHolderIds().contains(node.id())) {
            return true;
        }
        IntPredicate isCounted = id -> map.getNode(id).isLive() && filter.isCounted(id, partition);
        if (!map.isVerifiedForFormerHolder(assignment)) {
            // A damaged third copy must not block the removal of a failed node. Its heartbeat must be of this epoch.
            IntPredicate isPresent = id -> map.getNode(id).isLive()
                    && (filter.isCountedForSettledBlobs(id, partition)
                            || (node.isGone() && filter.hasVerified(id, partition, map.epoch())));
            return CopyRule.countCopiesOfSettledBlobs(map, assignment, isPresent) > MIN_LIVE_COPIES;
        }
        // The map does not record since when the verification is needed, so only a heartbeat of this epoch is evidence.
        IntPredicate isVerified = isCounted.and(id -> filter.hasVerified(id, partition, map.epoch()));
        return CopyRule.countCopiesOfSettledBlobs(map, assignment, isVerified) >= MIN_LIVE_COPIES;
    }

    /**
     * Two live members are not enough: each must have synced since the request, which a peer that is dead but not yet
     * {@code DOWN} cannot do.
     */
    private static boolean hasStopEvidence(Assignment assignment, long requiredEpoch, IntPredicate isCounted) {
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
        return permitsRetire(state, partition, nodeId, filter, CopyCounting.BY_SET)
                && hasIntactCopies(state.map(), partition, state.map().getNode(nodeId), filter);
    }

    private static boolean permitsRetire(
            LedgerState state, int partition, int nodeId, HolderFilter filter, CopyCounting counting) {
        ClusterMap map = state.map();
        Assignment assignment = map.getAssignment(partition);
        if (assignment.isAssignedTo(nodeId)
                || state.partitionRecords().get(partition).homeIds().contains(nodeId)) {
            return false;
        }
        return !assignment.formerHolderIds().contains(nodeId)
                || (map.getNode(nodeId).isGone() && permitsStop(map, partition, nodeId, filter, counting));
    }

    /** The state machine's check of a removal's completion. The leader has also checked it against the heartbeats. */
    static boolean permitsCompletion(LedgerState state, OperationType type, Set<Integer> nodeIds) {
        ClusterMap map = state.map();
        if (type == OperationType.DRAIN
                && !listAffectedPartitions(state, nodeIds).isEmpty()) {
            return false;
        }
        if (type == OperationType.DRAIN && !map.hasVersion3Rules()) {
            return true;
        }
        if (type == OperationType.MAINTENANCE
                && nodeIds.stream().anyMatch(id -> map.getNode(id).state() == NodeState.ACTIVE)) {
            return false;
        }
        CopyCounting counting = CopyCounting.forCommands(map);
        return IntStream.of(state.partitionIndex().listCandidates(new NodeFilter(nodeIds)))
                .allMatch(partition -> nodeIds.stream()
                        .allMatch(id -> type == OperationType.RETIRE
                                ? permitsRetire(state, partition, id, HolderFilter.ALL, counting)
                                : permitsStop(map, partition, id, HolderFilter.ALL, counting)));
    }

    /** Returns the nodes that may hold {@code digests}, but that no fetch waits for: those neither up nor declared lost. */
    public static List<Integer> listAbsentHolderIds(ClusterMap map, Collection<Digest> digests) {
        return digests.stream()
                .filter(_ -> map.hasPlacement())
                .map(digest -> map.getAssignment(map.getPartition(digest)))
                .flatMap(assignment ->
                        Stream.concat(assignment.listAssignedNodeIds().stream(), assignment.formerHolderIds().stream()))
                .distinct()
                .filter(id -> map.getNode(id).health() != NodeHealth.UP
                        && !map.getNode(id).isLossDeclared())
                .sorted()
                .toList();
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
