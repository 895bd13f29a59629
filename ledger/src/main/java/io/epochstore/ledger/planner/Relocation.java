package io.epochstore.ledger.planner;

import static io.epochstore.ledger.state.PartitionRecord.NO_NODE;

import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Move;

/** Finds new homes for the slots of draining and lost nodes, and gives slots back to the nodes that have returned. */
final class Relocation {
    private final Layout layout;
    private final NodeSelector selector;
    private final PlanBuilder plan;

    Relocation(Layout layout, NodeSelector selector, PlanBuilder plan) {
        this.layout = layout;
        this.selector = selector;
        this.plan = plan;
    }

    /** Returns whether a slot changes its home, in this plan or a later one. */
    boolean planPartition(int partition) {
        boolean isRelocated = false;
        for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
            isRelocated |= planSlot(partition, slot);
        }
        return isRelocated;
    }

    private boolean planSlot(int partition, int slot) {
        int homeId = layout.getHomeId(partition, slot);
        int memberId = layout.getMemberId(partition, slot);
        int originId = layout.findRestorableOrigin(partition, slot);
        if (originId != NO_NODE && layout.isAvailable(originId)) {
            plan.addMoveInWave(Move.Kind.RESTORE, partition, slot, originId);
            return true;
        } else if (originId != NO_NODE) {
            plan.postponeMove(Move.Kind.RESTORE, partition, slot, originId);
            return true;
        } else if (!layout.canBeHome(homeId)) {
            return evacuateSlot(partition, slot);
        } else if (plan.isDecided(partition)) {
            return false;
        } else if (memberId != homeId && !layout.canBeHome(memberId)) {
            replaceLeavingSubstitute(partition, slot);
        } else if (memberId == homeId && isOutOfSpace(partition, homeId)) {
            int newHomeId = selector.selectHome(partition, slot);
            if (newHomeId != NO_NODE) {
                plan.addMove(Move.Kind.REBALANCE, partition, slot, newHomeId);
            }
        }
        return false;
    }

    private boolean evacuateSlot(int partition, int slot) {
        LedgerState state = layout.getState();
        boolean isRepair = state.isLost(state.map().getNode(layout.getHomeId(partition, slot)));
        int newHomeId = selectSuccessor(partition, slot);
        if (newHomeId == NO_NODE) {
            return false;
        }
        if (isRepair) {
            plan.addMove(Move.Kind.EVACUATE, partition, slot, newHomeId);
        } else {
            plan.addMoveInWave(Move.Kind.EVACUATE, partition, slot, newHomeId);
        }
        return true;
    }

    /** Prefers the slot's substitute, which has the recent writes and needs no replacement. */
    private int selectSuccessor(int partition, int slot) {
        int memberId = layout.getMemberId(partition, slot);
        int otherId = selector.selectHome(partition, slot);
        boolean hasSpace = !layout.getAssignment(partition).isDeferred(memberId)
                || layout.getFreeBytes(memberId) > layout.getPartitionBytes(partition);
        boolean isMemberSuitable = layout.isAvailable(memberId)
                && hasSpace
                && (otherId == NO_NODE
                        || layout.computeHomePenalty(partition, slot, memberId)
                                <= layout.computeHomePenalty(partition, slot, otherId));
        return isMemberSuitable ? memberId : otherId;
    }

    private void replaceLeavingSubstitute(int partition, int slot) {
        int substituteId = selector.selectSubstitute(partition, slot);
        if (substituteId != NO_NODE) {
            plan.addMove(Move.Kind.SUBSTITUTE, partition, slot, substituteId);
        }
    }

    /** Whether the node became full while it was copying the partition, which would then never settle. */
    private boolean isOutOfSpace(int partition, int nodeId) {
        return Layout.isIncoming(layout.getAssignment(partition), nodeId)
                && layout.isAvailable(nodeId)
                && layout.getObservation().getNode(nodeId).isFull();
    }
}
