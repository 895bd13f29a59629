package io.epochstore.ledger.planner;

import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.MassFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Derives the next moves from the nodes' states and health. It remembers nothing between plans, so a new leader, a
 * cancelled operation and overlapping operations need no special case. Runs on any thread.
 */
public final class Planner {
    private Planner() {}

    /** Returns three homes for each partition, or nothing if fewer than three nodes are active and live. */
    public static List<Integer> placePartitions(LedgerState state, ClusterObservation observation, long seed) {
        int[] candidateIds = state.map().nodes().stream()
                .filter(NodeInfo::canJoinSet)
                .mapToInt(NodeInfo::id)
                .toArray();
        if (candidateIds.length < ReplicaSet.SIZE) {
            return List.of();
        }
        Layout layout = new Layout(state, observation);
        NodeSelector selector = new NodeSelector(layout, candidateIds, new SplittableRandom(seed));
        List<Integer> nodeIds = new ArrayList<>();
        for (int partition = 0; partition < state.map().getPartitionCount(); partition++) {
            for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
                int nodeId = selector.selectFirstHome(layout.getHomeId(partition, 0), layout.getHomeId(partition, 1));
                layout.setHome(partition, slot, nodeId);
                nodeIds.add(nodeId);
            }
        }
        return List.copyOf(nodeIds);
    }

    /** Plans in order of urgency: the ability to write and a second copy, then drains and repair, then balance. */
    public static Plan planMoves(LedgerState state, ClusterObservation observation, long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        Layout layout = new Layout(state, observation);
        NodeSelector selector = new NodeSelector(layout, layout.listAvailableIds(), random);
        PlanBuilder plan = new PlanBuilder(layout);

        Substitution substitution = new Substitution(layout, selector, plan);
        for (int partition :
                layout.listCandidates(id -> !layout.isLive(id) || layout.isSilent(id) || layout.isFull(id))) {
            substitution.planPartition(partition);
        }
        boolean hasRelocations = new Relocation(layout, selector, plan).planMoves();
        hasRelocations |= new RefillSpread(layout, selector, plan).planMoves();
        new FullNodeRelief(layout, selector, plan).planMoves();
        new Backfill(layout, selector, plan).planThirdCopies();
        new DrainRedirection(layout, plan).planMoves(random);
        // Relocations go to the least loaded nodes. Balancing before they end would move data twice.
        if (!hasRelocations && !MassFailure.isPresent(state.map())) {
            new Balancer(layout, selector, new RebalanceMoves(layout, plan), random).planMoves();
        }
        return plan.buildPlan();
    }
}
