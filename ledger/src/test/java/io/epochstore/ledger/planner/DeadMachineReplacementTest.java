package io.epochstore.ledger.planner;

import static io.epochstore.core.map.OperationType.ADD;
import static io.epochstore.core.map.OperationType.RETIRE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.OperationState;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.state.Operation;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The runbook for a dead machine: its replacement is added while it is {@code DOWN}, and it is retired afterwards. */
class DeadMachineReplacementTest {
    @ParameterizedTest
    @CsvSource({"3, 3, 1", "4, 4, 1", "6, 3, 1", "12, 3, 1", "12, 3, 2", "12, 4, 1", "40, 5, 4"})
    void replacementGetsItsShareBeforeTheRetire(int nodeCount, int rackCount, int diskCount) {
        LedgerFixture fixture = LedgerFixture.createCluster(nodeCount, rackCount);
        String[] deadNames = killFirstRackNodes(fixture, rackCount, diskCount);
        String[] newNames = registerReplacements(fixture, diskCount);

        fixture.runOperation(ADD, newNames);

        assertThat(fixture.createReport().listNodes())
                .filteredOn(node -> List.of(newNames).contains(node.name()))
                .allSatisfy(node ->
                        assertThat(node.partitionCount()).isGreaterThanOrEqualTo(node.targetPartitionCount() * 9 / 10));
        fixture.runOperation(RETIRE, deadNames);
        assertThat(fixture.getMinLiveCopies()).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"12, 3, 1", "12, 3, 4", "40, 5, 4"})
    void retireRightAfterTheAddCopiesLittleMoreThanTheDeadNodesHeld(int nodeCount, int rackCount, int diskCount) {
        LedgerFixture fixture = LedgerFixture.createCluster(nodeCount, rackCount);
        fixture.partitionBytes = 1L << 30;
        int heldCount = 3 * 256 * diskCount / nodeCount;
        String[] deadNames = killFirstRackNodes(fixture, rackCount, diskCount);
        Operation add = fixture.submitOperation(ADD, registerReplacements(fixture, diskCount));
        fixture.copyCount = 0;
        fixture.applyPlan();

        fixture.runOperation(RETIRE, deadNames);

        assertThat(fixture.describeOperation(add).state()).isEqualTo(OperationState.DONE);
        assertThat(fixture.copyCount).isLessThanOrEqualTo(heldCount * 5 / 4);
    }

    @Test
    void downNodeThatReturnsKeepsItsShare() {
        LedgerFixture fixture = LedgerFixture.createCluster(6, 3);
        killFirstRackNodes(fixture, 3, 1);
        fixture.runOperation(ADD, registerReplacements(fixture, 1));
        fixture.copyCount = 0;

        fixture.setHealth(NodeHealth.UP, "node-1");
        fixture.runUntilIdle();

        assertThat(fixture.getLoad("node-1")).isBetween(83, 88);
        assertThat(fixture.copyCount).isZero();
    }

    @Test
    void addThatNeedsLiveCopiesOfTheDeadNodesPartitionsAdvisesTheRetire() {
        LedgerFixture fixture = LedgerFixture.createCluster(3, 3);
        killFirstRackNodes(fixture, 3, 1);
        String name = fixture.registerNodes(
                        List.of(fixture.createRegister("rack-1", "new", LedgerFixture.CAPACITY_BYTES)))
                .getFirst();

        Operation add = fixture.submitOperation(ADD, name);
        fixture.runUntilIdle();

        assertThat(fixture.describeOperation(add).blockers().getFirst().message())
                .contains("`epochstore node retire node-1`");
        fixture.runOperation(RETIRE, "node-1");
        assertThat(fixture.describeOperation(add).state()).isEqualTo(OperationState.DONE);
    }

    @Test
    void addDuringAMassFailureAdvisesTheRetire() {
        LedgerFixture fixture = LedgerFixture.createCluster(12, 3);
        killFirstRackNodes(fixture, 3, 3);

        Operation add = fixture.submitOperation(ADD, registerReplacements(fixture, 3));
        fixture.runUntilIdle();

        assertThat(fixture.describeOperation(add).blockers().getFirst().message())
                .contains("`epochstore node retire node-1 node-4 node-7`");
    }

    private static String[] killFirstRackNodes(LedgerFixture fixture, int rackCount, int count) {
        String[] names = IntStream.range(0, count)
                .mapToObj(index -> "node-" + (1 + index * rackCount))
                .toArray(String[]::new);
        fixture.setHealth(NodeHealth.DOWN, names);
        fixture.runUntilIdle();
        return names;
    }

    private static String[] registerReplacements(LedgerFixture fixture, int count) {
        return fixture.registerNodes(
                        Stream.generate(() -> fixture.createRegister("rack-0", "new", LedgerFixture.CAPACITY_BYTES))
                                .limit(count)
                                .toList())
                .toArray(String[]::new);
    }
}
