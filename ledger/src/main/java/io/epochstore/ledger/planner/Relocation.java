package io.epochstore.ledger.planner;

import static io.epochstore.ledger.state.PartitionRecord.NO_NODE;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.settings.Setting;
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
    private final List<Integer> pausedIds;
    private boolean hasRelocations;

    Relocation(Layout layout, NodeSelector selector, PlanBuilder plan) {
        this.layout = layout;
        this.selector = selector;
        this.plan = plan;
        pausedIds = listPausedIds();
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
                } else if (!plan.isDecided(partition) && !layout.canBeHome(layout.getMemberId(partition, slot))) {
                    new Substitution(layout, selector, plan).substituteMember(partition, slot);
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
        if (isRepairingForOrigin(partition, slot, originId)) {
            // Unlike a postponed move, this leaves the partition free for the moves that its settling may need.
            layout.setHome(partition, slot, originId);
        } else if (layout.isAvailable(originId)) {
            plan.addMoveInWave(Move.Kind.RESTORE, partition, slot, originId);
        } else {
            plan.postponeMove(Move.Kind.RESTORE, partition, slot, originId);
        }
    }

    /**
     * Whether the slot's home is still restoring the third copy that the origin lost with its disk. Once it has, a substitute that keeps the
     * partition from settling must not delay the origin: its own slot may need the node that the origin frees.
     */
    private boolean isRepairingForOrigin(int partition, int slot, int originId) {
        int homeId = layout.getHomeId(partition, slot);
        Assignment assignment = layout.getAssignment(partition);
        boolean awaitsOnlySubstitute = !assignment.deferredNodeIds().isEmpty()
                && assignment.getSyncedEpoch(homeId) >= assignment.current().startEpoch();
        return homeId == layout.getMemberId(partition, slot)
                && layout.isAvailable(homeId)
                && !awaitsOnlySubstitute
                && assignment.hasSetLostBy(layout.getState().map().getNode(originId));
    }

    private void evacuateSlot(Vacancy vacancy) {
        int partition = vacancy.partition();
        int slot = vacancy.slot();
        int newHomeId = selector.selectSuccessor(partition, slot);
        if (newHomeId == NO_NODE) {
            return;
        }
        hasRelocations = true;
        LedgerState state = layout.getState();
        if (state.isLost(state.map().getNode(vacancy.oldHomeId()))) {
            plan.addMove(Move.Kind.EVACUATE, partition, slot, newHomeId);
        } else if (!awaitsBetterHome(partition, slot, newHomeId)) {
            plan.addMoveInWave(Move.Kind.EVACUATE, partition, slot, newHomeId);
        }
    }

    /** Whether a node in a better rack or host may only be paused. A drain can wait for it, for up to {@code down_timeout}. */
    private boolean awaitsBetterHome(int partition, int slot, int newHomeId) {
        int penalty = layout.computeHomePenalty(partition, slot, newHomeId);
        return pausedIds.stream()
                .anyMatch(id ->
                        layout.computeHomePenalty(partition, slot, id) < penalty && layout.canReceive(partition, id));
    }

    private List<Integer> listPausedIds() {
        ClusterMap map = layout.getState().map();
        long downTimeoutNanos = map.settings().getValue(Setting.DOWN_TIMEOUT);
        return map.nodes().stream()
                .filter(NodeInfo::canJoinSet)
                .map(NodeInfo::id)
                .filter(id -> !layout.isAvailable(id)
                        && layout.getObservation().getNode(id).heartbeatAgeNanos() < downTimeoutNanos)
                .toList();
    }
}
