package io.epochstore.ledger.coordinator;

import static io.epochstore.core.map.OperationType.DECLARE_LOSS;
import static io.epochstore.core.map.OperationType.DRAIN;
import static io.epochstore.core.map.OperationType.MAINTENANCE;
import static io.epochstore.core.map.OperationType.RESUME;
import static io.epochstore.core.map.OperationType.RETIRE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.OperationStatus;
import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.coordinator.CoordinatorFixture.FakeNode;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.HolderFilter;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.OperationRequest;
import io.epochstore.ledger.state.Outcome;
import io.epochstore.ledger.state.SafetyCheck;
import io.epochstore.ledger.state.StateMachine;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that lacks blobs is no copy of them: in admission, completion, "safe to stop", batches and status. */
class LiveCopyTest {
    private CoordinatorFixture fixture;

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void nodeThatMissedASettledSetPermitsNoStopOrRetire(int clusterVersion) {
        fixture = new CoordinatorFixture(6, 6, clusterVersion);
        List<String> names = listMemberNames();
        String drained = names.get(0);
        drainWhileMemberIsAbsent(names);
        String substitute = listMemberNames().get(2);
        fixture.nodes.get(names.get(2)).setRunning(true);
        fixture.runUntil(() -> listMemberNames().contains(names.get(2)), 5);

        fixture.nodes.values().forEach(node -> node.canSync = false);
        fixture.killNodes(names.get(1), substitute);

        assertThat(SafetyCheck.permitsStop(
                        fixture.getState().map(),
                        0,
                        fixture.describeNode(drained).id(),
                        HolderFilter.ALL))
                .isFalse();
        assertThat(listBlockedPartitions(RETIRE, drained)).contains(0);
    }

