package io.epochstore.ledger.state;

import static io.epochstore.core.map.OperationType.DRAIN;
import static io.epochstore.core.map.OperationType.MAINTENANCE;
import static io.epochstore.core.map.OperationType.RELABEL;
import static io.epochstore.core.map.OperationType.RESUME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.epochstore.admin.api.OperationStatus;
import io.epochstore.admin.api.RelabelEffect;
import io.epochstore.core.map.NodeLabels;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationState;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.planner.PlacementForecast;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelabelTest {
    /** node-1 is in rack-0, on host-0. */
    private final LedgerFixture fixture = LedgerFixture.createCluster(12, 4);

    @Test
    void nodeWithAnUnapprovedRackKeepsItsPartitions() {
        List<List<Integer>> oldMembers = fixture.listMembers();

        fixture.restartWithLabels("node-1", "rack-1", "host-0");

        assertThat(fixture.history.getLast().reason())
                .isEqualTo("process started; unapproved: rack rack-0 -> rack-1 (node-1)");
        fixture.runUntilIdle();
        assertThat(fixture.listMembers()).isEqualTo(oldMembers);
        assertThat(fixture.isSettled()).isTrue();
        assertThat(fixture.getNode("node-1").profile().rack()).isEqualTo("rack-0");
        assertThat(fixture.getNode("node-1").unapprovedLabels()).isEqualTo(new NodeLabels("rack-1", "host-0"));
    }

    @Test
    void restartWithTheOldLabelsWithdrawsTheChange() {
        fixture.restartWithLabels("node-1", "rack-1", "other");
        fixture.restartWithLabels("node-1", "rack-0", "host-0");

        assertThat(fixture.getNode("node-1").unapprovedLabels()).isNull();
        assertThat(fixture.history.getLast().reason())
                .isEqualTo("process started; rack rack-1 -> rack-0, host other -> host-0 (node-1)");
        assertThat(fixture.submitRequest(LedgerFixture.createRequest(RELABEL, "node-1")))
                .isInstanceOfSatisfying(
                        Outcome.Rejected.class,
                        rejected -> assertThat(rejected.message()).contains("no unapproved label", "rack=rack-0"));
    }

    @Test
    void relabelNamesTheSilentNodesThatItWaitsFor() {
        fixture.restartWithLabels("node-1", "rack-1", "host-0");
        fixture.runUntilIdle();
        fixture.getMap().nodes().forEach(node -> fixture.deadNames.add(node.name()));
        Operation relabel = fixture.submitOperation(RELABEL, "node-1");
        fixture.runUntilIdle();

        assertThat(fixture.describeOperation(relabel).blockers())
                .singleElement()
                .satisfies(blocker -> assertThat(blocker.nodes()).hasSize(12));
    }

    @Test
    void pendingNodeNeedsNoApproval() {
        String name = fixture.registerNodes(1, 4).getFirst();

        fixture.restartWithLabels(name, "rack-9", "host-99");

        assertThat(fixture.getNode(name).profile().getLabels()).isEqualTo(new NodeLabels("rack-9", "host-99"));
        assertThat(fixture.getNode(name).unapprovedLabels()).isNull();
    }

    @Test
    void version3AppliesLabelsAtTheRegistrationAndRefusesARelabel() {
        LedgerFixture oldCluster = new LedgerFixture(8, 1, 3);
        oldCluster.addNodes(oldCluster.registerNodes(4, 4));

        oldCluster.restartWithLabels("node-1", "rack-1", "host-0");

        assertThat(oldCluster.getNode("node-1").profile().rack()).isEqualTo("rack-1");
        assertThat(oldCluster.history.getLast().reason()).isEqualTo("process started");
        var command = new Command.SubmitOperation(
                0,
                LedgerFixture.createRequest(RELABEL, "node-1"),
                oldCluster
                        .observeCluster()
                        .createEvidence(
                                oldCluster.getState(), LedgerFixture.createRequest(RELABEL, "node-1"), Map.of()));
        assertThat(VersionGate.findRejection(oldCluster.getState(), command)).isNotNull();
    }

    @ParameterizedTest
    @CsvSource({
        "12, 4, 1, rack-1",
        "12, 3, 1, rack-1",
        "12, 3, 1, typo",
        "12, 4, 2, typo",
        "6, 3, 2, rack-1",
        "40, 5, 4, rack-2",
        "8, 2, 2, rack-2"
    })
    void forecastMatchesTheMoves(int nodeCount, int rackCount, int movedNodeCount, String newRack) {
        LedgerFixture cluster = new LedgerFixture(10, 1);
        cluster.partitionBytes = LedgerFixture.CAPACITY_BYTES * nodeCount / (3 * 1024) / 3;
        cluster.addNodes(cluster.registerNodes(nodeCount, rackCount));
        String[] names = IntStream.range(0, movedNodeCount)
                .mapToObj(index -> "node-" + (1 + index * rackCount))
                .toArray(String[]::new);
        for (String name : names) {
            cluster.restartWithLabels(
                    name, newRack, cluster.getNode(name).profile().host());
        }
        cluster.runUntilIdle();
        LedgerState oldState = cluster.getState();

        Operation operation = cluster.submitOperation(RELABEL, names);
        OperationStatus preview = cluster.createReport().describePreview(operation, oldState);
        cluster.copyCount = 0;
        cluster.runUntilIdle();

        RelabelEffect.Placement expected = preview.relabel().forecast().balanced();
        RelabelEffect.Placement actual =
                PlacementForecast.describePlacement(cluster.getState(), cluster.observeCluster());
        assertThat(cluster.describeOperation(operation).state()).isEqualTo(OperationState.DONE);
        assertThat(preview.bytesLeft()).isCloseTo(cluster.copyCount * cluster.partitionBytes, withinPercentage(15));
        assertThat(expected.sharedRackPartitions()).isEqualTo(actual.sharedRackPartitions());
        assertThat(expected.rackCount()).isEqualTo(actual.rackCount());
        assertThat(expected.maxFillPercent()).isCloseTo(actual.maxFillPercent(), Offset.offset(2));
    }

    @Test
    void relabelRunsUntilItsMovesHaveEnded() {
        fixture.restartWithLabels("node-1", "rack-1", "host-0");
        fixture.runUntilIdle();

        Operation operation = fixture.submitOperation(RELABEL, "node-1");

        assertThat(fixture.history.getLast().type()).isEqualTo("relabel");
        assertThat(fixture.history.getLast().reason()).isEqualTo("rack rack-0 -> rack-1 (node-1) patching");
        assertThat(fixture.describeOperation(operation).partitionsLeft()).isPositive();
        fixture.runUntilIdle();
        assertThat(fixture.describeOperation(operation).state()).isEqualTo(OperationState.DONE);
        assertThat(fixture.getNode("node-1").unapprovedLabels()).isNull();
        assertThat(countSharedRackPartitions()).isZero();
    }

    @Test
    void cancellationRestoresTheOldLabelsAndTheirSpread() {
        fixture.restartWithLabels("node-1", "typo", "host-0");
        fixture.runUntilIdle();
        Operation operation = fixture.submitOperation(RELABEL, "node-1");
        fixture.applyPlan();

        fixture.applyCommand(new Command.CancelOperation(0, operation.id(), "bob"));

        assertThat(fixture.history.getLast().reason()).endsWith("(relabel): rack typo -> rack-0 (node-1)");
        assertThat(fixture.getNode("node-1").profile().rack()).isEqualTo("rack-0");
        assertThat(fixture.getNode("node-1").unapprovedLabels()).isEqualTo(new NodeLabels("typo", "host-0"));
        assertThat(fixture.getState()
                        .getNodeRecord(fixture.getNode("node-1").id())
                        .isFillCancelled())
                .isFalse();
        fixture.runUntilIdle();
        assertThat(countSharedRackPartitions()).isZero();
    }

    @Test
    void cancellationAfterARestartWithTheOldLabelsLeavesNothingUnapproved() {
        fixture.restartWithLabels("node-1", "rack-1", "host-0");
        Operation operation = fixture.submitOperation(RELABEL, "node-1");
        fixture.restartWithLabels("node-1", "rack-0", "host-0");

        fixture.applyCommand(new Command.CancelOperation(0, operation.id(), "bob"));

        assertThat(fixture.getNode("node-1").profile().rack()).isEqualTo("rack-0");
        assertThat(fixture.getNode("node-1").unapprovedLabels()).isNull();
    }

    @Test
    void laterRelabelTakesTheNodeFromTheEarlierOne() {
        fixture.restartWithLabels("node-1", "rack-1", "host-0");
        fixture.restartWithLabels("node-5", "rack-1", "host-4");
        Operation first = fixture.submitOperation(RELABEL, "node-1", "node-5");
        fixture.restartWithLabels("node-1", "rack-2", "host-0");
        fixture.submitOperation(RELABEL, "node-1");

        fixture.applyCommand(new Command.CancelOperation(0, first.id(), "bob"));

        assertThat(fixture.getNode("node-1").profile().rack()).isEqualTo("rack-2");
        assertThat(fixture.getNode("node-5").profile().rack()).isEqualTo("rack-0");
    }

    @Test
    void relabelAndItsCancellationLeaveOtherOperationsAlone() {
        fixture.restartWithLabels("node-1", "rack-1", "host-0");
        fixture.runUntilIdle();
        Operation drain = fixture.submitOperation(DRAIN, "node-1");

        Operation relabel = fixture.submitOperation(RELABEL, "node-1");
        fixture.applyCommand(new Command.CancelOperation(0, relabel.id(), "bob"));

        assertThat(fixture.getNode("node-1").state()).isEqualTo(NodeState.DRAINING);
        assertThat(fixture.describeOperation(drain).isFinished()).isFalse();
    }

    @Test
    void relabelDuringAMaintenanceWaitsForTheResume() {
        fixture.runOperation(MAINTENANCE, "node-1");
        fixture.restartWithLabels("node-1", "rack-1", "host-0");

        Operation operation = fixture.submitOperation(RELABEL, "node-1");
        fixture.runUntilIdle();

        assertThat(fixture.describeOperation(operation).blockers())
                .singleElement()
                .satisfies(blocker -> assertThat(blocker.nodes()).containsExactly("node-1"));
        fixture.runOperation(RESUME, "node-1");
        assertThat(fixture.describeOperation(operation).state()).isEqualTo(OperationState.DONE);
        assertThat(countSharedRackPartitions()).isZero();
    }

    @Test
    void snapshotKeepsTheLabelsOfBothKinds() {
        fixture.restartWithLabels("node-1", "rack-1", "host-0");
        fixture.submitOperation(RELABEL, "node-1");
        fixture.restartWithLabels("node-2", "rack-2", "host-1");

        LedgerState restored = LedgerFormat.decodeSnapshot(LedgerFormat.encodeSnapshot(fixture.getState()));

        assertThat(restored.map().nodes()).isEqualTo(fixture.getMap().nodes());
        assertThat(restored.operations()).isEqualTo(fixture.getState().operations());
    }

    private int countSharedRackPartitions() {
        return PlacementForecast.describePlacement(fixture.getState(), fixture.observeCluster())
                .sharedRackPartitions();
    }
}
