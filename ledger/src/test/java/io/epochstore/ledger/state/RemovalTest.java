package io.epochstore.ledger.state;

import static io.epochstore.core.map.OperationType.DECLARE_LOSS;
import static io.epochstore.core.map.OperationType.DRAIN;
import static io.epochstore.core.map.OperationType.MAINTENANCE;
import static io.epochstore.core.map.OperationType.RETIRE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.LedgerRequest.SyncReport;
import io.epochstore.ledger.LedgerFixture;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a retire needs besides live copies: a cover, the release of former holders, and space. */
class RemovalTest {
    private final LedgerFixture fixture = LedgerFixture.createCluster(8, 4);
    private final String first = fixture.getMemberName(0, 0);
    private final String second = fixture.getMemberName(0, 1);

    @Test
    void refusesToRetireASilentNodeWhosePeerRestartedBeforeItSynced() {
        fixture.setHealth(NodeHealth.DOWN, first);
        fixture.restartNode(second);
        fixture.runUntilIdle();

        assertThat(listBlockerCodes(fixture, RETIRE, first)).contains(Blocker.Code.NO_COVER);

        fixture.runOperation(DECLARE_LOSS, first);
        fixture.runOperation(RETIRE, first);
    }

    @Test
    void refusesToDrainAnyNodeOfAPartitionWhoseSilentMemberMayHaveTheOnlyCopy() {
        fixture.setHealth(NodeHealth.DOWN, first);
        fixture.restartNode(second);
        fixture.runUntilIdle();
        NodeInfo restarted = fixture.getNode(second);
        List<SyncReport> uncoveredReports = IntStream.range(0, fixture.getMap().getPartitionCount())
                .mapToObj(
                        partition -> new SyncReport(partition, fixture.getMap().epoch(), false))
                .toList();
        fixture.applyCommand(new Command.ApplyReports(
                0,
                List.of(new Command.NodeReports(
                        restarted.id(), restarted.incarnation(), uncoveredReports, List.of()))));

        assertThat(listBlockerCodes(fixture, DRAIN, first)).containsExactly(Blocker.Code.NO_COVER);
        assertThat(listBlockerCodes(fixture, DRAIN, second)).containsExactly(Blocker.Code.NO_COVER);
        assertThat(listBlockerCodes(fixture, RETIRE, second)).containsExactly(Blocker.Code.NO_COVER);

        fixture.setHealth(NodeHealth.UP, first);
        fixture.runOperation(DRAIN, first);
    }

    @Test
    void retiresADeadNodeWithoutADeclarationIfItsPeersSyncedBeforeAllRestarted() {
        fixture.setHealth(NodeHealth.DOWN, first);
        fixture.runUntilIdle();
        fixture.getMap().nodes().stream().filter(NodeInfo::isLive).forEach(node -> fixture.restartNode(node.name()));
        fixture.setHealth(NodeHealth.FAILED, first);
        fixture.runUntilIdle();

        fixture.runOperation(RETIRE, first);

        assertThat(fixture.isSettled()).isTrue();
    }

    @Test
    void drainedNodeWithTheLastLiveCopyIsNeitherSafeToStopNorRetired() {
        fixture.runOperation(DRAIN, first);
        int nodeId = fixture.getNode(first).id();
        assertThat(SafetyCheck.listSafeToStop(fixture.getState(), HolderFilter.ALL))
                .contains(nodeId);

        fixture.setHealth(NodeHealth.DOWN, fixture.getMemberName(0, 0), second, fixture.getMemberName(0, 2));

        assertThat(SafetyCheck.listSafeToStop(fixture.getState(), HolderFilter.ALL))
                .doesNotContain(nodeId);
        assertThat(listBlockerCodes(fixture, RETIRE, first)).containsOnly(Blocker.Code.TOO_FEW_COPIES);
    }

    @Test
    void respondingNodeIsRetiredOnlyAfterItsRelease() {
        fixture.runOperation(DRAIN, first);
        Command completion = new Command.CompleteOperation(
                0, fixture.submitOperation(RETIRE, first).id());

        fixture.applyCommand(completion);
        assertThat(fixture.getNode(first).state()).isEqualTo(NodeState.DRAINED);

        fixture.releasePartitions();
        fixture.applyCommand(completion);
        assertThat(fixture.getNode(first).state()).isEqualTo(NodeState.RETIRED);
    }

    @Test
    void stoppedDrainedNodeIsRetiredAndForgotten() {
        fixture.runOperation(DRAIN, first);
        fixture.setHealth(NodeHealth.DOWN, first);

        fixture.runOperation(RETIRE, first);

        assertThat(fixture.getMap().assignments())
                .allMatch(assignment -> assignment.formerHolderIds().isEmpty());
    }

    @Test
    void cancelledRetireStopsTheRelease() {
        fixture.runOperation(DRAIN, first);
        Operation operation = fixture.submitOperation(RETIRE, first);
        assertThat(fixture.getNode(first).isRetiring()).isTrue();

        fixture.applyCommand(new Command.CancelOperation(0, operation.id(), "bob"));

        assertThat(fixture.getNode(first).isRetiring()).isFalse();
    }

    @Test
    void peerWithKnownDamageDoesNotCountForMaintenance() {
        NavigableMap<Integer, Long> responders = new TreeMap<>();
        fixture.getMap().nodes().forEach(node -> responders.put(node.id(), node.incarnation()));
        var evidence = new AdmissionEvidence(
                responders,
                new TreeMap<>(),
                List.of(),
                new TreeMap<>(Map.of(fixture.getNode(second).id(), List.of(0))),
                null);

        var outcome = (Outcome.Decided) fixture.applyCommand(
                new Command.SubmitOperation(0, LedgerFixture.createRequest(MAINTENANCE, first), evidence));

        assertThat(outcome.operation().blockers())
                .flatExtracting(Blocker::partitions)
                .containsExactly(0);
    }

    @Test
    void refusesADrainWhoseOnlyPossibleTargetsAreFull() {
        LedgerFixture small = LedgerFixture.createCluster(4, 4);
        small.freeBytesByName.putAll(Map.of("node-2", 0L, "node-3", 0L));

        assertThat(listBlockerCodes(small, DRAIN, "node-1")).containsExactly(Blocker.Code.NO_SPACE);
    }

    @Test
    void acceptsTheRetireOfANodeThatIsAlreadyDraining() {
        fixture.submitOperation(DRAIN, first);
        fixture.getMap().nodes().forEach(node -> fixture.freeBytesByName.put(node.name(), fixture.partitionBytes));

        assertThat(listBlockerCodes(fixture, RETIRE, first)).isEmpty();
    }

    private static List<Blocker.Code> listBlockerCodes(LedgerFixture fixture, OperationType type, String name) {
        return fixture.submitOperation(type, name).blockers().stream()
                .map(Blocker::code)
                .toList();
    }
}