    /** Drains the first of {@code names}, so that its set settles and the next set of the third does not. */
    private void drainWhileMemberIsAbsent(List<String> names) {
        fixture.nodes.get(names.get(2)).canSync = false;
        submitOperation(DRAIN, names.get(0));
        fixture.runSeconds(3);
        fixture.nodes.get(names.get(1)).canSync = false;
        fixture.killNodes(names.get(2));
        assertThat(fixture.getState().map().listNames(getAssignment().formerHolderIds()))
                .contains(names.get(0));
        assertThat(getAssignment()
                        .isFullHolder(fixture.describeNode(names.get(2)).id()))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void resumedNodeIsNoCopyUntilItHasCaughtUp(int clusterVersion) {
        fixture = new CoordinatorFixture(4, 4, clusterVersion);
        FakeNode resumed = fixture.nodes.get("node-1");
        fixture.runOperation(MAINTENANCE, "node-1");
        resumed.canSync = false;
        submitOperation(RESUME, "node-1");
        fixture.runSeconds(10);

        SoftAssertions.assertSoftly(softly -> {
            softly.assertThat(fixture.describeCluster().minLiveCopies()).isEqualTo(2);
            softly.assertThat(selectBatch("node-2")).isEmpty();
            softly.assertThat(submitOperation(MAINTENANCE, "node-2").state()).isEqualTo(OperationState.REFUSED);
        });

        resumed.canSync = true;
        fixture.runSeconds(3);
        assertThat(selectBatch("node-2")).containsExactly("node-2");
        fixture.runOperation(MAINTENANCE, "node-2");
    }

    @Test
    void fullHomesAreNoCopiesOfTheWritesOfTheirSubstitutes() {
        fixture = new CoordinatorFixture(5, 5);
        List<String> fullNames = listMemberNames().subList(0, 2);
        fixture.nodes.values().forEach(node -> node.canSync = false);
        fullNames.forEach(name -> fixture.nodes.get(name).freeBytes = 0);
        fixture.runUntil(() -> listMemberNames().stream().noneMatch(fullNames::contains), 20);

        assertThat(listBlockedPartitions(MAINTENANCE, listMemberNames().toArray(String[]::new)))
                .contains(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void confirmationOfAFullHomeEndsWithItsFullness(int clusterVersion) {
        FakeNode home = prepareFullHome(clusterVersion);
        // Its pulls would fail, so only the first answer, which is for the substitute, confirms anything.
        fixture.loop.schedule(TimeUnit.MILLISECONDS.toNanos(500), () -> {
            home.freeBytes = LedgerFixture.CAPACITY_BYTES;
            home.canFetchMissedWrites = false;
        });

        submitOperation(MAINTENANCE, listMemberNames().get(1));

        Map<Integer, List<Integer>> confirmations =
                getLastRequest().evidence().sync().partitionsByNodeId();
        assertThat(confirmations.get(home.registration.nodeId())).isEmpty();
        assertThat(confirmations.values()).anyMatch(partitions -> partitions.contains(0));
    }

    private Command.SubmitOperation getLastRequest() {
        return (Command.SubmitOperation) fixture.appendedCommands.stream()
                .filter(Command.SubmitOperation.class::isInstance)
                .toList()
                .getLast();
    }

    @Test
    void confirmationOfAFullHomeIsCheckedAgainWhenTheRequestIsApplied() {
        FakeNode home = prepareFullHome(LedgerFixture.CLUSTER_VERSION);
        LedgerState state = fixture.getState();
        submitOperation(MAINTENANCE, listMemberNames().get(1));
        Command request = getLastRequest();
        NodeInfo node = state.map().findNode(home.profile.endpoint().name());
        Command clearFullness =
                new Command.ChangeFullness(0, false, new TreeMap<>(Map.of(node.id(), node.incarnation())));

        Outcome outcome = StateMachine.applyCommand(
                        StateMachine.applyCommand(state, clearFullness).state(), request)
                .outcome();

        assertThat(((Outcome.Decided) outcome).operation().state()).isEqualTo(OperationState.REFUSED);
    }

    /** Returns a full node whose slot in partition 0 a substitute has taken. No node reports a sync. */
    private FakeNode prepareFullHome(int clusterVersion) {
        fixture = new CoordinatorFixture(4, 4, clusterVersion);
        String name = listMemberNames().getFirst();
        fixture.nodes.values().forEach(node -> node.canSync = false);
        fixture.nodes.get(name).freeBytes = 0;
        fixture.runUntil(() -> !listMemberNames().contains(name), 20);
        fixture.runSeconds(5);
        return fixture.nodes.get(name);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void maintenanceNeedsPeersThatSyncAfterTheRequest(int clusterVersion) {
        fixture = new CoordinatorFixture(3, 3, clusterVersion);
        fixture.nodes.get("node-3").canFetchMissedWrites = false;

        assertThat(submitOperation(MAINTENANCE, "node-1").blockers())
                .singleElement()
                .satisfies(blocker -> assertThat(blocker.nodes()).containsExactly("node-1", "node-3"));

        fixture.nodes.get("node-3").canFetchMissedWrites = true;
        fixture.runOperation(MAINTENANCE, "node-1");
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void damagedAndLaggingPeersDoNotPermitTheRetireOfASilentNode(int clusterVersion) {
        fixture = new CoordinatorFixture(6, 6, clusterVersion);
        List<String> names = listMemberNames();
        fixture.nodes.get(names.get(1)).damagedPartitions = List.of(0);
        fixture.nodes.get(names.get(2)).laggingPartitions = List.of(0);
        fixture.nodes.get(names.get(2)).canFetchMissedWrites = false;
        fixture.killNodes(names.get(0));

        assertThat(fixture.getCheck("NODE_DOWN").request()).isNull();
        assertThat(listBlockedPartitions(RETIRE, names.get(0))).contains(0);
    }

    /** The restarted member cannot end its lag without a cover. Other members can, if they fetch what they have missed. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void lagIsNoBlockerBesideAMissingCoverUnlessItOutlastsTheProbe(boolean canOthersFetch) {
        fixture = new CoordinatorFixture(6, 6);
        List<String> names = listMemberNames();
        fixture.nodes.values().forEach(node -> node.canSync = false);
        fixture.killNodes(names.get(0));
        fixture.restartNode(names.get(1));
        fixture.runSeconds(3);
        fixture.commitUncoveredReports(names.get(1));
        List<Integer> partitions = IntStream.range(0, fixture.getState().map().getPartitionCount())
                .boxed()
                .toList();
        fixture.nodes.forEach((name, node) -> {
            node.laggingPartitions = partitions;
            node.canFetchMissedWrites = canOthersFetch && !name.equals(names.get(1));
        });
        fixture.runSeconds(1);

        assertThat(submitOperation(RETIRE, names.get(0)).blockers().stream()
                        .map(blocker -> blocker.code())
                        .distinct())
                .containsExactlyElementsOf(
                        canOthersFetch ? List.of("NO_COVER") : List.of("TOO_FEW_COPIES", "NO_COVER"));
    }

    @Test
    void retireOfAStoppedFormerHolderNeedsHeartbeatsAfterItsAcceptance() {
        fixture = new CoordinatorFixture(6, 6);
        String drained = listMemberNames().getFirst();
        fixture.runOperation(DRAIN, drained);
        fixture.killNodes(drained);
        // These nodes answer the probe, and their last heartbeats are still recent at the acceptance.
        fixture.nodes.values().forEach(node -> node.reachesLedger = false);

        OperationStatus retire = submitOperation(RETIRE, drained);
        fixture.runSeconds(1);
        assertThat(fixture.describeOperation(retire.id()).isFinished()).isFalse();

        fixture.nodes.values().forEach(node -> node.reachesLedger = node.isReachable);
        fixture.runUntil(() -> fixture.describeOperation(retire.id()).state() == OperationState.DONE, 10);
    }

    @Test
    void setThatAbsorbsAnEarlierOneDuringTheProbeNeedsProof() {
        fixture = new CoordinatorFixture(3, 3);
        fixture.nodes.values().forEach(node -> node.canSync = false);
        fixture.nodes.get("node-3").canFetchMissedWrites = false;
        fixture.nodes.get("node-3").syncDelayNanos = TimeUnit.SECONDS.toNanos(4);
        long requestEpoch = fixture.getState().getEpoch();
        for (int seconds : List.of(1, 2)) {
            fixture.loop.schedule(TimeUnit.SECONDS.toNanos(seconds), () -> fixture.restartNode("node-1"));
        }

        assertThat(submitOperation(MAINTENANCE, "node-1").state()).isEqualTo(OperationState.REFUSED);
        assertThat(getAssignment().previous()).allMatch(set -> set.startEpoch() > requestEpoch);
    }

    @Test
    void setThatAbsorbsAnEarlierOneAfterTheProbeNeedsProof() {
        fixture = new CoordinatorFixture(3, 3);
        fixture.nodes.values().forEach(node -> node.canSync = false);
        fixture.nodes.get("node-3").canFetchMissedWrites = false;
        assertThat(submitOperation(MAINTENANCE, "node-1").state()).isEqualTo(OperationState.REFUSED);
        Command request = fixture.appendedCommands.reversed().stream()
                .filter(Command.SubmitOperation.class::isInstance)
                .findFirst()
                .orElseThrow();

        // The same command, if two registrations precede it in the log.
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            fixture.restartNode("node-1");
            fixture.runSeconds(1);
        }

        assertThat(StateMachine.applyCommand(fixture.getState(), request).outcome())
                .isInstanceOfSatisfying(
                        Outcome.Decided.class,
                        decided -> assertThat(decided.operation().state()).isEqualTo(OperationState.REFUSED));
    }

    @Test
    void maintenanceOfADeclaredFormerHolderProbesThePartitionsThatItHasLeft() {
        fixture = new CoordinatorFixture(60, 6);
        fixture.nodes.values().forEach(node -> node.canRelease = false);
        List<String> names = listMemberNames();
        fixture.runOperation(MAINTENANCE, names.getFirst());
        String substitute = listMemberNames().getFirst();
        fixture.runOperation(RESUME, names.getFirst());
        fixture.killNodes(substitute);
        submitOperation(DECLARE_LOSS, substitute);
        fixture.runSeconds(20);
        assertThat(fixture.getState().map().findNode(substitute).isLossDeclared())
                .isTrue();
        assertThat(listBlockedPartitions(MAINTENANCE, substitute)).isEmpty();

        names.subList(0, 2).forEach(name -> fixture.nodes.get(name).setRunning(false));

        assertThat(listBlockedPartitions(MAINTENANCE, substitute)).contains(0);
    }

    @Test
    void laggingPeerCountsOnceItHasSyncedForTheRequestUnlessItHasDamage() {
        fixture = new CoordinatorFixture(6, 6);
        List<String> names = listMemberNames();
        FakeNode peer = fixture.nodes.get(names.get(1));
        peer.laggingPartitions = List.of(0);
        fixture.runSeconds(1);
        assertThat(listBlockedPartitions(MAINTENANCE, names.get(0))).isEmpty();

        peer.damagedPartitions = List.of(0);
        fixture.runSeconds(1);
        assertThat(listBlockedPartitions(MAINTENANCE, names.get(0))).containsExactly(0);
    }

    /** The members' sync for a request reads no former holder, so the ledger would refuse the retire. */
    @Test
    void retireIsNotAdvisedIfOnlyAFormerHolderCompletesTheCover() {
        fixture = new CoordinatorFixture(6, 6);
        fixture.runOperation(DRAIN, listMemberNames().getFirst());
        List<String> names = listMemberNames();
        fixture.nodes.values().forEach(node -> node.canSync = false);
        fixture.restartNode(names.get(1));
        fixture.runSeconds(4);
        fixture.killNodes(names.get(0));
        fixture.commitUncoveredReports(names.get(1));

        submitOperation(OperationType.DECLARE_LOSS, names.get(0));
        fixture.runSeconds(5);

        assertThat(fixture.getCheck("NODE_FAILED").request()).isNull();
    }

    @Test
    void drainIsNotDoneOnTheReportsOfMembersThatHaveStopped() {
        fixture = new CoordinatorFixture(4, 4);
        fixture.nodes.get("node-4").canSync = false;
        submitOperation(DRAIN, "node-1");
        fixture.runSeconds(3);
        List<FakeNode> peers = List.of(fixture.nodes.get("node-2"), fixture.nodes.get("node-3"));
        peers.forEach(peer -> peer.reachesLedger = false);
        fixture.runSeconds(4);
        fixture.nodes.get("node-4").canSync = true;
        fixture.runSeconds(3);
        assertThat(fixture.describeNode("node-1").state()).isEqualTo(NodeState.DRAINING);

        peers.forEach(peer -> peer.reachesLedger = true);
        fixture.runSeconds(3);
        assertThat(fixture.describeNode("node-1").state()).isEqualTo(NodeState.DRAINED);
    }

    @ParameterizedTest
    @CsvSource({"1, 0, 0, true", "2, 0, 0, false", "1, 1, 0, false", "0, 1, 0, false", "0, 0, 1, false"})
    void drainedNodeIsSafeToStopWithOneLaggingMemberButNoDamagedOrSilentOne(
            int laggingCount, int damagedCount, int silentCount, boolean expectsSafeToStop) {
        fixture = new CoordinatorFixture(4, 4);
        fixture.runOperation(DRAIN, "node-1");
        List<Integer> partitions = IntStream.range(0, fixture.getState().map().getPartitionCount())
                .boxed()
                .toList();
        List<FakeNode> peers =
                List.of(fixture.nodes.get("node-2"), fixture.nodes.get("node-3"), fixture.nodes.get("node-4"));

        peers.subList(0, laggingCount).forEach(peer -> peer.laggingPartitions = partitions);
        peers.subList(0, damagedCount).forEach(peer -> peer.damagedPartitions = partitions);
        peers.subList(0, silentCount).forEach(peer -> peer.reachesLedger = false);
        fixture.runSeconds(4);

        assertThat(fixture.describeNode("node-1").safeToStop()).isEqualTo(expectsSafeToStop);
    }

    @Test
    void removalCompletesWhenLagEndsWithoutANewEpoch() {
        fixture = new CoordinatorFixture(3, 3);
        FakeNode peer = fixture.nodes.get("node-2");
        submitOperation(MAINTENANCE, "node-1");
        peer.laggingPartitions = List.of(0);
        fixture.runSeconds(5);
        assertThat(fixture.describeNode("node-1").state()).isEqualTo(NodeState.ENTERING_MAINTENANCE);

        peer.laggingPartitions = List.of();
        fixture.runSeconds(2);
        assertThat(fixture.describeNode("node-1").state()).isEqualTo(NodeState.MAINTENANCE);
    }

    @Test
    void maintenanceOfAFormerHolderProbesThePartitionsThatItHasLeft() {
        fixture = new CoordinatorFixture(60, 6);
        fixture.nodes.values().forEach(node -> node.canRelease = false);
        String home = listMemberNames().getFirst();
        fixture.runOperation(MAINTENANCE, home);
        List<String> substitutes = fixture.getState()
                .map()
                .listNames(fixture.getState().map().assignments().stream()
                        .flatMap(assignment -> assignment.deferredNodeIds().stream())
                        .toList());
        fixture.runOperation(RESUME, home);

        assertThat(substitutes)
                .isNotEmpty()
                .allSatisfy(name ->
                        assertThat(listBlockedPartitions(MAINTENANCE, name)).isEmpty());
    }

    @Test
    void nodeInMaintenanceIsPartOfTheCoverForADrain() {
        fixture = new CoordinatorFixture(6, 6);
        List<String> names = listMemberNames();
        submitOperation(MAINTENANCE, names.get(0));
        fixture.nodes.values().forEach(node -> node.canSync = false);
        fixture.restartNode(names.get(2));
        fixture.runSeconds(4);
        fixture.commitUncoveredReports(names.get(2));

        assertThat(CoordinatorFixture.getValue(fixture.submitOperation(DRAIN, true, names.get(2)))
                        .blockers())
                .noneMatch(blocker -> blocker.code().equals("NO_COVER"));
    }

    @Test
    void memberThatIsNotFullButLacksSpaceForABlobBlocksAnOperation() {
        fixture = new CoordinatorFixture(6, 6);
        String drainedName = listMemberNames().getFirst();
        fixture.nodes.values().forEach(node -> node.canSync = false);
        long operationId = submitOperation(DRAIN, drainedName).id();
        fixture.runUntil(() -> !listMemberNames().contains(drainedName), 10);
        String receiverName = listMemberNames().getFirst();
        assertThat(fixture.describeOperation(operationId).blockers()).isEmpty();

        fixture.nodes.get(receiverName).spacelessPartitions = List.of(0);
        fixture.runSeconds(3);

        assertThat(fixture.describeNode(receiverName).full()).isFalse();
        assertThat(fixture.describeOperation(operationId).blockers())
                .singleElement()
                .satisfies(blocker -> {
                    assertThat(blocker.code()).isEqualTo("NO_SPACE");
                    assertThat(blocker.nodes()).containsExactly(receiverName);
                    assertThat(blocker.partitions()).containsExactly(0);
                });

        fixture.nodes.get(receiverName).spacelessPartitions = List.of();
        fixture.runSeconds(3);
        assertThat(fixture.describeOperation(operationId).blockers()).isEmpty();
    }

    @Test
    void spaceThatARunningDrainWillFillIsNotFree() {
        fixture = new CoordinatorFixture(5, 5);
        for (FakeNode node : fixture.nodes.values()) {
            node.usedBytes = 77_000;
            node.freeBytes = 45_000;
            node.canSync = false;
        }
        fixture.runSeconds(3);
        assertThat(submitOperation(DRAIN, "node-1").state()).isNotEqualTo(OperationState.REFUSED);
        fixture.runSeconds(3);

        assertThat(submitOperation(DRAIN, "node-2")).satisfies(operation -> {
            assertThat(operation.state()).isEqualTo(OperationState.REFUSED);
            assertThat(operation.blockers()).anyMatch(blocker -> blocker.code().equals("NO_SPACE"));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void digestIsNotLostWhileAnUndeclaredHolderIsAbsent(int clusterVersion) {
        fixture = new CoordinatorFixture(3, 3, clusterVersion);
        List<Digest> digests = List.of(new Digest(0, 0, 0, 1));
        fixture.nodes.get("node-2").unavailableDigests = digests;
        fixture.killNodes("node-1");

        assertThat(fixture.getCheck("BLOBS_UNAVAILABLE").request().nodes()).containsExactly("node-1");
        assertThat(declareLoss(digests).state()).isEqualTo(OperationState.REFUSED);

        submitOperation(OperationType.DECLARE_LOSS, "node-1");
        fixture.runSeconds(5);
        assertThat(fixture.getCheck("BLOBS_UNAVAILABLE").request().digests()).isEqualTo(digests);
        assertThat(declareLoss(digests).state()).isNotEqualTo(OperationState.REFUSED);
    }

    private OperationStatus declareLoss(List<Digest> digests) {
        var request = new OperationRequest(OperationType.DECLARE_LOSS, List.of(), digests, "alice", "", null, null);
        return CoordinatorFixture.getValue(fixture.<AdminResult<OperationStatus>>awaitResult(
                callback -> fixture.coordinator.getAdmin().submitOperation(request, false, callback)));
    }

    private OperationStatus submitOperation(OperationType type, String... names) {
        return CoordinatorFixture.getValue(fixture.submitOperation(type, false, names));
    }

    private List<Integer> listBlockedPartitions(OperationType type, String... names) {
        OperationStatus dryRun = CoordinatorFixture.getValue(fixture.submitOperation(type, true, names));
        return dryRun.state() == OperationState.REFUSED
                ? dryRun.blockers().stream()
                        .flatMap(blocker -> blocker.partitions().stream())
                        .toList()
                : List.of();
    }

    private List<String> selectBatch(String... names) {
        return fixture.awaitResult(
                callback -> fixture.coordinator.getAdmin().selectMaintenanceBatch(List.of(names), 2, callback));
    }

    private Assignment getAssignment() {
        return fixture.getState().map().getAssignment(0);
    }

    private List<String> listMemberNames() {
        return fixture.getState().map().listNames(getAssignment().current().listNodeIds());
    }
}
