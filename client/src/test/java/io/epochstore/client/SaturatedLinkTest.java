package io.epochstore.client;

import static io.epochstore.client.ScriptedCluster.assertFound;
import static io.epochstore.client.ScriptedReplica.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.testkit.SimulatedLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients whose responses share one link, on simulated time. */
class SaturatedLinkTest {
    /** 100 Mbit/s. */
    private static final long LINK_NANOS_PER_BYTE = 80;

    private static final int MAP_BYTES = 10 << 20;
    private static final int SMALL_BLOB_BYTES = 32 << 10;

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final List<GetResult> results = new ArrayList<>();
    private boolean reportsCongestion;
    private long linkIdleNanos = cluster.scheduler.readNanos();

    @Test
    void readsRecoverAfterASurge() {
        List<ProtocolClient> clients =
                IntStream.range(0, 50).mapToObj(this::createClientWithMap).toList();
        offerReads(clients, 190, 5);
        offerReads(clients, 4 * 190, 3);
        offerReads(clients, 190, 20);

        offerReads(clients, 190, 10);

        assertThat(results).isNotEmpty().hasOnlyElementsOfType(GetResult.Found.class);
        assertThat(cluster.countRequests(BlobRequest.ReadInline.class)).isLessThan(results.size() * 12L / 10);
    }

    @Test
    void keepsTheBacklogOfASurgeOffALinkThatLosesPackets() {
        reportsCongestion = true;
        List<ProtocolClient> clients =
                IntStream.range(0, 50).mapToObj(this::createClientWithMap).toList();
        offerReads(clients, 190, 5);

        offerReads(clients, 4 * 190, 2);

        // Without the window the link has a queue of 2 s.
        assertThat(Duration.ofNanos(linkIdleNanos - cluster.scheduler.readNanos()))
                .isLessThan(Duration.ofMillis(600));
        cluster.scheduler.runFor(Duration.ofSeconds(6));
        assertThat(results).hasSize(2 * 4 * 190).hasOnlyElementsOfType(GetResult.Found.class);
    }

    @Test
    void limitsTheReadsInFlightBeforeTheFirstResponseOfASurgeIsComplete() {
        reportsCongestion = true;
        ProtocolClient client = createClientWithMap(0);
        offerReads(List.of(client), 2, 5);
        linkIdleNanos = cluster.scheduler.readNanos() + Duration.ofMillis(1500).toNanos();

        offerReads(List.of(client), 8, 1);

        // The second read starts before the first one's tick finds the evidence.
        assertThat(countSentReads()).isEqualTo(2);
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(results).hasSize(8).hasOnlyElementsOfType(GetResult.Found.class);
    }

    @Test
    void spendsNoCreditOnDuplicatesAtTheStartOfASurge() {
        ProtocolClient client = createClientWithMap(0);
        offerReads(List.of(client), 2, 5);
        cluster.replicas.forEach(replica -> replica.requests.clear());
        linkIdleNanos = cluster.scheduler.readNanos() + Duration.ofMillis(1500).toNanos();

        for (int seed = 1; seed <= 4; seed++) {
            client.get(cluster.storeBlob(createContent(-seed, SMALL_BLOB_BYTES), 1, 2, 3), results::add);
        }
        cluster.scheduler.runFor(Duration.ofMillis(350));

        // Three unanswered duplicates are the first evidence of congestion.
        assertThat(cluster.countRequests(BlobRequest.ReadInline.class)).isEqualTo(4 + 3);
    }

    @Test
    void readsThatWaitForSlowNodesDoNotLimitTheReadsInFlight() {
        reportsCongestion = true;
        ProtocolClient client = createClientWithMap(0);
        offerReads(List.of(client), 2, 5);
        delayAllNodes(Duration.ofMillis(1500));

        offerReads(List.of(client), 8, 1);

        assertThat(countSentReads()).isEqualTo(8);
    }

    @ParameterizedTest
    @CsvSource({"400, 200, 5", "400, 200, 15", "800, 200, 15", "800, 600, 15"})
    void starvedClientKeepsItsRate(int latencyMillis, int pauseMillis, int durationSeconds) {
        reportsCongestion = true;
        SimulatedLoop loop = cluster.scheduler.createLoop();
        ProtocolClient client = createClient(0, loop);
        client.adoptMap(cluster.getMap());
        offerReads(List.of(client), 40, 10);
        delayAllNodes(Duration.ofMillis(latencyMillis));
        schedulePauses(loop, Duration.ofMillis(pauseMillis), Duration.ofSeconds(durationSeconds));

        offerReads(List.of(client), 40, durationSeconds);
        cluster.scheduler.runFor(Duration.ofSeconds(6));

        assertThat(results).hasSize(40 * durationSeconds).hasOnlyElementsOfType(GetResult.Found.class);
    }

