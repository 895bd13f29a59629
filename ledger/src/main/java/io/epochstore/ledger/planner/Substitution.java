package io.epochstore.ledger.planner;

import static io.epochstore.ledger.state.PartitionRecord.NO_NODE;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Move;

/** Keeps a partition writable while members are away or full, and moves no stored data unless fewer than two copies are live. */
final class Substitution {
    private static final int NO_SLOT = -1;

    private final Layout layout;
    private final NodeSelector selector;
    private final PlanBuilder plan;
    private final Backfill backfill;

    Substitution(Layout layout, NodeSelector selector, PlanBuilder plan) {
        this.layout = layout;
        this.selector = selector;
        this.plan = plan;
        backfill = new Backfill(layout, selector, plan);
    }

    void planPartition(int partition) {
        // A replacement may wait for its gate indefinitely, and a backfill needs none.
        if (!plan.isGateOpen(partition)) {
            backfill.planUrgentCopy(partition);
        }
        int absentSlot = findAbsentSlot(partition);
        if (absentSlot != NO_SLOT && !canReturnHome(partition, absentSlot)) {
            replaceMember(partition, absentSlot);
        }
        for (int slot = 0; slot < ReplicaSet.SIZE && !plan.isDecided(partition); slot++) {
            if (canReturnHome(partition, slot)) {
                plan.addMove(Move.Kind.RETURN, partition, slot, layout.getHomeId(partition, slot));
            }
        }
        for (int slot = 0; slot < ReplicaSet.SIZE && !plan.isDecided(partition); slot++) {
            if (layout.isFull(layout.getMemberId(partition, slot))) {
                int substituteId = selector.selectSubstituteOfFullMember(partition, slot);
                if (substituteId != NO_NODE) {
                    plan.addMove(Move.Kind.SUBSTITUTE, partition, slot, substituteId);
                }
            }
        }
        if (!plan.isDecided(partition)) {
            reinstateHolder(partition);
        }
        backfill.planUrgentCopy(partition);
    }

    /**
     * Only current members acknowledge a renewal, and a full one cannot fetch a blob for that. So while fewer than two of them have the
     * older blobs, a full member that lacks those yields to a full node that has them. The node that left last goes first, since it
     * has the most.
     */
    private void reinstateHolder(int partition) {
        Assignment assignment = layout.getAssignment(partition);
        long holderCount = assignment.current().listNodeIds().stream()
                .filter(id -> layout.isLive(id) && assignment.hasEverSynced(id))
                .count();
        if (holderCount >= ReplicaSet.WRITE_QUORUM) {
            return;
        }
        for (ReplicaSet set : assignment.previous().reversed()) {
            for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
                int memberId = layout.getMemberId(partition, slot);
                int holderId = set.getNodeId(slot);
                boolean isHome = holderId == layout.getHomeId(partition, slot);
                if (layout.isFull(memberId)
                        && !assignment.hasEverSynced(memberId)
                        && assignment.hasEverSynced(holderId)
                        && layout.isAvailable(holderId)
                        && (isHome || !layout.isUsed(partition, holderId))) {
                    plan.addMove(isHome ? Move.Kind.RETURN : Move.Kind.SUBSTITUTE, partition, slot, holderId);
                    return;
                }
            }
        }
    }

    /** Returns a slot whose member is not live, or one of two whose members are silent, since two stop all writes. */
    private int findAbsentSlot(int partition) {
        int silentSlot = NO_SLOT;
        int silentCount = 0;
        for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
            int memberId = layout.getMemberId(partition, slot);
            if (!layout.isLive(memberId)) {
                return slot;
            }
            if (layout.isSilent(memberId)) {
                silentSlot = slot;
                silentCount++;
            }
        }
        return silentCount > ReplicaSet.SIZE - ReplicaSet.WRITE_QUORUM ? silentSlot : NO_SLOT;
    }

    private boolean canReturnHome(int partition, int slot) {
        int homeId = layout.getHomeId(partition, slot);
        return homeId != layout.getMemberId(partition, slot) && layout.isAvailable(homeId) && !layout.isFull(homeId);
    }

    private void replaceMember(int partition, int slot) {
        LedgerState state = layout.getState();
        boolean isHomeLost = state.isLost(state.map().getNode(layout.getHomeId(partition, slot)));
        int newHomeId = isHomeLost ? selector.selectHome(partition, slot) : NO_NODE;
        if (newHomeId != NO_NODE) {
            plan.addMove(Move.Kind.EVACUATE, partition, slot, newHomeId);
        } else {
            substituteMember(partition, slot);
        }
    }

    /** Replaces a member that is absent or leaving. If no node has space, a full home takes its slot back. */
    void substituteMember(int partition, int slot) {
        int homeId = layout.getHomeId(partition, slot);
        if (!addSubstitute(partition, slot) && layout.isAvailable(homeId)) {
            plan.addMove(Move.Kind.RETURN, partition, slot, homeId);
        }
    }

    /** Returns whether a node can take the slot. */
    private boolean addSubstitute(int partition, int slot) {
        int substituteId = selector.selectSubstitute(partition, slot, 0);
        if (substituteId != NO_NODE) {
            plan.addMove(Move.Kind.SUBSTITUTE, partition, slot, substituteId);
        }
        return substituteId != NO_NODE;
    }
}
