package io.epochstore.ledger.coordinator;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Move;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Postpones the return of a home that was replaced only for its silence. A slow node falls silent again and again, and each time would stall the
 * writes of those partitions for 2 s and cost several epochs. See {@code journal/partition-epochs.md}.
 */
final class ReturnHold {
    /** Holds end only at multiples of this, so that they share an epoch. Each lasts from one to two such intervals after the last silence. */
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Hold(long incarnation, long endInterval) {}

    private final Map<Integer, Hold> holdsByNodeId = new HashMap<>();

    /** Updates the holds, and returns whether one has ended. An outage or a restart ends it too, since those returns need no delay. */
    boolean recordObservations(ClusterMap map, Map<Integer, NodeObservation> observations, long nowNanos) {
        long interval = Math.floorDiv(nowNanos, INTERVAL_NANOS);
        observations.forEach((nodeId, observed) -> {
            NodeInfo node = map.getNode(nodeId);
            if (observed.isSilent() && node.isLive() && observed.adoptedEpoch() > 0) {
                holdsByNodeId.put(nodeId, new Hold(node.incarnation(), interval + 2));
            }
        });
        return holdsByNodeId.entrySet().removeIf(entry -> {
            NodeInfo node = map.findNode(entry.getKey());
            Hold hold = entry.getValue();
            return node == null
                    || !node.isLive()
                    || node.incarnation() != hold.incarnation
                    || interval >= hold.endInterval;
        });
    }

    Set<Integer> copyHeldNodeIds() {
        return new HashSet<>(holdsByNodeId.keySet());
    }

    static List<Move> listPermittedMoves(
            LedgerState state, ClusterObservation observation, List<Move> moves, Set<Integer> heldNodeIds) {
        Set<Integer> operationNodeIds = new HashSet<>();
        state.listActiveOperations().forEach(operation -> operationNodeIds.addAll(operation.nodeIds()));
        boolean isLossPending = state.listActiveOperations().stream()
                .anyMatch(operation -> operation.getType() == OperationType.DECLARE_LOSS);
        return moves.stream()
                .filter(move -> move.kind() != Move.Kind.RETURN
                        || isLossPending
                        || !heldNodeIds.contains(move.nodeId())
                        || isNeeded(state.map(), observation, move, operationNodeIds))
                .toList();
    }

    /** Whether the partition's writes, its repair or an operation may wait for the return. */
    private static boolean isNeeded(
            ClusterMap map, ClusterObservation observation, Move move, Set<Integer> operationNodeIds) {
        Assignment assignment = map.getAssignment(move.partition());
        return !observation.isResponsive(assignment.current().getNodeId(move.slot()))
                || assignment.formerHolderIds().stream().anyMatch(operationNodeIds::contains)
                || assignment.listAssignedNodeIds().stream()
                        .map(map::getNode)
                        .anyMatch(node -> !node.canJoinSet()
                                || node.isFull()
                                || operationNodeIds.contains(node.id())
                                || node.hasRestartedSince(
                                        assignment.isSettled()
                                                ? assignment.current()
                                                : assignment.previous().getFirst())
                                || observation
                                        .getNode(node.id())
                                        .contents()
                                        .damagedPartitions()
                                        .contains(move.partition()));
    }
}
