package io.epochstore.ledger.planner;

import static io.epochstore.ledger.state.PartitionRecord.NO_NODE;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.settings.Setting;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Move;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Redirects the unfinished copies of a drain to nodes that were added after it began. Their present receivers would
 * otherwise finish them, and then pass as much data on. See {@code journal/drain-then-add.md}.
 */
final class DrainRedirection {
    private final Layout layout;
    private final LedgerState state;
    private final PlanBuilder plan;

    DrainRedirection(Layout layout, PlanBuilder plan) {
        this.layout = layout;
        this.plan = plan;
        state = layout.getState();
    }

    void planMoves(RandomGenerator random) {
        int[] addedIds = Arrays.stream(layout.listAvailableIds())
                .filter(id -> layout.getSurplus(id) <= -1
                        && state.isClaimed(id, operation -> operation.getType() == OperationType.ADD))
                .toArray();
        if (addedIds.length == 0) {
            return;
        }
        NodeSelector selector = new NodeSelector(layout, addedIds, random);
        for (int partition : layout.listCandidates(_ -> false)) {
            if (layout.getPartitionBytes(partition) <= state.map().settings().getValue(Setting.WAVE_SIZE)) {
                // Its copy ends within seconds, so a redirection would discard about as much as it saves.
                continue;
            }
            for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
                if (!plan.isDecided(partition) && isCopyingForDrain(partition, slot)) {
                    redirectSlot(partition, slot, selector);
                }
            }
        }
    }

    /** A partition that lacks a copy does not count, since its many present receivers are faster than a few added nodes. */
    private boolean isCopyingForDrain(int partition, int slot) {
        Assignment assignment = layout.getAssignment(partition);
        int homeId = layout.getHomeId(partition, slot);
        int originId = state.partitionRecords().get(partition).originIds().get(slot);
        return layout.isLive(originId)
                && state.map().getNode(originId).state() == NodeState.DRAINING
                && homeId == layout.getMemberId(partition, slot)
                && layout.isAvailable(homeId)
                && Layout.isIncoming(assignment, homeId)
                && state.map().countLiveCopies(assignment) >= ReplicaSet.SIZE;
    }

    private void redirectSlot(int partition, int slot, NodeSelector selector) {
        int homeId = layout.getHomeId(partition, slot);
        int addedId = layout.getSurplus(homeId) >= 1 ? selector.selectHome(partition, slot) : NO_NODE;
        if (addedId != NO_NODE
                && layout.getSurplus(addedId) <= -1
                && layout.computeHomePenalty(partition, slot, addedId)
                        <= layout.computeHomePenalty(partition, slot, homeId)) {
            // Not in a wave, since the present receiver continues to copy until it is replaced.
            plan.addMove(Move.Kind.REBALANCE, partition, slot, addedId);
        }
    }
}
