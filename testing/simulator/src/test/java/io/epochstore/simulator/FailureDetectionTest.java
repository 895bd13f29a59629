package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.PutResult;
import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.state.HistoryEntry;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterShape;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.LedgerMember;
import io.epochstore.simulator.driver.Client;
import io.epochstore.testkit.SimulatedLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is {@code DOWN} when, and only when, the nodes in service cannot use it. Nodes A, B, C... are dealt over 3 racks. */
class FailureDetectionTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final Settings SETTINGS =
            Settings.DEFAULTS.withValue("repair_delay", "60s").withValue("maintenance_timeout", "60s");

    private final Environment environment = new Environment(1, null);
    private Simulation simulation;
    private Cluster cluster;
    private Client client;
    private List<Endpoint> nodes;
    private LedgerMember leader;
    private List<LedgerMember> followers;

    @Test
    void onlyADeadNodeIsDownWithoutUdp() {
        startCluster(6, 0);
        environment.addFilter((_, _, message) -> message instanceof byte[]);
        runSeconds(30);
        assertOnlyDown(List.of());

        environment.network.isolate(nodes.getFirst());
        assertOnlyDown(nodes.subList(0, 1));
    }

    @Test
    void nodeWithoutUdpAndWithoutTheLedgerRefusesWritesAndIsDown() {
        startCluster(6, 0);
        environment.addFilter((_, _, message) -> message instanceof byte[]);
        runSeconds(30);
        environment.network.partition(nodes.subList(1, 2), cluster.log.listEndpoints());
        List<Response> responses = new ArrayList<>();
        environment.addFilter((source, target, message) -> {
            if (source.equals(nodes.get(1))
                    && target.equals(client.getEndpoint())
                    && message instanceof Response response) {
                responses.add(response);
            }
            return false;
        });
        saveBlobs();

        assertOnlyDown(nodes.subList(1, 2));
        assertThat(responses).anyMatch(Response.Failure.class::isInstance).noneMatch(Response.Stored.class::isInstance);
    }

    @Test
    void nodesThatReconnectLateAfterALedgerOutageStayUpWithoutUdp() {
        startCluster(6, 0);
        environment.addFilter((_, _, message) -> message instanceof byte[]);
        runSeconds(30);
        environment.network.partition(nodes, cluster.log.listEndpoints());
        runSeconds(30);
        environment.network.healPartitions();
        environment.network.partition(nodes.subList(3, 6), cluster.log.listEndpoints());
        runSeconds(5);
        environment.network.healPartitions();

        assertOnlyDown(List.of());
    }

    @Test
    void syncCompletesThirdCopiesWithoutUdp() {
        startCluster(3, 0);
        environment.addFilter((_, _, message) -> message instanceof byte[]);
        runSeconds(30);

        environment.addFilter((_, target, message) -> target.equals(nodes.getFirst())
                && (message instanceof BlobRequest || message instanceof SyncRequest.AnnounceLogs));
        List<Digest> digests = saveBlobs();
        runSeconds(15);

        assertThat(digests).allMatch(digest -> cluster.listIntactHolders(digest).size() == 3);
    }

    @Test
    void pendingNodesDoNotOutvoteActiveNodes() {
        startCluster(3, 8);
        environment.network.partition(nodes.subList(0, 3), nodes.subList(3, 11));

        assertOnlyDown(nodes.subList(3, 11));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6, 30})
    void splitWithoutAMajorityMarksNoNodeDown(int nodeCount) {
        startCluster(nodeCount, 0);
        environment.network.blockLinks((source, target) ->
                nodes.containsAll(List.of(source, target)) && getRackIndex(source) != getRackIndex(target));

        assertOnlyDown(List.of());
    }

    @Test
    void nodeWithoutTcpIsDownUntilItHasTcpAgain() {
        startCluster(6, 0);
        Runnable healing = dropTcp((source, _) -> source.equals(nodes.getFirst()));
        assertOnlyDown(nodes.subList(0, 1));

        healing.run();
        runSeconds(10);
        assertThat(cluster.streamNodes()).allMatch(NodeInfo::isLive);
    }

    @Test
    void nodeThatOnlyAnswersRequestsIsDown() {
        startCluster(6, 0);
        environment.addFilter(
                (source, _, message) -> source.equals(nodes.getFirst()) && !(message instanceof Response));

        assertOnlyDown(nodes.subList(0, 1));
    }

    @Test
    void nodeThatOpensNoConnectionIsDownOnceItMissesAnEpoch() {
        startCluster(6, 0);
        Runnable healing = environment.addFilter(
                (source, _, message) -> source.equals(nodes.getFirst()) && message instanceof Request);
        environment.network.isolate(nodes.getLast());

        assertOnlyDown(List.of(nodes.getFirst(), nodes.getLast()));

        healing.run();
        waitForHealth(NodeHealth.UP);
    }

    @Test
    void nodeThatReachesOnlyTheLeaderIsDown() {
        startCluster(6, 0);
        environment.addFilter((_, _, message) -> message instanceof byte[]);
        environment.network.partition(
                nodes.subList(0, 1),
                followers.stream().map(LedgerMember::getEndpoint).toList());

        assertOnlyDown(nodes.subList(0, 1));
    }

    @Test
    void pauseOfPeersKeepsANodeWithoutALeaseDown() {
        startCluster(4, 0);
        environment.addFilter((_, _, message) -> message instanceof byte[]);
        environment.network.partition(
                nodes.subList(0, 1),
                followers.stream().map(LedgerMember::getEndpoint).toList());
        waitForHealth(NodeHealth.DOWN);
        runSeconds(10);

        for (Endpoint peer : nodes.subList(1, 4)) {
            SimulatedLoop loop = cluster.getMachine(peer.name()).getLoop();
            loop.pause();
            runSeconds(3);
            loop.resume();
        }

        assertOnlyDown(nodes.subList(0, 1));
        environment.network.healPartitions();
        waitForHealth(NodeHealth.UP);
    }

    @Test
    void restartKeepsANodeWithoutALeaseDown() {
        startCluster(4, 0);
        environment.network.partition(
                nodes.subList(0, 1),
                followers.stream().map(LedgerMember::getEndpoint).toList());
        cluster.getMachine("A").restart();
        waitForHealth(NodeHealth.DOWN);
        runSeconds(10);

        cluster.getMachine("A").restart();

        assertOnlyDown(nodes.subList(0, 1));
        environment.network.healPartitions();
        waitForHealth(NodeHealth.UP);
    }

    @Test
    void nodeThatOnlyTheLeaderMissesStaysUpWithoutUdp() {
        startCluster(6, 0);
        environment.addFilter((_, _, message) -> message instanceof byte[]);
        runSeconds(30);

        environment.network.partition(List.of(leader.getEndpoint()), nodes.subList(0, 1));

        assertOnlyDown(List.of());
    }

    @Test
    void minorityOfATcpSplitIsDown() {
        startCluster(6, 0);
        dropTcp((source, target) ->
                nodes.subList(0, 2).contains(source) && nodes.subList(2, 6).contains(target));

        assertOnlyDown(nodes.subList(0, 2));
    }

    @Test
    void rackWithoutTcpToTheOtherRacksIsDown() {
        startCluster(30, 0);
        dropTcp((source, target) -> getRackIndex(source) == 0 && getRackIndex(target) > 0);

        assertOnlyDown(nodes.stream().filter(node -> getRackIndex(node) == 0).toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeThatLosesLargeMessagesIsDown(boolean isInbound) {
        startCluster(6, 0);
        environment.addFilter((source, target, message) ->
                nodes.getFirst().equals(isInbound ? target : source) && countBytes(message) > 9000);

        assertOnlyDown(nodes.subList(0, 1));
    }

    @Test
    void leaderWithoutInboundConnectionsMarksNoHealthyNodeDown() {
        startCluster(6, 0);
        List<Endpoint> host = List.of(leader.getEndpoint(), nodes.getFirst());
        environment.addFilter((source, target, message) ->
                host.contains(target) && !host.contains(source) && !(message instanceof Response));

        assertOnlyDown(nodes.subList(0, 1));
    }

    @Test
    void leaderWithoutNodesYieldsToAMemberThatHandlesFailures() {
        startCluster(6, 0);
        environment.network.partition(List.of(leader.getEndpoint()), nodes);
        nodes.subList(0, 2).forEach(environment.network::isolate);

        assertOnlyDown(nodes.subList(0, 2));
    }

    @Test
    void leaderThatMissesOneNodeYieldsLater() {
        startCluster(6, 0);
        environment.network.partition(List.of(leader.getEndpoint()), nodes.subList(0, 1));
        runSeconds(25);
        assertThat(cluster.log.findLeader()).isEqualTo(leader);

        simulation.waitUntil("another leader", Duration.ofMinutes(10), () -> !leader.equals(cluster.log.findLeader()));
        assertOnlyDown(List.of());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pausesOfThreeSecondsMakeNoEpochAndNoElection(boolean hasUdp) {
        startCluster(24, 0);
        environment.addFilter((_, _, message) -> !hasUdp && message instanceof byte[]);
        long epoch = cluster.getMap().epoch();
        long electionCount = environment.getCounters().get("ledger.election");

        for (int index = 0; index < 30; index++) {
            SimulatedLoop loop =
                    cluster.getMachine(nodes.get(index / 10).name()).getLoop();
            loop.pause();
            runSeconds(3);
            loop.resume();
            runSeconds(1);
        }

        assertThat(cluster.getMap().epoch()).isEqualTo(epoch);
        assertThat(environment.getCounters()).containsEntry("ledger.election", electionCount);
    }

    @Test
    void memberThatMissedAReturnMeasuresRepairDelayFromTheLastOutage() {
        startCluster(6, 0);
        LedgerMember follower = followers.getFirst();
        environment.network.isolate(nodes.getFirst());
        waitForHealth(NodeHealth.DOWN);
        runSeconds(1);
        environment.network.isolate(follower.getEndpoint());
        environment.network.reconnect(nodes.getFirst());
        waitForHealth(NodeHealth.UP);
        runSeconds(60);
        environment.network.isolate(nodes.getFirst());
        waitForHealth(NodeHealth.DOWN);
        runSeconds(20);

        environment.network.reconnect(follower.getEndpoint());
        while (!follower.equals(cluster.log.findLeader())) {
            cluster.log.electLeader();
        }

        assertThat(measureDelay("down", "failed")).isBetween(Duration.ofSeconds(60), Duration.ofSeconds(62));
    }

    @Test
    void rollingRestartOfTheMembersKeepsRepairDelay() {
        startCluster(6, 0);
        environment.network.isolate(nodes.getFirst());
        waitForHealth(NodeHealth.DOWN);

        restartMembers();

        assertThat(measureDelay("down", "failed")).isBetween(Duration.ofSeconds(60), Duration.ofSeconds(62));
    }

    @Test
    void restartedMembersKeepANodeWithABlockedPortDown() {
        startCluster(6, 0);
        environment.addFilter((_, target, message) -> target.equals(nodes.getFirst()) && message instanceof Request);
        waitForHealth(NodeHealth.DOWN);

        for (LedgerMember member : cluster.log.listMembers()) {
            member.stop();
            member.start();
            runSeconds(2);
        }

        assertOnlyDown(nodes.subList(0, 1));
    }

    @Test
    void rollingRestartOfTheMembersKeepsMaintenanceTimeout() {
        startCluster(6, 0);
        simulation.operator.submitOperation(leader, OperationType.MAINTENANCE, List.of("A"), _ -> {});

        restartMembers();

        assertThat(measureDelay("maintenance", "maintenance_expired"))
                .isBetween(Duration.ofSeconds(60), Duration.ofSeconds(62));
    }

    private void startCluster(int nodeCount, int pendingCount) {
        simulation = new Simulation(environment, new ClusterShape(nodeCount, pendingCount, 3, 3, 4, SETTINGS));
        cluster = simulation.cluster;
        client = new Client(cluster, simulation.checkers, "client");
        nodes = cluster.listNodeEndpoints();
        leader = cluster.log.findLeader();
        followers = cluster.log.listMembers().stream()
                .filter(member -> !member.equals(leader))
                .toList();
        saveBlobs();
        runSeconds(5);
    }

    /** Drops requests and responses in both directions of the links that {@code isBlocked} selects. */
    private Runnable dropTcp(BiPredicate<Endpoint, Endpoint> isBlocked) {
        return environment.addFilter((source, target, message) ->
                !(message instanceof byte[]) && (isBlocked.test(source, target) || isBlocked.test(target, source)));
    }

    /** Returns -1 for an endpoint that is not a storage node. */
    private int getRackIndex(Endpoint endpoint) {
        return nodes.indexOf(endpoint) % 3;
    }

    private static int countBytes(Object message) {
        return switch (message) {
            case Request request -> Request.CODEC.encode(request).length;
            case Response response -> Response.CODEC.encode(response).length;
            default -> ((byte[]) message).length;
        };
    }

    /** Checks that within a minute each of {@code expectedNodes}, and no other, becomes DOWN once, and that writes succeed. */
    private void assertOnlyDown(List<Endpoint> expectedNodes) {
        runSeconds(60);
        assertThat(streamHistory("down").flatMap(entry -> entry.nodes().stream()))
                .containsExactlyInAnyOrderElementsOf(
                        expectedNodes.stream().map(Endpoint::name).toList());
        assertThat(streamHistory("up")).isEmpty();
        saveBlobs();
    }

    private List<Digest> saveBlobs() {
        List<Digest> digests =
                Stream.generate(() -> environment.createBlob(100)).limit(30).toList();
        List<PutResult> results = new ArrayList<>();
        digests.forEach(digest -> client.putBlob(digest, results::add));
        simulation.waitUntil("the writes have ended", TIMEOUT, client::isIdle);
        assertThat(results).hasSameSizeAs(digests).hasOnlyElementsOfType(PutResult.Saved.class);
        return digests;
    }

    private void restartMembers() {
        for (LedgerMember member : cluster.log.listMembers()) {
            runSeconds(10);
            member.stop();
            runSeconds(1);
            member.start();
        }
    }

    /** Waits for a history entry of {@code endType}, and returns its distance from the last one of {@code startType}. */
    private Duration measureDelay(String startType, String endType) {
        simulation.waitUntil(
                endType, TIMEOUT, () -> streamHistory(endType).findAny().isPresent());
        return Duration.ofMillis(streamHistory(endType).toList().getLast().timeMillis()
                - streamHistory(startType).toList().getLast().timeMillis());
    }

    private Stream<HistoryEntry> streamHistory(String type) {
        return cluster.log.getState().recentHistory().stream()
                .filter(entry -> entry.type().equals(type));
    }

    private void waitForHealth(NodeHealth health) {
        simulation.waitUntil(
                "A is " + health, TIMEOUT, () -> cluster.getMap().findNode("A").health() == health);
    }

    private void runSeconds(int seconds) {
        environment.scheduler.runFor(Duration.ofSeconds(seconds));
    }
}
