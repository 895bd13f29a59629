package io.epochstore.ledger.state;

import static io.epochstore.core.map.OperationType.ADD;
import static io.epochstore.core.map.OperationType.DECLARE_LOSS;
import static io.epochstore.core.map.OperationType.DRAIN;
import static io.epochstore.core.map.OperationType.MAINTENANCE;
import static io.epochstore.core.map.OperationType.RESUME;
import static io.epochstore.core.map.OperationType.RETIRE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.OperationBlocker;
import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.LostDigest;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.LedgerFixture;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Operator requests and P8. Of the eight nodes, node-N and node-(N+4) share a rack. */
class OperationTest {
    private final LedgerFixture fixture = LedgerFixture.createCluster(8, 4);

    @Test
    void refusesRemovalNextToADeadPeerThatIsNotYetDown() {
        fixture.deadNames.add("node-2");
        ClusterMap expectedMap = fixture.getMap();

        Operation operation = fixture.submitOperation(MAINTENANCE, "node-1");

        assertThat(operation.state()).isEqualTo(OperationState.REFUSED);
        assertThat(operation.blockers()).singleElement().satisfies(blocker -> {
            assertThat(blocker.code()).isEqualTo(Blocker.Code.TOO_FEW_COPIES);
            assertThat(blocker.nodes()).containsExactly("node-1", "node-2");
            assertThat(blocker.partitions()).isNotEmpty();
        });
        assertThat(fixture.getMap()).isSameAs(expectedMap);
    }

    @Test
    void secondMaintenanceIsAdmittedOnlyIfItSharesNoPartition() {
        fixture.submitOperation(MAINTENANCE, "node-1");

        assertThat(fixture.submitOperation(MAINTENANCE, "node-2").state()).isEqualTo(OperationState.REFUSED);
        assertThat(fixture.submitOperation(MAINTENANCE, "node-5").state()).isEqualTo(OperationState.RUNNING);
    }

    @Test
    void drainCountsDrainingNodesButNeedsTwoRespondingHolders() {
        fixture.deadNames.addAll(List.of("node-2", "node-3"));
        assertRefused(fixture.submitOperation(DRAIN, "node-1"), Blocker.Code.TOO_FEW_COPIES);

        fixture.deadNames.clear();
        fixture.runOperation(DRAIN, "node-1", "node-2", "node-3");
        assertThat(fixture.getNode("node-1").state()).isEqualTo(NodeState.DRAINED);
    }

    @Test
    void refusesDrainWithoutRoomForThreeCopies() {
        assertRefused(
                fixture.submitOperation(DRAIN, "node-1", "node-2", "node-3", "node-4", "node-5", "node-6"),
                Blocker.Code.TOO_FEW_NODES);

        fixture.getMap().nodes().forEach(node -> fixture.freeBytesByName.put(node.name(), 1000L));
        assertRefused(fixture.submitOperation(RETIRE, "node-1"), Blocker.Code.NO_SPACE);
    }

    @Test
    void peerThatDiesAfterAdmissionCannotMakeANodeSafeToStop() {
        Operation operation = fixture.submitOperation(MAINTENANCE, "node-1");
        fixture.deadNames.add("node-2");
        fixture.runUntilIdle();

        fixture.applyCommand(new Command.CompleteOperation(0, operation.id()));

        assertThat(fixture.getNode("node-1").state()).isEqualTo(NodeState.ENTERING_MAINTENANCE);
        assertThat(fixture.describeOperation(operation).state()).isEqualTo(OperationState.BLOCKED);
        assertThat(fixture.describeOperation(operation).blockers().getFirst().nodes())
                .contains("node-2");
    }

    @Test
    void safeToStopIsWithdrawnUntilASecondCopyIsLiveAgain() {
        fixture.runOperation(MAINTENANCE, "node-1");
        assertThat(isSafeToStop("node-1")).isTrue();

        fixture.deadNames.add("node-2");
        assertThat(isSafeToStop("node-1")).isFalse();

        fixture.setHealth(NodeHealth.DOWN, "node-2");
        fixture.runUntilIdle();
        assertThat(isSafeToStop("node-1")).isTrue();
    }

