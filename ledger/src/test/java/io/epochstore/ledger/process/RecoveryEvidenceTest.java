package io.epochstore.ledger.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.admin.api.NodeStatus;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CoverRule;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.HighWaterMark;
import io.epochstore.core.message.LedgerMembership;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.log.LogStatus;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.storage.StateFile;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.status.MemberFacts;
import io.epochstore.ledger.status.StatusReport;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.security.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recoveries from a backup, against storage nodes whose answers the test sets. */
class RecoveryEvidenceTest {
    private static final List<Integer> HELD_PARTITIONS = List.of(0);

    private final NettyEventLoop loop = new NettyEventLoop("recovery", Throwable::printStackTrace);
    private final Map<String, FakeNode> nodesByHost = new ConcurrentHashMap<>();
    private final LedgerFixture cluster = LedgerFixture.createCluster(6, 6);

    @TempDir
    Path directory;

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void coversNoPartitionWithoutTheSilentNodeIfAnotherHasRestarted(boolean isNamedAbsent) throws IOException {
        startNodes();
        getNode("node-1").isRegistered = false;
        getNode("node-1").storeId = UUID.randomUUID();
        stopNode("node-4");

        ClusterMap map = recoverLedger(cluster.getState(), List.of(), isNamedAbsent ? Set.of("node-4") : Set.of())
                .map();

        int silentId = cluster.getNode("node-4").id();
        assertThat(map.assignments())
                .noneMatch(assignment -> CoverRule.coversAllSets(map, assignment, id -> id != silentId))
                .allMatch(assignment -> CoverRule.coversAllSets(map, assignment, _ -> true));
    }

    /** The loss of a pending node cannot be declared, so its partitions would never have a cover. */
    @Test
    void givesASilentPendingNodeAStateThatPermitsItsDeclaredLoss() throws IOException {
        cluster.registerNodes(1, 6);
        startNodes();
        getNode("node-1").isRegistered = false;
        stopNode("node-7");

        ClusterMap map = recoverLedger(cluster.getState()).map();

        NodeInfo spare = map.findNode("node-7");
        assertThat(spare.state()).isEqualTo(NodeState.DRAINED);
        assertThat(map.assignments())
                .noneMatch(assignment -> CoverRule.coversAllSets(map, assignment, id -> id != spare.id()));
    }

    @Test
    void keepsThePlacementIfTheMapShowsTheAbsentNodesAsDown() throws IOException {
        cluster.setHealth(NodeHealth.DOWN, "node-1", "node-2");
        startNodes();
        List.of("node-1", "node-2", "node-3").forEach(this::stopNode);

        assertThat(recoverLedger(cluster.getState(), List.of(), Set.of("node-1", "node-2"))
                        .map()
                        .assignments())
                .isEqualTo(cluster.getMap().assignments());
    }

