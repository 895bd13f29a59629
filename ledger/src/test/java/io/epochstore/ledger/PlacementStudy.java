package io.epochstore.ledger;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.planner.Layout;
import io.epochstore.ledger.state.LedgerFormat;
import io.epochstore.ledger.state.LedgerState;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Measures the state machine and the planner on a fleet of 240 nodes in 12 racks with 16,384 partitions, whose nodes sync
 * instantly. The argument {@code scatter} describes the placement, and {@code year} runs a year of operations.
 */
public final class PlacementStudy {
    private static final int NODE_COUNT = 240;
    private static final int RACK_COUNT = 12;
    private static final int PATCHES_PER_WEEK = 7 * 12;
    private static final int LOSSES_PER_WEEK = 2;
    private static final int WEEKS_PER_BATCH = 10;

    private final LedgerFixture fixture = new LedgerFixture(14, 1);
    private final Deque<String> names = new ArrayDeque<>();

    private PlacementStudy() {
        addNodes(NODE_COUNT);
    }

    public static void main(String[] arguments) {
        switch (arguments.length == 1 ? arguments[0] : "") {
            case "scatter" -> new PlacementStudy().printScatter();
            case "year" -> new PlacementStudy().runYear();
            default -> throw new IllegalArgumentException("expected one argument: scatter or year");
        }
    }

    private void printScatter() {
        Set<Set<Integer>> triples = new HashSet<>();
        Set<Set<Integer>> pairs = new HashSet<>();
        for (List<Integer> members : fixture.listMembers()) {
            triples.add(Set.copyOf(members));
            IntStream.range(0, 3).forEach(index -> pairs.add(Set.of(members.get(index), members.get((index + 1) % 3))));
        }
        double pairCount = NODE_COUNT * (NODE_COUNT - 1) / 2.0;
        System.out.printf(
                "peers per node %.0f; 2 failures share a partition %.1f%%, 3 failures %.3f%%%n",
                2.0 * pairs.size() / NODE_COUNT,
                100 * pairs.size() / pairCount,
                100 * triples.size() / (pairCount * (NODE_COUNT - 2) / 3));

        int[] oldLoads = fixture.countLoads();
        loseNode();
        int[] newLoads = fixture.countLoads();
        IntSummaryStatistics gains = IntStream.range(0, oldLoads.length)
                .map(nodeId -> newLoads[nodeId] - oldLoads[nodeId])
                .filter(gain -> gain > 0)
                .summaryStatistics();
        System.out.printf(
                "a lost node's %d partitions go to %d nodes, at most %d to one%n",
                gains.getSum(), gains.getCount(), gains.getMax());

        addNodes(20);
        System.out.printf("after adding 20, the worst imbalance is %.1f%%%n", 100 * computeWorstImbalance());
    }

    private void runYear() {
        double worstImbalance = 0;
        for (int week = 1; week <= 52; week++) {
            IntStream.range(0, PATCHES_PER_WEEK).forEach(_ -> patchNode());
            IntStream.range(0, LOSSES_PER_WEEK).forEach(_ -> loseNode());
            if (week % WEEKS_PER_BATCH == 0) {
                addNodes(20);
            }
            worstImbalance = Math.max(worstImbalance, computeWorstImbalance());
            if (week % 13 == 0) {
                printFootprint(week, worstImbalance);
            }
        }
    }

    private void printFootprint(int week, double worstImbalance) {
        byte[] snapshot = LedgerFormat.encodeSnapshot(fixture.getState());
        long startNanos = System.nanoTime();
        LedgerState decoded = LedgerFormat.decodeSnapshot(snapshot);
        long decodeMillis = (System.nanoTime() - startNanos) / 1_000_000;
        System.out.printf(
                "week %d: epoch %d, %d nodes, snapshot %d kB decoded in %d ms, worst imbalance %.1f%%%n",
                week, decoded.getEpoch(), names.size(), snapshot.length / 1000, decodeMillis, 100 * worstImbalance);
    }

    private void addNodes(int count) {
        List<String> newNames = fixture.registerNodes(count, RACK_COUNT);
        fixture.submitOperation(OperationType.ADD, newNames.toArray(String[]::new));
        fixture.runUntilIdle();
        names.addAll(newNames);
    }

    private void patchNode() {
        String name = names.remove();
        fixture.runOperation(OperationType.MAINTENANCE, name);
        fixture.restartNode(name);
        fixture.runOperation(OperationType.RESUME, name);
        names.add(name);
    }

    private void loseNode() {
        String name = names.remove();
        fixture.setHealth(NodeHealth.DOWN, name);
        fixture.runOperation(OperationType.RETIRE, name);
    }

    private double computeWorstImbalance() {
        Layout layout = new Layout(fixture.getState(), fixture.observeCluster());
        return Arrays.stream(layout.listAvailableIds())
                .mapToDouble(nodeId -> Math.abs(layout.getSurplus(nodeId)) / layout.getTargetLoad(nodeId))
                .max()
                .orElseThrow();
    }
}