    @Test
    void retiresANodeOnlyWhenItIsUnassigned() {
        Operation operation = fixture.submitOperation(RETIRE, "node-1");
        fixture.applyPlan();

        fixture.applyCommand(new Command.CompleteOperation(0, operation.id()));
        assertThat(fixture.getNode("node-1").state()).isEqualTo(NodeState.DRAINING);

        fixture.runUntilIdle();
        assertThat(fixture.getNode("node-1").state()).isEqualTo(NodeState.RETIRED);
        assertThat(fixture.getState().recentHistory().getLast())
                .returns("retire_done", HistoryEntry::type)
                .returns("alice", HistoryEntry::operator);
    }

    @Test
    void retireFailsADownNodeAtOnce() {
        fixture.setHealth(NodeHealth.DOWN, "node-1");

        fixture.submitOperation(RETIRE, "node-1");

        assertThat(fixture.getNode("node-1").health()).isEqualTo(NodeHealth.FAILED);
    }

    @Test
    void idempotencyKeyReplaysARefusalAndRejectsAnotherRequest() {
        fixture.deadNames.add("node-2");
        Outcome refusal = fixture.submitRequest(createRequest(MAINTENANCE, null, "key"));
        fixture.deadNames.clear();

        assertThat(fixture.submitRequest(createRequest(MAINTENANCE, null, "key")))
                .isEqualTo(refusal);
        assertRejected(fixture.submitRequest(createRequest(DRAIN, null, "key")), RejectionCode.IDEMPOTENCY_KEY_REUSED);
        assertThat(fixture.getNode("node-1").state()).isEqualTo(NodeState.ACTIVE);
    }

    @Test
    void repeatMakesNoEpoch() {
        Operation first = fixture.submitOperation(DRAIN, "node-1");
        assertThat(fixture.submitOperation(DRAIN, "node-1")).isEqualTo(first);
        fixture.runUntilIdle();
        long expectedEpoch = fixture.getState().getEpoch();

        fixture.runOperation(DRAIN, "node-1");

        assertThat(fixture.getState().getEpoch()).isEqualTo(expectedEpoch);
    }

    @Test
    void rejectsAWholeRequestForOneBadNodeOrAStaleEpoch() {
        fixture.registerNodes(1, 4);
        LedgerState expectedState = fixture.getState();

        assertRejected(
                fixture.submitRequest(LedgerFixture.createRequest(DRAIN, "node-1", "x")), RejectionCode.UNKNOWN_NODE);
        assertRejected(
                fixture.submitRequest(LedgerFixture.createRequest(DRAIN, "node-1", "node-9")),
                RejectionCode.INVALID_STATE);
        assertRejected(fixture.submitRequest(createRequest(DRAIN, 1L, null)), RejectionCode.EPOCH_MISMATCH);
        assertThat(fixture.getState()).isSameAs(expectedState);
    }

    @Test
    void cancelledDrainRestoresThePlacement() {
        List<List<Integer>> expectedMembers = fixture.listMembers();
        Operation operation = fixture.submitOperation(DRAIN, "node-1", "node-2");
        fixture.applyPlan();

        fixture.applyCommand(new Command.CancelOperation(0, operation.id(), "bob"));
        fixture.runUntilIdle();

        assertThat(fixture.describeOperation(operation).state()).isEqualTo(OperationState.CANCELLED);
        assertThat(fixture.listMembers()).isEqualTo(expectedMembers);
        assertThat(fixture.copyCount).isZero();
    }

