package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.Failed;
import io.epochstore.client.PutResult;
import io.epochstore.core.Digest;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterShape;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.driver.Client;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Links that fail while the machines at both ends reach everything else. Each case ends with convergence and the audit. */
class PartialPartitionTest {
    private static final int ROUND_COUNT = 300;
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(20);

    private final Environment environment = new Environment(1, null);
    private final Simulation simulation =
            new Simulation(environment, new ClusterShape(6, 0, 3, 3, 4, Settings.DEFAULTS));
    private final Cluster cluster = simulation.cluster;
    private final Client client = new Client(cluster, simulation.checkers, "client");
    private final List<Endpoint> clients = List.of(client.getEndpoint());
    private final List<Endpoint> nodes = cluster.listNodeEndpoints();
    private final List<Endpoint> cutNodes = nodes.subList(0, 2);
    private final List<Endpoint> members = cluster.log.listEndpoints();
    private final List<Object> results = new ArrayList<>();
    private long maxLatencyNanos;
    private int relayedCount;

    @BeforeEach
    void warmUp() {
        environment.addFilter((_, _, message) -> {
            relayedCount +=
                    message instanceof BlobRequest.Relay relay && relay.request() instanceof BlobRequest ? 1 : 0;
            return false;
        });
        runOperations();
    }

    @AfterEach
    void auditCluster() {
        environment.network.healPartitions();
        simulation.recoverAndAudit(client::isIdle);
    }

    @Test
    void clientReachesTwoNodesThroughTheirPeersUntilItsLinksReturn() {
        environment.network.partition(clients, cutNodes);
        assertServesPromptly();
        assertThat(relayedCount).isPositive();

        environment.network.healPartitions();
        runOperations();
        relayedCount = 0;
        assertServesPromptly();
        assertThat(relayedCount).isZero();
    }

    @Test
    void clientGetsNoResponsesFromTwoNodes() {
        environment.network.partitionOneWay(cutNodes, clients);
        assertServesPromptly();
    }

    @Test
    void clientLosesItsRelaysOneAfterAnother() {
        for (int nodeCount = 2; nodeCount < nodes.size(); nodeCount++) {
            environment.network.partition(clients, nodes.subList(0, nodeCount));
            runOperations();
            assertThat(results).noneMatch(Failed.class::isInstance);
        }
    }

    @Test
    void stoppedNodeGetsOnlyPingsThroughRelays() {
        environment.network.partition(cutNodes.subList(0, 1), nodes);
        environment.network.partition(cutNodes.subList(0, 1), clients);
        assertServesPromptly();
        assertThat(relayedCount).isZero();
    }

    /** The ledger gives one of them a substitute after 2 s, so they also have to get maps from their peers. */
    @Test
    void twoNodesReachOnlyTheirPeers() {
        long firstEpoch = cluster.getMap().epoch();
        environment.network.partition(cutNodes, members);
        assertServesPromptly();
        assertThat(cluster.getMap().epoch()).isGreaterThan(firstEpoch);
    }

    @Test
    void anEpochBeginsJustAsTwoNodesLoseTheLedger() {
        environment.network.partition(cutNodes, members);
        cluster.addMachine();
        assertServesPromptly();
    }

    @Test
    void trueMinorityRefusesWritesAlsoThroughRelays() {
        List<Endpoint> minority = Stream.of(nodes.subList(0, 4), members.subList(0, 1), clients)
                .flatMap(List::stream)
                .toList();
        environment.network.partition(minority, nodes.subList(4, 6));
        environment.network.partition(minority, members.subList(1, 3));
        environment.network.partition(clients, cutNodes);
        runOperations();

        assertThat(results).isNotEmpty().noneMatch(PutResult.Saved.class::isInstance);
    }

    private void assertServesPromptly() {
        runOperations();
        assertThat(results).noneMatch(Failed.class::isInstance);
        assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofSeconds(1));
    }

    /** Writes blobs of all three size classes, reads them back, and reads blobs that do not exist. */
    private void runOperations() {
        results.clear();
        maxLatencyNanos = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            Digest digest = environment.createBlob(round % 50 == 0 ? 1_100_000 : round % 10 == 0 ? 70_000 : 100);
            Consumer<Object> writeRecorder = createRecorder();
            client.putBlob(digest, result -> {
                writeRecorder.accept(result);
                client.getBlob(digest, createRecorder()::accept);
            });
            client.getBlob(environment.createBlob(100), createRecorder()::accept);
            environment.scheduler.runFor(ROUND_INTERVAL);
        }
        simulation.waitUntil("all operations have ended", Duration.ofSeconds(30), client::isIdle);
    }

    private Consumer<Object> createRecorder() {
        long startNanos = environment.readNanos();
        return result -> {
            results.add(result);
            maxLatencyNanos = Math.max(maxLatencyNanos, environment.readNanos() - startNanos);
        };
    }
}
