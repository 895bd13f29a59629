package io.epochstore.ledger.planner;

import static io.epochstore.ledger.state.PartitionRecord.NO_NODE;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.state.Move;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Moves partitions off full nodes. The balancer cannot, since it moves only settled partitions, and neither a full member
 * nor its substitute can sync. For the same reason, a partition frees space only once all of its full homes have left it.
 */
final class FullNodeRelief {
    private final Layout layout;
    private final NodeSelector selector;
    private final PlanBuilder plan;

    FullNodeRelief(Layout layout, NodeSelector selector, PlanBuilder plan) {
        this.layout = layout;
        this.selector = selector;
        this.plan = plan;
    }

    void planMoves() {
        int[] partitions = Arrays.stream(layout.listCandidates(_ -> false))
                .filter(partition -> !layout.getAssignment(partition).isSettled()
                        && streamFullSlots(partition).findAny().isPresent())
                .toArray();

        // These go first, so that their moves count in the loads that decide about the others.
        Arrays.stream(partitions).filter(this::hasUnfinishedMove).forEach(this::moveFullSlots);
        for (int partition : partitions) {
            if (streamFullSlots(partition).anyMatch(slot -> improvesBalance(partition, slot))) {
                moveFullSlots(partition);
            }
        }
    }

    private IntStream streamFullSlots(int partition) {
        return IntStream.range(0, ReplicaSet.SIZE).filter(slot -> {
            int homeId = layout.getHomeId(partition, slot);
            return layout.isAvailable(homeId) && layout.lacksSpace(homeId);
        });
    }

    /** Whether a full node has left the partition, or a new home became full while it was copying the partition. */
    private boolean hasUnfinishedMove(int partition) {
        Assignment assignment = layout.getAssignment(partition);
        return assignment.previous().getFirst().listNodeIds().stream()
                        .anyMatch(id -> layout.lacksSpace(id) && !layout.isUsed(partition, id))
                || streamFullSlots(partition)
                        .anyMatch(slot -> Layout.isIncoming(assignment, layout.getHomeId(partition, slot)));
    }

    private boolean improvesBalance(int partition, int slot) {
        int homeId = layout.getHomeId(partition, slot);
        int newHomeId = layout.getSurplus(homeId) > 0 ? selector.selectSuccessor(partition, slot) : NO_NODE;
        return newHomeId != NO_NODE
                && layout.getSurplus(newHomeId) < 0
                && !layout.getState().getNodeRecord(newHomeId).isFillCancelled()
                && layout.computeHomePenalty(partition, slot, newHomeId)
                        <= layout.computeHomePenalty(partition, slot, homeId);
    }

    private void moveFullSlots(int partition) {
        for (int slot : streamFullSlots(partition).toArray()) {
            int newHomeId = selector.selectSuccessor(partition, slot);
            if (newHomeId != NO_NODE) {
                plan.addMoveInWave(Move.Kind.REBALANCE, partition, slot, newHomeId);
            }
        }
    }
}