    @Test
    void cancelledAddStopsAfterItsWaveUntilItIsRepeated() {
        fixture.partitionBytes = 2L << 30;
        String name = fixture.registerNodes(1, 4).getFirst();
        Operation operation = fixture.submitOperation(ADD, name);
        int waveSize = fixture.applyPlan().size();

        fixture.applyCommand(new Command.CancelOperation(0, operation.id(), "bob"));
        fixture.runUntilIdle();
        assertThat(fixture.getLoad(name)).isEqualTo(waveSize).isEqualTo(4);

        fixture.runOperation(ADD, name);
        assertThat(fixture.getLoad(name)).isGreaterThan(80);
    }

    @ParameterizedTest
    @CsvSource({"0, 64", "2, 32", "14, 8", "1000, 4"})
    void waveShrinksAsTheRequestRateRises(long readsPerSecond, int expectedPartitionCount) {
        fixture.partitionBytes = 64 << 20;
        fixture.readsPerSecond = readsPerSecond;
        fixture.submitOperation(ADD, fixture.registerNodes(1, 4).getFirst());

        assertThat(fixture.applyPlan()).hasSize(expectedPartitionCount);
    }

    @Test
    void waveGrowsWithTheRateAtWhichItsReceiverFetches() {
        fixture.partitionBytes = 4 << 20;
        fixture.submitOperation(ADD, fixture.registerNodes(1, 4).getFirst());
        assertThat(fixture.applyPlan()).hasSize(4);

        fixture.movedBytesPerSecond = 40 << 20;

        assertThat(fixture.applyPlan()).hasSize(50 - 4);
    }

    @Test
    void resumeSupersedesADrain() {
        Operation drain = fixture.submitOperation(DRAIN, "node-1");

        fixture.runOperation(RESUME, "node-1");

        assertThat(fixture.describeOperation(drain).state()).isEqualTo(OperationState.CANCELLED);
        assertThat(fixture.describeOperation(drain).blockers().getFirst().code())
                .isEqualTo("SUPERSEDED");
    }

    @Test
    void twoFailedMembersNeedADeclaredLossToSettle() {
        assertRefused(fixture.submitOperation(DECLARE_LOSS, "node-1"), Blocker.Code.NOT_LOST);
        long sharedCount = fixture.listMembers().stream()
                .filter(memberIds -> memberIds.containsAll(List.of(1, 2)))
                .count();
        fixture.setHealth(NodeHealth.DOWN, "node-1", "node-2");
        fixture.setHealth(NodeHealth.FAILED, "node-1", "node-2");
        fixture.runUntilIdle();
        assertThat(fixture.isSettled()).isFalse();
        assertRefused(fixture.submitOperation(RETIRE, "node-1"), Blocker.Code.TOO_FEW_COPIES);

        Operation operation = fixture.submitOperation(DECLARE_LOSS, "node-1", "node-2");
        fixture.runUntilIdle();

        assertThat(operation.affectedPartitionCount()).isEqualTo(sharedCount);
        assertThat(fixture.describeOperation(operation).state()).isEqualTo(OperationState.DONE);
        assertThat(fixture.isSettled()).isTrue();
        assertThat(fixture.getMinLiveCopies()).isEqualTo(3);
    }

    @Test
    void lossDeclaredBeforeAnySubstitutionExtendsToTheIntermediateSets() {
        fixture.setHealth(NodeHealth.DOWN, "node-1", "node-2", "node-3");

        fixture.runOperation(DECLARE_LOSS, "node-1", "node-2", "node-3");

        assertThat(fixture.isSettled()).isTrue();
    }

    @Test
    void declaresOnlyDigestsThatANodeCannotFetch() {
        List<Digest> digests = List.of(Digest.compute(new byte[1]));
        OperationRequest request = new OperationRequest(DECLARE_LOSS, List.of(), digests, "alice", "", null, null);
        assertRefused(((Outcome.Decided) fixture.submitRequest(request)).operation(), Blocker.Code.NOT_LOST);

        AdmissionEvidence evidence = new AdmissionEvidence(new TreeMap<>(), new TreeMap<>(), digests);
        fixture.applyCommand(new Command.SubmitOperation(0, request, evidence));

        assertThat(fixture.getMap().lostDigests())
                .extracting(LostDigest::digest)
                .isEqualTo(digests);
    }