    @Test
    void starvedClientStillLimitsASurge() {
        reportsCongestion = true;
        SimulatedLoop loop = cluster.scheduler.createLoop();
        ProtocolClient client = createClient(0, loop);
        client.adoptMap(cluster.getMap());
        offerReads(List.of(client), 2, 10);
        linkIdleNanos = cluster.scheduler.readNanos() + Duration.ofMillis(1500).toNanos();
        cluster.scheduler.schedule(
                Duration.ofMillis(400).toNanos(),
                () -> schedulePauses(loop, Duration.ofMillis(200), Duration.ofSeconds(1)));

        offerReads(List.of(client), 8, 1);

        assertThat(countSentReads()).isLessThanOrEqualTo(3);
    }

    @Test
    void shedsABacklogThatWouldOutlastTheTimeout() {
        reportsCongestion = true;
        // With 50 clients each would read only 10 blobs, and share those reads.
        List<ProtocolClient> clients =
                IntStream.range(0, 49).mapToObj(this::createClientWithMap).toList();
        offerReads(clients, 190, 5);
        offerReads(clients, 8 * 190, 3);
        offerReads(clients, 190, 2);

        offerReads(clients, 190, 10);

        assertThat(results).isNotEmpty().hasOnlyElementsOfType(GetResult.Found.class);
    }

    @Test
    void slowNodesDoNotLimitTheReadsInFlight() {
        offerReads(List.of(cluster.client), 10, 1);
        delayAllNodes(Duration.ofMillis(200));

        offerReads(List.of(cluster.client), 100, 10);

        assertThat(results).hasSizeGreaterThan(970).hasOnlyElementsOfType(GetResult.Found.class);
    }

    @Test
    void fewSlowReadsDoNotLimitTheReadsInFlight() {
        reportsCongestion = true;
        ProtocolClient client = createClientWithMap(0);
        Digest slowDigest = cluster.storeBlob(createContent(-1, 100), 1, 2, 3);
        cluster.replicas.forEach(replica -> cluster.delayResponses(
                replica.nodeId,
                request -> Duration.ofMillis(
                        request instanceof BlobRequest.ReadInline read
                                        && read.digest().equals(slowDigest)
                                ? 900
                                : 50)));
        offerReads(List.of(client), 45, 4);
        cluster.<GetResult>await(callback -> client.get(slowDigest, callback));
        results.clear();

        for (int seed = 0; seed < 20; seed++) {
            client.get(cluster.storeBlob(createContent(seed, 100), 1, 2, 3), results::add);
        }
        cluster.scheduler.runFor(Duration.ofMillis(80));

        assertThat(results).hasSize(20).hasOnlyElementsOfType(GetResult.Found.class);
    }

