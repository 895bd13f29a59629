package io.epochstore.ledger.planner;

import static io.epochstore.ledger.state.PartitionRecord.NO_NODE;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Move;
import java.util.ArrayList;
import java.util.List;

/** Finds new homes for the slots of draining and lost nodes, and gives slots back to the nodes that have returned. */
final class Relocation {
    /** A slot whose home is leaving. */
    private record Vacancy(int partition, int slot, int oldHomeId) {}

    private final Layout layout;
    private final NodeSelector selector;
    private final PlanBuilder plan;
    private boolean hasRelocations;

    Relocation(Layout layout, NodeSelector selector, PlanBuilder plan) {
        this.layout = layout;
        this.selector = selector;
        this.plan = plan;
    }

    /** Returns whether a slot changes its home, in this plan or a later one. */
    boolean planMoves() {
        List<Vacancy> vacancies = new ArrayList<>();
        for (int partition : layout.listCandidates(id -> !layout.canBeHome(id))) {
            for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
                restoreOrigin(partition, slot);
                int homeId = layout.getHomeId(partition, slot);
                if (!layout.canBeHome(homeId)) {
                    vacancies.add(new Vacancy(partition, slot, homeId));
                } else if (!plan.isDecided(partition)) {
                    replaceUnsuitableMember(partition, slot);
                }
            }
        }
        // After the restores, or the nodes that have returned would look empty and attract these slots.
        vacancies.forEach(this::evacuateSlot);
        return hasRelocations;
    }

    private void restoreOrigin(int partition, int slot) {
        int originId = layout.findRestorableOrigin(partition, slot);
        if (originId == NO_NODE) {
            return;
        }
        hasRelocations = true;
        if (layout.isAvailable(originId)) {
            plan.addMoveInWave(Move.Kind.RESTORE, partition, slot, originId);
        } else {
            plan.postponeMove(Move.Kind.RESTORE, partition, slot, originId);
        }
    }

    private void evacuateSlot(Vacancy vacancy) {
        int partition = vacancy.partition();
        int slot = vacancy.slot();
        int otherId = selector.selectHome(partition, slot);
        int newHomeId = prefersSubstitute(partition, slot, otherId) ? layout.getMemberId(partition, slot) : otherId;
        if (newHomeId == NO_NODE) {
            return;
        }
        hasRelocations = true;
        LedgerState state = layout.getState();
        if (state.isLost(state.map().getNode(vacancy.oldHomeId()))) {
            plan.addMove(Move.Kind.EVACUATE, partition, slot, newHomeId);
        } else {
            plan.addMoveInWave(Move.Kind.EVACUATE, partition, slot, newHomeId);
        }
    }

    /** The slot's substitute has the recent writes and needs no replacement, so it wins unless it is a worse home. */
    private boolean prefersSubstitute(int partition, int slot, int otherId) {
        int memberId = layout.getMemberId(partition, slot);
        boolean isBackfilled = !layout.getAssignment(partition).isDeferred(memberId);
        if (!layout.isAvailable(memberId)
                || (!isBackfilled && layout.getFreeBytes(memberId) <= layout.getPartitionBytes(partition))) {
            return false;
        }
        return otherId == NO_NODE
                || (layout.computeHomePenalty(partition, slot, memberId)
                                <= layout.computeHomePenalty(partition, slot, otherId)
                        && (isBackfilled || layout.getSurplus(memberId) < layout.getSurplus(otherId) + 1));
    }

    /** Replaces a substitute that is leaving, or a new home that became full while copying and so would never sync. */
    private void replaceUnsuitableMember(int partition, int slot) {
        int memberId = layout.getMemberId(partition, slot);
        if (memberId != layout.getHomeId(partition, slot)) {
            int substituteId = layout.canBeHome(memberId) ? NO_NODE : selector.selectSubstitute(partition, slot);
            if (substituteId != NO_NODE) {
                plan.addMove(Move.Kind.SUBSTITUTE, partition, slot, substituteId);
            }
        } else if (Layout.isIncoming(layout.getAssignment(partition), memberId)
                && layout.isAvailable(memberId)
                && layout.getObservation().getNode(memberId).isFull()) {
            int newHomeId = selector.selectHome(partition, slot);
            if (newHomeId != NO_NODE) {
                plan.addMove(Move.Kind.REBALANCE, partition, slot, newHomeId);
            }
        } else if (layout.getSurplus(memberId) > 0 && isFullAndUnsynced(partition, memberId)) {
            relieveFullNode(partition, slot, memberId);
        }
    }

    private boolean isFullAndUnsynced(int partition, int memberId) {
        Assignment assignment = layout.getAssignment(partition);
        return !assignment.isSettled()
                && layout.isAvailable(memberId)
                && layout.getObservation().getNode(memberId).isFull()
                && assignment.getSyncedEpoch(memberId)
                        < assignment.previous().getLast().endEpoch();
    }

    /**
     * A full node cannot store the blobs that it lacks, so its partitions cannot settle, and the balancer moves only
     * settled ones. This makes the same kind of move without waiting.
     */
    private void relieveFullNode(int partition, int slot, int fullNodeId) {
        int newHomeId = selector.selectHome(partition, slot);
        if (newHomeId != NO_NODE
                && layout.getSurplus(newHomeId) < 0
                && layout.computeHomePenalty(partition, slot, newHomeId)
                        <= layout.computeHomePenalty(partition, slot, fullNodeId)) {
            plan.addMoveInWave(Move.Kind.REBALANCE, partition, slot, newHomeId);
        }
    }
}