    @Test
    void selectedMaintenanceBatchIsARackAndIsAdmitted() {
        List<String> names = fixture.createReport().selectMaintenanceBatch(List.of(), 100);

        assertThat(names).containsExactly("node-1", "node-5");
        fixture.runOperation(MAINTENANCE, names.toArray(String[]::new));
        assertThat(fixture.createReport().selectMaintenanceBatch(List.of(), 100))
                .isEmpty();
    }

    private boolean isSafeToStop(String name) {
        return fixture.createReport().listNodes().stream()
                .anyMatch(node -> node.name().equals(name) && node.safeToStop());
    }

    private static OperationRequest createRequest(OperationType type, Long expectedEpoch, String idempotencyKey) {
        return new OperationRequest(type, List.of("node-1"), List.of(), "alice", "", expectedEpoch, idempotencyKey);
    }

    private static void assertRefused(Operation operation, Blocker.Code expectedCode) {
        assertThat(operation.state()).isEqualTo(OperationState.REFUSED);
        assertThat(operation.blockers()).extracting(Blocker::code).contains(expectedCode);
    }

    private static void assertRejected(Outcome outcome, RejectionCode expectedCode) {
        assertThat(outcome)
                .isInstanceOfSatisfying(
                        Outcome.Rejected.class,
                        rejected -> assertThat(rejected.code()).isEqualTo(expectedCode));
    }

    @Test
    void retainsALongOperationThatHasJustFinished() {
        String pendingName = fixture.registerNodes(1, 1).getFirst();
        Operation drain = fixture.submitOperation(OperationType.DRAIN, fixture.getMemberName(0, 0));
        Runnable runShortOperation = () -> fixture.applyCommand(new Command.CompleteOperation(
                0, fixture.submitOperation(OperationType.RETIRE, pendingName).id()));
        for (int index = 0; index < Draft.MAX_FINISHED_OPERATIONS; index++) {
            runShortOperation.run();
        }
        fixture.runUntilIdle();

        runShortOperation.run();

        assertThat(fixture.getState().operations())
                .hasSize(Draft.MAX_FINISHED_OPERATIONS)
                .containsKey(drain.id());
    }

    @Test
    @Tag("version5")
    void repeatedKeyGetsItsOperationAfterTheListHasDroppedIt() {
        String pendingName = fixture.registerNodes(1, 1).getFirst();
        var accepted =
                new OperationRequest(OperationType.RETIRE, List.of(pendingName), List.of(), "alice", "", null, "a");
        var refused = new OperationRequest(
                OperationType.DECLARE_LOSS, List.of(), List.of(Digest.compute(new byte[1])), "alice", "", null, "b");
        long acceptedId =
                ((Outcome.Decided) fixture.submitRequest(accepted)).operation().id();
        fixture.applyCommand(new Command.CompleteOperation(0, acceptedId));
        Operation done = fixture.getState().operations().get(acceptedId);
        Operation refusal = ((Outcome.Decided) fixture.submitRequest(refused)).operation();
        for (int index = 0; index < Draft.MAX_FINISHED_OPERATIONS; index++) {
            fixture.applyCommand(new Command.CompleteOperation(
                    0,
                    fixture.submitOperation(OperationType.RETIRE, pendingName).id()));
            fixture.submitOperation(OperationType.DECLARE_LOSS, "node-1");
        }
        assertThat(fixture.getState().operations()).doesNotContainKeys(acceptedId, refusal.id());

        assertThat(fixture.submitRequest(accepted)).isEqualTo(new Outcome.Decided(done));
        assertThat(((Outcome.Decided) fixture.submitRequest(refused)).operation())
                .returns(refusal.id(), Operation::id)
                .returns(OperationState.REFUSED, Operation::state)
                .returns(refused, Operation::request)
                .returns(
                        Blocker.Code.NOT_LOST,
                        operation -> operation.blockers().getFirst().code());
    }