    /** With 3 nodes in service, the lost ledger would serve again with the missed node and one on an old disk. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void missesNoUnnamedNodeOfThree(boolean isSilent) throws IOException {
        List.of("node-4", "node-5", "node-6").forEach(name -> cluster.runOperation(OperationType.DRAIN, name));
        startNodes();
        getNode("node-1").hasFailedDisk = true;
        if (isSilent) {
            stopNode("node-1");
        }

        assertThatThrownBy(() -> recoverLedger(cluster.getState()))
                .hasMessageContaining("node-1")
                .hasMessageContaining(isSilent ? "--absent-node" : "stop that node");

        stopNode("node-1");
        recoverLedger(cluster.getState(), List.of(), Set.of("node-1"));
        assertThat(nodesByHost.values()).allMatch(node -> node.mark.getRecoveredEpoch() > 0);
    }

    @Test
    void refusesIfNoNodeAnswers() {
        startNodes();
        assertThatThrownBy(() -> recoverLedger(new LedgerFixture(8, 1).getState()))
                .hasMessageContaining("--node HOST:PORT");

        nodesByHost.clear();
        Set<String> allNames =
                cluster.getMap().nodes().stream().map(NodeInfo::name).collect(Collectors.toSet());
        assertThatThrownBy(() -> recoverLedger(cluster.getState(), List.of(), allNames))
                .hasMessageContaining("no storage node that knows the placement");
    }

    @Test
    void refusesIfNoMapListsAHolder() {
        startNodes();
        nodesByHost.put("unlisted", new FakeNode(UUID.randomUUID(), cluster.getMap()));

        assertThatThrownBy(() -> recoverLedger(cluster.getState(), List.of(Endpoint.parse("unlisted:7000")), Set.of()))
                .hasMessageContaining("[unlisted:7000] hold blobs");
    }

    @Test
    void refusesWhileANodeReachesALedger() {
        startNodes();
        getNode("node-1").hasEpochLease = true;

        assertThatThrownBy(() -> recoverLedger(cluster.getState())).hasMessageContaining("still reach the majority");
        assertThat(getNode("node-1").mark).isEqualTo(HighWaterMark.NONE);
    }

    @Test
    void refusesIfAnotherRecoveryMarksANodeAfterTheSurvey() {
        startNodes();
        getNode("node-1").concurrentMark = new HighWaterMark(100_000, 100_000, 100_000L << 16);

        assertThatThrownBy(() -> recoverLedger(cluster.getState())).hasMessageContaining("another recovery");
    }

    @Test
    void toleratesOneNodeThatCannotStoreTheMark() throws IOException {
        startNodes();
        getNode("node-1").hasFailedDisk = true;

        assertThat(recoverLedger(cluster.getState()).map().assignments())
                .isEqualTo(cluster.getMap().assignments());
        assertThat(nodesByHost.values()).allMatch(node -> node.hasFailedDisk || node.mark.getRecoveredEpoch() > 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesIfASecondNodeWouldLackTheMark(boolean isSilent) {
        startNodes();
        getNode("node-1").hasFailedDisk = true;
        getNode("node-2").hasFailedDisk = true;
        if (isSilent) {
            stopNode("node-2");
        }

        assertThatThrownBy(() -> recoverLedger(cluster.getState())).hasMessageContaining("stop that node");
    }

    @Test
    void identifiesMovedNodesByTheirStoreIds() throws IOException {
        startNodes();
        nodesByHost.put("moved-1", stopNode("node-1"));
        nodesByHost.put("moved-2", stopNode("node-2"));
        List<Endpoint> addresses = List.of(Endpoint.parse("moved-1:7000"), Endpoint.parse("moved-2:7000"));

        assertThat(recoverLedger(cluster.getState(), addresses, Set.of()).map().assignments())
                .isEqualTo(cluster.getMap().assignments());
    }

    @Test
    void reusesNoEpochOfARecoveryWhoseMapTheNodesForgot() throws IOException {
        startNodes();
        long firstEpoch = recoverLedger(cluster.getState()).getEpoch();

        assertThat(recoverLedger(cluster.getState()).getEpoch())
                .isGreaterThanOrEqualTo(firstEpoch + RecoveredState.EPOCH_MARGIN);
    }

    @Test
    void reusesNoOperationIdOfAnEarlierRecovery() throws IOException {
        startNodes();
        LedgerState first = recoverLedger(cluster.getState());
        nodesByHost.values().forEach(node -> node.map = first.map());

        assertThat(recoverLedger(cluster.getState()).lastOperationId())
                .isGreaterThanOrEqualTo(first.lastOperationId() + RecoveredState.EPOCH_MARGIN);
    }

    @Test
    void knowsTheRetirementsAndVersionsAfterTheBackup() throws IOException {
        LedgerState backup = cluster.getState();
        UUID retiredStoreId = cluster.getNode("node-1").storeId();
        cluster.runOperation(OperationType.RETIRE, "node-1");
        cluster.registerNodes(2, 6);
        startNodes();
        stopNode("node-8");

        LedgerState state = recoverLedger(backup);

        assertThat(state.retiredStoreIds()).containsExactly(retiredStoreId);
        assertThat(state.getNodeRecord(cluster.getNode("node-7").id()).version())
                .isEqualTo(ProcessVersion.CURRENT);
        assertThat(state.getNodeRecord(cluster.getNode("node-8").id()).version().release())
                .isEqualTo("unknown");
    }

    @Test
    void keepsAnExpiredMaintenanceOnlyIfItHasNotEnded() throws IOException {
        cluster.runOperation(OperationType.MAINTENANCE, "node-4");
        NodeInfo node = cluster.getNode("node-4");
        cluster.applyCommand(
                new Command.ExpireMaintenance(0, new TreeMap<>(Map.of(node.id(), node.stopRequestEpoch()))));
        LedgerState backup = cluster.getState();
        cluster.runUntilIdle();
        startNodes();
        assertThat(recoverLedger(backup).getNodeRecord(node.id()).isMaintenanceExpired())
                .isTrue();

        cluster.runOperation(OperationType.RESUME, "node-4");
        startNodes();
        assertThat(recoverLedger(backup).getNodeRecord(node.id()).isMaintenanceExpired())
                .isFalse();
    }

    @Test
    void reportsNoRetireThatTheBackupLacks() throws IOException {
        LedgerState backup = cluster.getState();
        cluster.deadNames.add("node-4");
        cluster.setHealth(NodeHealth.DOWN, "node-4");
        cluster.submitOperation(OperationType.RETIRE, "node-4");
        startNodes();
        stopNode("node-4");

        var status =
                new LogStatus("ledger-1", "ledger-1", true, true, 0, new LedgerMembership(1, List.of(), List.of()));
        StatusReport report = new StatusReport(recoverLedger(backup), cluster.observeCluster(), Map.of(), true);

        assertThat(report.listNodes()).noneMatch(NodeStatus::retiring);
        assertThat(report.describeCluster(new MemberFacts(status, 0, 0)).checks())
                .anyMatch(check -> check.advice().contains("node retire node-4"))
                .noneMatch(check -> check.advice().contains("wait for their retire"));
    }

    /** A node with {@code isRetiring} deletes the partitions that it has been drained of. */
    @Test
    void keepsANodeRetiringOnlyWithItsOperation() throws IOException {
        LedgerState backup = cluster.getState();
        cluster.submitOperation(OperationType.RETIRE, "node-4");
        startNodes();

        assertThat(recoverLedger(backup).map().findNode("node-4").isRetiring()).isFalse();
        assertThat(recoverLedger(cluster.getState()).map().findNode("node-4").isRetiring())
                .isTrue();
    }

