package io.epochstore.ledger.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.LedgerFixture;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded sequences of adds and retires, on clusters with uneven racks and capacities. */
class PlannerPropertyTest {
    private static final int PARTITION_BITS = 10;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("planner.seeds", 30));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void staysSpreadAndBalancedWithMinimalMovement(int seed) {
        RandomGenerator random = new SplittableRandom(seed);
        LedgerFixture fixture = new LedgerFixture(PARTITION_BITS, seed);
        // With the larger size, a node copies 8 partitions in one wave.
        fixture.partitionBytes = seed % 3 == 0 ? 512L << 20 : 1 << 20;
        int rackCount = random.nextInt(3, 9);
        fixture.addNodes(fixture.registerNodes(rackCount * random.nextInt(3, 6), rackCount));
        assertSpreadAndBalanced(fixture);

        for (int step = 0; step < 6; step++) {
            List<List<Integer>> oldMembers = fixture.listMembers();
            fixture.copyCount = 0;
            if (random.nextBoolean()) {
                addRandomNodes(fixture, rackCount, random);
            } else {
                retireRandomNodes(fixture, random);
            }

            assertSpreadAndBalanced(fixture);
            assertThat(fixture.copyCount).isLessThanOrEqualTo((int) (1.1 * countMinimumCopies(oldMembers, fixture)));
        }
    }

    private static void addRandomNodes(LedgerFixture fixture, int rackCount, RandomGenerator random) {
        fixture.addNodes(fixture.registerNodes(Stream.generate(() -> fixture.createRegister(
                        "rack-" + random.nextInt(rackCount),
                        "host-" + random.nextLong(),
                        LedgerFixture.CAPACITY_BYTES * random.nextInt(2, 5) / 2))
                .limit(random.nextInt(1, 5))
                .toList()));
    }

    /** Leaves each rack a node, since the capacity of the others would otherwise decide the test. */
    private static void retireRandomNodes(LedgerFixture fixture, RandomGenerator random) {
        List<NodeInfo> nodes = new ArrayList<>(listActiveNodes(fixture));
        Collections.shuffle(nodes, random);
        Set<String> racks = new HashSet<>();
        String[] names = nodes.stream()
                .filter(node -> !racks.add(node.profile().rack()))
                .limit(random.nextInt(1, 3))
                .map(NodeInfo::name)
                .toArray(String[]::new);
        if (names.length == 1 && random.nextBoolean()) {
            fixture.setHealth(NodeHealth.DOWN, names);
            fixture.runUntilIdle();
        }
        if (names.length > 0) {
            fixture.runOperation(OperationType.RETIRE, names);
        }
    }

    /**
     * Returns a lower bound on the copies that lead from {@code oldMembers} to the present loads. Each partition by which a
     * node's load has risen needs one. So does each vacated slot, and each partition by which a rack's load has risen
     * beyond the vacated slots that the rack could take.
     */
    private static int countMinimumCopies(List<List<Integer>> oldMembers, LedgerFixture fixture) {
        ClusterMap map = fixture.getMap();
        int[] rises = fixture.countLoads();
        oldMembers.forEach(ids -> ids.forEach(id -> rises[id]--));
        Map<String, Integer> unmetRisesByRack = new TreeMap<>();
        listActiveNodes(fixture)
                .forEach(node -> unmetRisesByRack.merge(node.profile().rack(), rises[node.id()], Integer::sum));
        int vacatedCount = 0;
        for (List<Integer> ids : oldMembers) {
            List<String> keptRacks = ids.stream()
                    .map(map::getNode)
                    .filter(node -> node.state() == NodeState.ACTIVE)
                    .map(node -> node.profile().rack())
                    .toList();
            vacatedCount += ids.size() - keptRacks.size();
            if (keptRacks.size() < ids.size()) {
                unmetRisesByRack.replaceAll((rack, rise) -> keptRacks.contains(rack) ? rise : rise - 1);
            }
        }
        return Math.max(
                Arrays.stream(rises).filter(rise -> rise > 0).sum(),
                vacatedCount
                        + unmetRisesByRack.values().stream()
                                .mapToInt(rise -> Math.max(0, rise))
                                .sum());
    }

    private static void assertSpreadAndBalanced(LedgerFixture fixture) {
        ClusterMap map = fixture.getMap();
        assertThat(fixture.isSettled()).isTrue();
        assertThat(fixture.listMembers())
                .allMatch(ids -> ids.stream()
                                .map(id -> map.getNode(id).profile().rack())
                                .distinct()
                                .count()
                        == 3);
        Layout layout = new Layout(fixture.getState(), fixture.observeCluster());
        int[] loads = fixture.countLoads();
        for (NodeInfo node : listActiveNodes(fixture)) {
            double target = layout.getTargetLoad(node.id());
            assertThat(Math.abs(loads[node.id()] - target))
                    .as("deviation of %s from target=%.1f", node.name(), target)
                    .isLessThanOrEqualTo(Math.max(1, 0.05 * target));
        }
    }

    private static List<NodeInfo> listActiveNodes(LedgerFixture fixture) {
        return fixture.getMap().nodes().stream()
                .filter(node -> node.state() == NodeState.ACTIVE)
                .toList();
    }
}
