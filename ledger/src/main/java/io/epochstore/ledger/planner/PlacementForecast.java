package io.epochstore.ledger.planner;

import static io.epochstore.ledger.state.PartitionRecord.NO_NODE;

import io.epochstore.admin.api.RelabelEffect;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.state.LedgerState;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Runs the balancer to its end on a copy of the homes, as if every copy finished at once and every absent home served. The real
 * plans break ties differently, so the counts are estimates. See {@code journal/relabel.md}.
 */
public final class PlacementForecast {
    /** A round moves one slot of each partition. Spreading takes up to 2, and balancing a few more. */
    private static final int MAX_ROUNDS = 16;

    private final Layout layout;
    private final int partitionCount;
    private final BitSet movedPartitions = new BitSet();
    private long movedBytes;

    private PlacementForecast(LedgerState state, ClusterObservation observation) {
        layout = new Layout(state, observation);
        partitionCount = state.map().assignments().size();
    }

    /** Describes the homes of {@code state}, without any further move. */
    public static RelabelEffect.Placement describePlacement(LedgerState state, ClusterObservation observation) {
        return new PlacementForecast(state, observation).describePlacement();
    }

    public static PlacementForecast computeForecast(LedgerState state, ClusterObservation observation) {
        var forecast = new PlacementForecast(state, observation);
        forecast.runBalancer();
        return forecast;
    }

    public int countMovedPartitions() {
        return movedPartitions.cardinality();
    }

    public long getMovedBytes() {
        return movedBytes;
    }

    public RelabelEffect.Placement describePlacement() {
        Topology topology = layout.getTopology();
        int sharedRackCount = 0;
        int sharedHostCount = 0;
        for (int partition = 0; partition < partitionCount; partition++) {
            int homeId0 = layout.getHomeId(partition, 0);
            int homeId1 = layout.getHomeId(partition, 1);
            int homeId2 = layout.getHomeId(partition, 2);
            sharedRackCount += topology.sharesRack(homeId0, homeId1, homeId2) ? 1 : 0;
            sharedHostCount += topology.sharesHost(homeId0, homeId1, homeId2) ? 1 : 0;
        }
        int fullestId = Arrays.stream(layout.listPossibleHomeIds())
                .boxed()
                .max(Comparator.comparingDouble(layout::computeFill))
                .orElse(NO_NODE);
        return new RelabelEffect.Placement(
                topology.getRackCount(),
                sharedRackCount,
                sharedHostCount,
                fullestId == NO_NODE
                        ? null
                        : layout.getState().map().getNode(fullestId).name(),
                (int) Math.round(100 * layout.computeFill(fullestId)));
    }

    private void runBalancer() {
        RandomGenerator random = new SplittableRandom(0);
        NodeSelector selector = new NodeSelector(layout, layout.listPossibleHomeIds(), random);
        evacuateLeavingHomes(selector);
        for (int index = 0; index < MAX_ROUNDS; index++) {
            Round round = new Round();
            new Balancer(layout, selector, round, random).planMoves();
            if (round.isEmpty()) {
                return;
            }
        }
    }

    /** Drains and repairs go first. They change the result, but are not counted as moves. */
    private void evacuateLeavingHomes(NodeSelector selector) {
        for (int partition : layout.listCandidates(id -> !layout.canBeHome(id))) {
            for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
                int nodeId = layout.canBeHome(layout.getHomeId(partition, slot))
                        ? NO_NODE
                        : selector.selectSuccessor(partition, slot);
                if (nodeId != NO_NODE) {
                    layout.transferSlot(partition, slot, nodeId);
                }
            }
        }
    }

    private final class Round implements Balancer.MoveCollector {
        private final BitSet decidedPartitions = new BitSet();

        @Override
        public boolean isMovable(int partition, int slot) {
            return !decidedPartitions.get(partition) && layout.canBeHome(layout.getHomeId(partition, slot));
        }

        @Override
        public boolean isEmpty() {
            return decidedPartitions.isEmpty();
        }

        @Override
        public boolean isFull() {
            return false;
        }

        @Override
        public void moveSlot(int partition, int slot, int nodeId) {
            decidedPartitions.set(partition);
            movedPartitions.set(partition);
            movedBytes += layout.getObservation().partitionBytes()[partition];
            layout.transferSlot(partition, slot, nodeId);
        }
    }
}