    private void startNodes() {
        cluster.getMap().nodes().stream()
                .filter(node -> node.state() != NodeState.RETIRED)
                .forEach(node ->
                        nodesByHost.put(node.endpoint().host(), new FakeNode(node.storeId(), cluster.getMap())));
    }

    private FakeNode getNode(String name) {
        return nodesByHost.get(cluster.getNode(name).endpoint().host());
    }

    private FakeNode stopNode(String name) {
        return nodesByHost.remove(cluster.getNode(name).endpoint().host());
    }

    private LedgerState recoverLedger(LedgerState backup) throws IOException {
        return recoverLedger(backup, List.of(), Set.of());
    }

    private LedgerState recoverLedger(LedgerState backup, List<Endpoint> extraNodes, Set<String> absentNodeNames)
            throws IOException {
        Path source = Files.write(directory.resolve("backup"), StateFile.encodeState(backup));
        Path target = Files.createTempDirectory(directory, "member");
        MemberAddress address = new MemberAddress("ledger-1", "ledger-host", 1, 2, 3);
        LedgerConfig config = new LedgerConfig(
                LedgerFixture.CLUSTER_ID,
                address,
                "127.0.0.1",
                target,
                List.of(address),
                null,
                Map.of(Role.ADMIN, TestLedger.TOKEN),
                false);
        MemberClient client = new MemberClient(loop, (endpoint, _, request, _, handler) -> {
            FakeNode node = nodesByHost.get(endpoint.host());
            handler.accept(
                    node == null ? new Response.Failure(ErrorCode.TIMEOUT, "stopped") : node.answerRequest(request));
        });
        new LedgerRecovery(config, client).recoverDirectory(source, extraNodes, absentNodeNames);
        return StateFile.readState(TestLedger.listSnapshots(target).getFirst());
    }

    private static final class FakeNode {
        volatile UUID storeId;
        volatile ClusterMap map;
        volatile boolean isRegistered = true;
        volatile boolean hasEpochLease;
        volatile boolean hasFailedDisk;
        volatile HighWaterMark mark = HighWaterMark.NONE;

        /** Arrives after the first read of the mark. */
        volatile HighWaterMark concurrentMark = HighWaterMark.NONE;

        FakeNode(UUID storeId, ClusterMap map) {
            this.storeId = storeId;
            this.map = map;
        }

        Response answerRequest(Request request) {
            if (request instanceof Request.RaiseMark raise) {
                HighWaterMark raisedMark = mark.merge(raise.mark());
                if (hasFailedDisk && !raisedMark.equals(mark)) {
                    return new Response.Failure(ErrorCode.UNAVAILABLE, "result=DISK_ERROR");
                }
                mark = raisedMark.merge(concurrentMark);
                return new Response.Mark(storeId, raisedMark, map.epoch());
            }
            return request instanceof Request.GetInventory
                    ? new Response.Inventory(
                            isRegistered ? map.epoch() : 0,
                            storeId,
                            HELD_PARTITIONS,
                            ProcessVersion.CURRENT,
                            hasEpochLease)
                    : new Response.MapUpdate(map.epoch(), ClusterMap.CODEC.encode(map), List.of());
        }
    }
}