    @Test
    void operationThatLostANodeToALaterOneIsNotDone() {
        Operation drain = fixture.submitOperation(DRAIN, "node-1", "node-2");

        fixture.runOperation(RESUME, "node-1");

        assertThat(fixture.getNode("node-2").state()).isEqualTo(NodeState.DRAINED);
        assertThat(fixture.describeOperation(drain).state()).isEqualTo(OperationState.CANCELLED);
        assertThat(fixture.describeOperation(drain).blockers())
                .singleElement()
                .returns("SUPERSEDED", OperationBlocker::code)
                .returns(List.of("node-1"), OperationBlocker::nodes);
    }

    @Test
    void resumeOfAMemberWithoutSubstituteWaitsForItsSync() {
        LedgerFixture threeNodes = LedgerFixture.createCluster(3, 3);
        threeNodes.runOperation(MAINTENANCE, "node-1");

        Operation resume = threeNodes.submitOperation(RESUME, "node-1");

        assertThat(threeNodes.describeOperation(resume).partitionsLeft())
                .isEqualTo(threeNodes.getMap().getPartitionCount());
        threeNodes.runUntilIdle();
        assertThat(threeNodes.describeOperation(resume).state()).isEqualTo(OperationState.DONE);
    }

    @Test
    void lastMaintenanceDurationHoldsEvenIfAnActiveOperationHasIt() {
        for (long durationNanos : List.of(3600L, 10L, 3600L)) {
            fixture.submitRequest(new OperationRequest(
                    MAINTENANCE, List.of("node-1"), List.of(), "alice", "", null, null, durationNanos));

            assertThat(fixture.getState()
                            .getNodeRecord(fixture.getNode("node-1").id())
                            .maintenanceDurationNanos())
                    .isEqualTo(durationNanos);
        }
    }

    @Test
    void addWaitsForThePartitionsOfNodesInMaintenance() {
        LedgerFixture threeRacks = LedgerFixture.createCluster(6, 3);
        String name = threeRacks.registerNodes(1, 3).getFirst();
        threeRacks.runOperation(MAINTENANCE, "node-2", "node-5");

        Operation add = threeRacks.submitOperation(ADD, name);
        threeRacks.runUntilIdle();

        assertThat(threeRacks.describeOperation(add).state()).isEqualTo(OperationState.BLOCKED);
        threeRacks.runOperation(RESUME, "node-2", "node-5");
        assertThat(threeRacks.describeOperation(add).state()).isEqualTo(OperationState.DONE);
        assertThat(threeRacks.getLoad(name)).isGreaterThan(80);
    }

    @Test
    void cancelledRetireMakesADrainedNodeActive() {
        fixture.runOperation(DRAIN, "node-1");

        fixture.applyCommand(new Command.CancelOperation(
                0, fixture.submitOperation(RETIRE, "node-1").id(), "bob"));

        assertThat(fixture.getNode("node-1").state()).isEqualTo(NodeState.ACTIVE);
    }

    @Test
    void nodeOfACancelledAddRegainsItsPartitionsAfterAFailure() {
        fixture.partitionBytes = 2L << 30;
        String name = fixture.registerNodes(1, 4).getFirst();
        long operationId = fixture.submitOperation(ADD, name).id();
        int expectedLoad = fixture.applyPlan().size();
        fixture.applyCommand(new Command.CancelOperation(0, operationId, "bob"));

        for (NodeHealth health : List.of(NodeHealth.UP, NodeHealth.DOWN, NodeHealth.FAILED, NodeHealth.UP)) {
            fixture.setHealth(health, name);
            fixture.runUntilIdle();
        }

        assertThat(fixture.getLoad(name)).isEqualTo(expectedLoad);
    }
}
