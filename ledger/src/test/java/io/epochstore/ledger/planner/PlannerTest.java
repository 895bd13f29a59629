package io.epochstore.ledger.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.state.Move;
import io.epochstore.ledger.state.Operation;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlannerTest {
    @Test
    void followsCapacityUpToOneCopyPerRack() {
        LedgerFixture fixture = new LedgerFixture(10, 1);
        long[] weights = {1, 2, 3, 3, 3, 100};
        fixture.addNodes(fixture.registerNodes(IntStream.range(0, weights.length)
                .mapToObj(index -> fixture.createRegister("rack-" + index, "host", weights[index] << 40))
                .toList()));

        assertThat(fixture.getLoad("node-6")).isCloseTo(1024, within(50));
        assertThat(fixture.getLoad("node-1")).isCloseTo(2048 / 12, within(8));
        assertThat(fixture.getLoad("node-3")).isCloseTo(2048 / 4, within(25));
    }

    @Test
    void usesDistinctHostsInOneRackAndSpreadsOverRacksThatAreAddedLater() {
        LedgerFixture fixture = new LedgerFixture(8, 1);
        fixture.addNodes(fixture.registerNodes(IntStream.range(0, 8)
                .mapToObj(index -> fixture.createRegister("rack-a", "host-" + index / 2, LedgerFixture.CAPACITY_BYTES))
                .toList()));
        assertDistinct(fixture, NodeProfile::host);

        fixture.addNodes(fixture.registerNodes(4, 2));

        assertDistinct(fixture, NodeProfile::rack);
        assertThat(fixture.copyCount).isLessThanOrEqualTo(2 * 256 * 11 / 10);
    }

    @Test
    void repairsFromManySourcesToManyTargets() {
        LedgerFixture fixture = new LedgerFixture(12, 1);
        fixture.addNodes(fixture.registerNodes(60, 6));
        long peerCount = fixture.listMembers().stream()
                        .filter(ids -> ids.contains(1))
                        .flatMap(List::stream)
                        .distinct()
                        .count()
                - 1;
        fixture.setHealth(NodeHealth.DOWN, "node-1");
        fixture.setHealth(NodeHealth.FAILED, "node-1");

        List<Move> moves = fixture.applyPlan();

        assertThat(peerCount).isEqualTo(50);
        assertThat(moves.stream().map(Move::nodeId).distinct()).hasSize(59);
    }

    @Test
    void downNodeGetsSubstitutesThatCopyNothingAndThenItsSlotsBack() {
        LedgerFixture fixture = LedgerFixture.createCluster(8, 4);
        List<List<Integer>> expectedMembers = fixture.listMembers();

        fixture.setHealth(NodeHealth.DOWN, "node-1");
        fixture.runUntilIdle();
        assertThat(fixture.getLoad("node-1")).isZero();
        assertDistinct(fixture, NodeProfile::rack);

        fixture.setHealth(NodeHealth.UP, "node-1");
        fixture.runUntilIdle();
        assertThat(fixture.listMembers()).isEqualTo(expectedMembers);
        assertThat(fixture.isSettled()).isTrue();
        assertThat(fixture.copyCount).isZero();
    }

    @Test
    void backfillsOnlyThePartitionsThatFallBelowTwoCopies() {
        LedgerFixture fixture = LedgerFixture.createCluster(8, 4);
        long sharedCount = fixture.listMembers().stream()
                .filter(ids -> ids.containsAll(List.of(1, 2)))
                .count();
        fixture.runOperation(OperationType.MAINTENANCE, "node-1");

        fixture.setHealth(NodeHealth.DOWN, "node-2");
        assertThat(fixture.getMinLiveCopies()).isEqualTo(1);
        fixture.runUntilIdle();

        assertThat(fixture.getMinLiveCopies()).isEqualTo(2);
        assertThat(fixture.copyCount).isEqualTo(sharedCount);
    }

    @Test
    void resumeAfterADrainAndTheReturnOfAFailedNodeRestoreThePlacement() {
        LedgerFixture fixture = LedgerFixture.createCluster(12, 4);
        List<List<Integer>> expectedMembers = fixture.listMembers();

        // One node of each rack, so that the drain leaves the racks' shares, and so all other slots, as they are.
        fixture.runOperation(OperationType.DRAIN, "node-1", "node-2", "node-3", "node-4");
        fixture.runOperation(OperationType.RESUME, "node-1", "node-2", "node-3", "node-4");
        assertThat(fixture.listMembers()).isEqualTo(expectedMembers);

        fixture.setHealth(NodeHealth.DOWN, "node-4");
        fixture.setHealth(NodeHealth.FAILED, "node-4");
        fixture.runUntilIdle();
        assertThat(fixture.getMinLiveCopies()).isEqualTo(3);
        fixture.setHealth(NodeHealth.UP, "node-4");
        fixture.runUntilIdle();
        assertThat(fixture.listMembers()).isEqualTo(expectedMembers);
    }

    /** The drain changes the racks' shares, so other slots move too, and need not move back. */
    @Test
    void resumeAfterTheDrainOfOneNodeReturnsItsPartitions() {
        LedgerFixture fixture = LedgerFixture.createCluster(12, 4);
        List<Boolean> expectedMemberships =
                fixture.listMembers().stream().map(ids -> ids.contains(1)).toList();

        fixture.runOperation(OperationType.DRAIN, "node-1");
        fixture.runOperation(OperationType.RESUME, "node-1");

        assertThat(fixture.listMembers()).map(ids -> ids.contains(1)).isEqualTo(expectedMemberships);
        assertDistinct(fixture, NodeProfile::rack);
    }

    @Test
    void drainFinishesWhileAPeerIsInMaintenance() {
        LedgerFixture fixture = LedgerFixture.createCluster(12, 4);
        fixture.runOperation(OperationType.MAINTENANCE, "node-1");

        fixture.runOperation(OperationType.DRAIN, "node-2");

        assertThat(fixture.getLoad("node-2")).isZero();
    }

    @Test
    void drainThatLacksResponsiveNodesNamesThemAndFinishesWhenTheyRespond() {
        LedgerFixture fixture = LedgerFixture.createCluster(6, 3);
        Operation drain = fixture.submitOperation(OperationType.DRAIN, "node-1");
        fixture.deadNames.addAll(List.of("node-2", "node-3", "node-4", "node-5", "node-6"));

        assertThat(fixture.describeOperation(drain).blockers().toString())
                .contains("NODE_UNAVAILABLE", "node-2", "node-6")
                .doesNotContain("TOO_FEW_NODES", "add nodes");

        fixture.deadNames.clear();
        fixture.runUntilIdle();
        assertThat(fixture.describeOperation(drain).state()).isEqualTo(OperationState.DONE);
    }

    @Test
    void drainMovesOnFromATargetThatRunsOutOfSpace() {
        LedgerFixture fixture = LedgerFixture.createCluster(12, 4);
        Operation drain = fixture.submitOperation(OperationType.DRAIN, "node-1");
        int oldLoad = fixture.getLoad("node-2");
        fixture.applyPlan();
        assertThat(fixture.getLoad("node-2")).isGreaterThan(oldLoad);

        fixture.freeBytesByName.put("node-2", 0L);
        fixture.applyPlan();
        assertThat(fixture.getMap().assignments())
                .noneMatch(assignment -> assignment.current().contains(2) && Layout.isIncoming(assignment, 2));

        fixture.runUntilIdle();
        assertThat(fixture.describeOperation(drain).state()).isEqualTo(OperationState.DONE);
        assertThat(fixture.getLoad("node-1")).isZero();
        assertThat(fixture.getLoad("node-2")).isLessThanOrEqualTo(oldLoad);
    }

    @Test
    void addedNodesRelieveAFullCluster() {
        LedgerFixture fixture = LedgerFixture.createCluster(6, 3);
        fixture.getMap().nodes().forEach(node -> fixture.freeBytesByName.put(node.name(), 0L));

        fixture.addNodes(fixture.registerNodes(3, 3));

        assertThat(fixture.freeBytesByName.keySet()).allMatch(name -> fixture.getLoad(name) < 100);
    }

    /** Its target is a fraction of a partition. The last one is within the tolerance, but would get only 2 copies. */
    @Test
    void takesTheLastPartitionFromANodeThatStaysFull() {
        LedgerFixture fixture = LedgerFixture.createCluster(3, 3);
        String fullName = fixture.getMemberName(0, 0);
        fixture.freeBytesByName.put(fullName, 0L);

        fixture.addNodes(fixture.registerNodes(3, 3));

        assertThat(fixture.getLoad(fullName)).isZero();
    }

    /** The node never reports, as if it lacked a blob of each partition and had no space for it. */
    @Test
    void addedNodesRelieveAFullNodeWhosePartitionsCannotSettle() {
        LedgerFixture fixture = LedgerFixture.createCluster(3, 3);
        String fullName = fixture.getMemberName(0, 0);
        fixture.freeBytesByName.put(fullName, 0L);
        fixture.restartNode(fullName);
        int oldLoad = fixture.getLoad(fullName);
        assertThat(fixture.applyPlan()).isEmpty();

        fixture.submitOperation(OperationType.ADD, fixture.registerNodes(3, 3).toArray(String[]::new));

        assertThat(fixture.applyPlan()).isNotEmpty().allMatch(move -> move.kind() == Move.Kind.REBALANCE);
        assertThat(fixture.getLoad(fullName)).isLessThan(oldLoad);
    }

    private static void assertDistinct(LedgerFixture fixture, Function<NodeProfile, String> domain) {
        assertThat(fixture.listMembers())
                .allMatch(ids -> ids.stream()
                                .map(id -> domain.apply(
                                        fixture.getMap().getNode(id).profile()))
                                .distinct()
                                .count()
                        == 3);
    }
}
