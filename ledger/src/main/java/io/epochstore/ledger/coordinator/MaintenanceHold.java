package io.epochstore.ledger.coordinator;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Move;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Postpones the moves that would replace a live peer of a node that is entering maintenance. Each such move voids the evidence of
 * P8 until the new member has copied the partition, so the waves of a drain would keep the node waiting until the drain ends.
 */
final class MaintenanceHold {
    /** Keeps a blocked {@code maintenance} from blocking other operations. */
    static final long MAX_HOLD_MILLIS = TimeUnit.SECONDS.toMillis(15);

    private MaintenanceHold() {}

    static List<Move> listPermittedMoves(LedgerState state, List<Move> moves, long nowMillis) {
        List<Integer> enteringIds = state.listActiveOperations().stream()
                .filter(operation -> operation.getType() == OperationType.MAINTENANCE
                        && Math.abs(nowMillis - operation.startTimeMillis()) < MAX_HOLD_MILLIS)
                .flatMap(operation -> operation.nodeIds().stream())
                .toList();
        return moves.stream().filter(move -> !isHeld(state, move, enteringIds)).toList();
    }

    private static boolean isHeld(LedgerState state, Move move, List<Integer> enteringIds) {
        Assignment assignment = state.map().getAssignment(move.partition());
        int memberId = assignment.current().getNodeId(move.slot());
        return switch (move.kind()) {
            case SUBSTITUTE, RETURN, BACKFILL -> false;
            case EVACUATE, RESTORE, REBALANCE ->
                enteringIds.stream().anyMatch(assignment::isAssignedTo)
                        && assignment.isFullHolder(memberId)
                        && state.map().getNode(memberId).isLive();
        };
    }
}
