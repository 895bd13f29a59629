package io.epochstore.ledger.planner;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CoverRule;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.ledger.state.Move;

/** Adds the balancer's moves to a plan. A slot can move if its partition is settled and all homes serve, or if only its own home is down. */
final class RebalanceMoves implements Balancer.MoveCollector {
    private final Layout layout;
    private final PlanBuilder plan;

    RebalanceMoves(Layout layout, PlanBuilder plan) {
        this.layout = layout;
        this.plan = plan;
    }

    @Override
    public boolean isMovable(int partition, int slot) {
        if (plan.isDecided(partition)
                || !isServedByHome(partition, Layout.getOtherSlot(slot, 0))
                || !isServedByHome(partition, Layout.getOtherSlot(slot, 1))) {
            return false;
        }
        return isServedByHome(partition, slot)
                ? layout.getAssignment(partition).isSettled()
                : canReplaceDownHome(partition, slot);
    }

    private boolean isServedByHome(int partition, int slot) {
        int homeId = layout.getHomeId(partition, slot);
        return homeId == layout.getMemberId(partition, slot) && layout.isAvailable(homeId);
    }

    /**
     * Such a move is the slot's repair, ahead of {@code repair_delay}. It replaces no node that has the older blobs, and the other
     * two homes can supply them. See {@code journal/dead-machine-replacement.md}.
     */
    private boolean canReplaceDownHome(int partition, int slot) {
        ClusterMap map = layout.getState().map();
        Assignment assignment = layout.getAssignment(partition);
        NodeInfo home = map.getNode(layout.getHomeId(partition, slot));
        int memberId = layout.getMemberId(partition, slot);
        return home.state() == NodeState.ACTIVE
                && home.health() == NodeHealth.DOWN
                && (memberId == home.id() || assignment.isDeferred(memberId))
                && assignment.isFullHolder(layout.getHomeId(partition, Layout.getOtherSlot(slot, 0)))
                && assignment.isFullHolder(layout.getHomeId(partition, Layout.getOtherSlot(slot, 1)))
                && CoverRule.coversAllSets(
                        map, assignment, id -> assignment.isAssignedTo(id) && layout.isAvailable(id));
    }

    @Override
    public boolean isEmpty() {
        return plan.isEmpty();
    }

    @Override
    public boolean isFull() {
        return plan.isFull();
    }

    /** Postponed moves count too. Otherwise nodes with a free wave would take a slow node's share. */
    @Override
    public void moveSlot(int partition, int slot, int nodeId) {
        plan.addMoveInWave(Move.Kind.REBALANCE, partition, slot, nodeId);
    }
}
