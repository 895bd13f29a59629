package io.epochstore.ledger.planner;

import static io.epochstore.ledger.state.PartitionRecord.NO_NODE;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Move;
import io.epochstore.ledger.state.SafetyCheck;
import java.util.function.IntPredicate;

/** Keeps a partition writable while members are away or full, and moves no stored data unless fewer than two copies are live. */
final class Substitution {
    private static final int NO_SLOT = -1;

    private final Layout layout;
    private final NodeSelector selector;
    private final PlanBuilder plan;

    Substitution(Layout layout, NodeSelector selector, PlanBuilder plan) {
        this.layout = layout;
        this.selector = selector;
        this.plan = plan;
    }

    void planPartition(int partition) {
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
                addSubstitute(partition, slot);
            }
        }
        if (!plan.isDecided(partition)
                && !layout.getAssignment(partition).deferredNodeIds().isEmpty()) {
            planSubstitutes(partition);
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
        int substituteId = selector.selectSubstitute(partition, slot);
        if (substituteId != NO_NODE) {
            plan.addMove(Move.Kind.SUBSTITUTE, partition, slot, substituteId);
        }
        return substituteId != NO_NODE;
    }

    /** Orders a substitute's backfill if the partition is short of copies, or if an operation waits for it to settle. */
    private void planSubstitutes(int partition) {
        Assignment assignment = layout.getAssignment(partition);
        // A saved blob that a full home lacks has two other copies, unless one of them is on an absent home.
        boolean areHomesLive = layout.getState().partitionRecords().get(partition).homeIds().stream()
                .allMatch(layout::isLive);
        IntPredicate isCopy = id -> layout.isLive(id) && (areHomesLive || !layout.isFull(id));
        int copyCount = 0;
        int deferredSlot = NO_SLOT;
        for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
            int memberId = layout.getMemberId(partition, slot);
            int homeId = layout.getHomeId(partition, slot);
            // A member that is catching up counts: a backfill would not give a second copy any sooner.
            if (isCopy.test(homeId) || (isCopy.test(memberId) && !assignment.isDeferred(memberId))) {
                copyCount++;
            }
            boolean isHomeAway = !layout.isLive(homeId) || layout.isFull(homeId);
            if (isHomeAway
                    && assignment.isDeferred(memberId)
                    && layout.isAvailable(memberId)
                    && !layout.isFull(memberId)) {
                deferredSlot = slot;
            }
        }
        if (deferredSlot != NO_SLOT && (copyCount < SafetyCheck.MIN_LIVE_COPIES || isSettlingAwaited(partition))) {
            plan.addMove(Move.Kind.BACKFILL, partition, deferredSlot, layout.getMemberId(partition, deferredSlot));
        }
    }

    /** Whether a previous set holds up a declared loss, a release, or the drain of a node that has already been replaced. */
    private boolean isSettlingAwaited(int partition) {
        ClusterMap map = layout.getState().map();
        Assignment assignment = layout.getAssignment(partition);
        if (assignment.formerHolderIds().stream()
                .map(map::getNode)
                .anyMatch(node -> node.isRetiring() && !node.isGone())) {
            return true;
        }
        return assignment.previous().stream()
                .anyMatch(set -> map.hasDeclaredMember(set)
                        || set.listNodeIds().stream()
                                .anyMatch(id -> map.getNode(id).state() == NodeState.DRAINING
                                        && !layout.isUsed(partition, id)));
    }
}