    @Test
    void passesOverAPausedReplicaWhileTheLinkIsSaturated() {
        ProtocolClient client = createClientWithMap(0);
        offerReads(List.of(client), 4 * 190, 1);
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        cluster.getLoop(1).pause();

        for (int seed = 0; seed < 10; seed++) {
            byte[] content = createContent(-seed, 100);
            Digest digest = cluster.storeBlob(content, 1, 2, 3);
            assertFound(cluster.await(callback -> client.get(digest, callback)), content);
            assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(1300));
        }
    }

    @Test
    void relayThatAnswersPromptlyHasNoPendingReadRepeated() {
        delayAllNodes(Duration.ofMillis(60));
        offerReads(List.of(cluster.client), 10, 3);
        cluster.replicas.forEach(replica -> replica.override =
                request -> request instanceof BlobRequest.Relay relay && relay.request() instanceof Request.Ping
                        ? new Response.Pong(1, 1)
                        : null);
        cluster.delayResponses(1, _ -> Duration.ofMillis(2500));

        int requestCount = countRequestsOfBurst(60);

        assertThat(cluster.countRequests(BlobRequest.Relay.class)).isPositive();
        assertThat(results).hasSize(60).hasOnlyElementsOfType(GetResult.Found.class);
        assertThat(requestCount).isLessThan(72);
    }

    @Test
    void makesNoFinalAttemptWhoseAnswersWouldBeLate() {
        delayAllNodes(Duration.ofMillis(900));
        offerReads(List.of(cluster.client), 10, 3);
        delayAllNodes(Duration.ofSeconds(6));

        // Each read is repeated once, after its request's timeout.
        assertThat(countRequestsOfBurst(60)).isLessThan(2 * 72);
    }

    @Test
    void downloadsThatOutlastTheTimeoutFetchLittleTwice() {
        ProtocolClient client = createClientWithMap(0);
        int blobCount = 30;
        int blobBytes = 4 * Limits.CHUNK_BYTES;
        long startNanos = cluster.scheduler.readNanos();

        List<Class<?>> resultTypes = new ArrayList<>();
        for (int seed = 0; seed < blobCount; seed++) {
            Digest digest = cluster.storeBlob(createContent(seed, blobBytes), 1, 2, 3);
            client.get(digest, result -> resultTypes.add(result.getClass()));
        }
        cluster.scheduler.runFor(Duration.ofMinutes(1));

        assertThat(resultTypes).hasSize(blobCount).containsOnly(GetResult.Found.class);
        assertThat(linkIdleNanos - startNanos).isLessThan(LINK_NANOS_PER_BYTE * blobCount * blobBytes * 13 / 10);
    }

    @Test
    void asksForNoFurtherMapWhileOneIsArriving() {
        byte[] content = createContent(1, 100);
        ProtocolClient client = createClient(0);

        PutResult result = cluster.await(callback -> client.put(content, callback));

        assertThat(result).isInstanceOf(PutResult.Saved.class);
        assertThat(cluster.countRequests(Request.GetMap.class)).isOne();
    }

    /** Returns the number of reads that have sent any request. */
    private long countSentReads() {
        return cluster.replicas.stream()
                .flatMap(replica -> replica.requests.stream())
                .filter(BlobRequest.ReadInline.class::isInstance)
                .distinct()
                .count();
    }

    /** Pauses {@code loop} for half of the time. */
    private void schedulePauses(SimulatedLoop loop, Duration pause, Duration duration) {
        for (long startNanos = 0; startNanos < duration.toNanos(); startNanos += 2 * pause.toNanos()) {
            cluster.scheduler.schedule(startNanos, loop::pause);
            cluster.scheduler.schedule(startNanos + pause.toNanos(), loop::resume);
        }
    }

    private void delayAllNodes(Duration delay) {
        cluster.replicas.forEach(replica -> cluster.delayResponses(replica.nodeId, _ -> delay));
    }

    /** Starts {@code readCount} reads at once on an idle client, and returns the number of their requests. */
    private int countRequestsOfBurst(int readCount) {
        cluster.waitUntilIdle();
        results.clear();
        cluster.replicas.forEach(replica -> replica.requests.clear());
        for (int seed = 1; seed <= readCount; seed++) {
            cluster.client.get(cluster.storeBlob(createContent(-seed, 100), 1, 2, 3), results::add);
        }
        cluster.waitUntilIdle();
        return (int) cluster.countRequests(BlobRequest.ReadInline.class);
    }

    /** Starts reads of distinct blobs on schedule, and keeps only the requests and results of that period. */
    private void offerReads(List<ProtocolClient> clients, int readsPerSecond, int seconds) {
        results.clear();
        cluster.replicas.forEach(replica -> replica.requests.clear());
        for (int index = 0; index < readsPerSecond * seconds; index++) {
            Digest digest = cluster.storeBlob(createContent(index % 500, SMALL_BLOB_BYTES), 1, 2, 3);
            clients.get(index % clients.size()).get(digest, results::add);
            cluster.scheduler.runFor(Duration.ofSeconds(1).dividedBy(readsPerSecond));
        }
    }

    private ProtocolClient createClientWithMap(int index) {
        ProtocolClient client = createClient(index);
        client.adoptMap(cluster.getMap());
        return client;
    }

    private ProtocolClient createClient(int index) {
        return createClient(index, cluster.scheduler.createLoop());
    }

    private ProtocolClient createClient(int index, SimulatedLoop loop) {
        Transport transport = cluster.network.attach(new Endpoint("client-" + index, "clients", index), loop);
        return new ProtocolClient(
                loop, new LinkTransport(loop, transport), new ClientConfig(cluster.endpoints), _ -> false);
    }

    /** Delivers responses in order, at the link's rate. As under TCP, a connection with a response on the link makes progress. */
    private final class LinkTransport implements Transport {
        private final SimulatedLoop loop;
        private final Transport transport;
        private final List<Endpoint> respondingNodes = new ArrayList<>();

        LinkTransport(SimulatedLoop loop, Transport transport) {
            this.loop = loop;
            this.transport = transport;
        }

        @Override
        public void sendRequest(
                Endpoint target, Lane lane, Request request, long timeoutNanos, Consumer<Response> handler) {
            transport.sendRequest(target, lane, request, timeoutNanos, response -> {
                // The response only lends its content.
                byte[] encodedResponse = Response.CODEC.encode(response);
                int byteCount = response instanceof Response.MapUpdate update
                                && update.snapshot().getLength() > 0
                        ? MAP_BYTES
                        : encodedResponse.length;
                long nowNanos = cluster.scheduler.readNanos();
                linkIdleNanos = Math.max(linkIdleNanos, nowNanos) + LINK_NANOS_PER_BYTE * byteCount;
                respondingNodes.add(target);
                loop.schedule(linkIdleNanos - nowNanos, () -> {
                    respondingNodes.remove(target);
                    handler.accept(Response.CODEC.decode(encodedResponse));
                });
            });
        }

        @Override
        public boolean checkLinkCongestion(Endpoint target, Lane lane, long latencyNanos) {
            return reportsCongestion;
        }

        @Override
        public long getProgressNanos(Endpoint target, Lane lane, long sendNanos) {
            return respondingNodes.contains(target) ? loop.readNanos() : sendNanos;
        }
    }
}
