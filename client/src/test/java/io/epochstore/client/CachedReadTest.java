package io.epochstore.client;

import static io.epochstore.client.ScriptedCluster.assertFound;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.testkit.NetworkConditions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Reads of a small blob that its replicas call hot. Nodes 4 and 5 are no replicas, and stand for caches. */
class CachedReadTest {
    private static final byte[] CONTENT = ScriptedReplica.createContent(1, 1000);
    private static final int READ_COUNT = 100;

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Digest digest = cluster.storeBlob(CONTENT, 1, 2, 3);
    private Response cacheResponse = new Response.Content(0, CONTENT.length, CONTENT);
    private int cacheCount = 64;

    static List<Response> listUselessResponses() {
        return List.of(
                new Response.Absent(1, true),
                new Response.Content(0, CONTENT.length, new byte[CONTENT.length]),
                new Response.Content(0, 1 << 20, Payload.EMPTY),
                new Response.Failure(ErrorCode.OVERLOADED, "scripted"));
    }

    @BeforeEach
    void declareHot() {
        for (ScriptedReplica replica : cluster.replicas) {
            replica.override = request -> switch (request) {
                case BlobRequest.ReadInline _ ->
                    new Response.Content(1, CONTENT.length, cacheCount, null, new Payload(CONTENT));
                case BlobRequest.Relay _ -> cacheResponse;
                default -> null;
            };
        }
    }

    @Test
    void spreadsReadsUntilTheHintExpires() {
        runReads();
        assertThat(cluster.replicas).allMatch(replica -> replica.requests.size() > READ_COUNT / 10);
        assertThat(cluster.countRequests(BlobRequest.class)).isEqualTo(READ_COUNT);

        cacheCount = 0;
        cluster.scheduler.runFor(Duration.ofNanos(CacheHints.MAX_LIFETIME_NANOS));
        runReads();

        assertThat(cluster.countRequests(BlobRequest.Relay.class)).isZero();
    }

    @Test
    void busyClientStaysAtTheReplicas() {
        cluster.network.setConditions(NetworkConditions.RELIABLE.withLatency(Duration.ZERO, Duration.ofNanos(10_000)));

        for (int round = 0; round < 30; round++) {
            runReads();
        }

        assertThat(cluster.countRequests(BlobRequest.Relay.class)).isZero();
    }

    @ParameterizedTest
    @MethodSource("listUselessResponses")
    void asksTheReplicasUnlessACacheSendsTheContent(Response response) {
        cacheResponse = response;

        runReads();

        assertThat(cluster.countRequests(BlobRequest.Relay.class)).isPositive();
    }

    @Test
    void leavesAPausedCache() {
        cluster.getLoop(4).pause();

        runReads();
    }

    @Test
    void cachedCopyDoesNotCountAsSaved() {
        runReads();
        cluster.replicas.forEach(replica -> replica.blobs.clear());

        assertThat(cluster.findMissing(List.of(digest)))
                .isInstanceOfSatisfying(
                        ExistenceResult.Checked.class,
                        checked -> assertThat(checked.missing()).containsExactly(digest));
    }

    private void runReads() {
        cluster.replicas.forEach(replica -> replica.requests.clear());
        for (int index = 0; index < READ_COUNT; index++) {
            assertFound(cluster.get(digest), CONTENT);
            assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(10));
        }
    }
}
