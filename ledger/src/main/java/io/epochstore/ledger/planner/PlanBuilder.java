package io.epochstore.ledger.planner;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.state.Move;
import io.epochstore.ledger.state.PartitionRecord;
import io.epochstore.ledger.state.ReplacementGate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** Collects the moves of one plan, and keeps the layout in step with them. */
final class PlanBuilder {
    /** Bounds the log entry and the map delta. */
    private static final int MAX_MOVES = 16_384;

    private final Layout layout;
    private final Map<Integer, Long> adoptedEpochs;
    private final List<Move> moves = new ArrayList<>();
    private final BitSet decidedPartitions = new BitSet();
    private boolean isWaitingForGate;

    PlanBuilder(Layout layout) {
        this.layout = layout;
        adoptedEpochs = layout.getObservation().collectAdoptedEpochs();
    }

    /** Whether the partition has its move for this plan, or waits for one. */
    boolean isDecided(int partition) {
        return decidedPartitions.get(partition);
    }

    boolean isGateOpen(int partition) {
        PartitionRecord record = layout.getState().partitionRecords().get(partition);
        return ReplacementGate.isOpen(layout.getState().map(), record, adoptedEpochs);
    }

    /** Whether the gate is closed and none of its members responds, so that no replacement can be expected, not even a return. */
    boolean isGateStalled(int partition) {
        ReplicaSet gate = layout.getState().partitionRecords().get(partition).gate();
        return gate != null
                && !isGateOpen(partition)
                && gate.listNodeIds().stream().noneMatch(layout.getObservation()::isResponsive);
    }

    boolean isEmpty() {
        return decidedPartitions.isEmpty();
    }

    boolean isFull() {
        return moves.size() >= MAX_MOVES;
    }

    /** Orders the move, unless it has to wait for the partition's gate. */
    void addMove(Move.Kind kind, int partition, int slot, int nodeId) {
        Assignment assignment = layout.getAssignment(partition);
        boolean isReplacement = !assignment.current().contains(nodeId);
        if (isReplacement && !isGateOpen(partition)) {
            isWaitingForGate = true;
        } else if (!isDecided(partition) && !isFull()) {
            moves.add(new Move(kind, partition, assignment.current().startEpoch(), slot, nodeId));
            if (kind != Move.Kind.SUBSTITUTE && kind != Move.Kind.RETURN && !assignment.isFullHolder(nodeId)) {
                layout.addIncoming(partition, nodeId);
            }
        }
        postponeMove(kind, partition, slot, nodeId);
    }

    /** As {@link #addMove}, but waits until the node has finished enough of the partitions that it is copying. */
    void addMoveInWave(Move.Kind kind, int partition, int slot, int nodeId) {
        if (layout.hasWaveCapacity(nodeId) || layout.getAssignment(partition).isFullHolder(nodeId)) {
            addMove(kind, partition, slot, nodeId);
        } else {
            postponeMove(kind, partition, slot, nodeId);
        }
    }

    /** Counts the move in the loads without ordering it, so that other choices leave room for it. */
    void postponeMove(Move.Kind kind, int partition, int slot, int nodeId) {
        decidedPartitions.set(partition);
        switch (kind) {
            case SUBSTITUTE -> layout.addSubstitute(nodeId);
            case EVACUATE, RESTORE, REBALANCE -> layout.setHome(partition, slot, nodeId);
            case BACKFILL, RETURN -> {}
        }
    }

    Plan buildPlan() {
        return new Plan(List.copyOf(moves), isWaitingForGate);
    }
}
