package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.routing.Router;
import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.MapHistory;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.ConnectionState;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.testkit.Scheduler;
import io.epochstore.testkit.SimulatedLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The TLS handshakes of a new client of 200 nodes, on simulated time. */
class ColdClientTest {
    private static final int NODE_COUNT = 200;
    private static final long ROUND_TRIP_NANOS = 1_000_000;

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedLoop loop = scheduler.createLoop();
    private final List<Endpoint> endpoints = IntStream.rangeClosed(1, NODE_COUNT)
            .mapToObj(id -> new Endpoint("node-" + id, "host", id))
            .toList();
    private final ClusterMap map = ScriptedReplica.createMap(1, endpoints, ScriptedReplica.createFirstAssignment());
    private final HandshakingTransport transport = new HandshakingTransport();
    private final Router router = new Router(loop, transport, endpoints.subList(0, 1), null, _ -> false, () -> {});
    private final List<Response> responses = new ArrayList<>();

    @Test
    void reachesEveryNodeWithoutWaitingForItsHandshake() {
        fetchMap();
        transport.handshakeDuration = Duration.ofSeconds(10);

        pingAllNodes();

        assertThat(responses).hasSize(NODE_COUNT).hasOnlyElementsOfType(Response.Pong.class);
        assertThat(transport.openNanosByEndpoint).hasSizeLessThan(30);
    }

    @Test
    void busyClientEndsUpWithItsOwnConnections() {
        fetchMap();
        for (int round = 0; round < 25; round++) {
            pingAllNodes();
        }
        transport.relayedCount = 0;

        pingAllNodes();

        assertThat(transport.openNanosByEndpoint).hasSize(NODE_COUNT);
        assertThat(transport.relayedCount).isZero();
    }

    @Test
    void pausedRelayGetsFewRequests() {
        fetchMap();
        pingAllNodes();
        transport.pausedEndpoints.add(endpoints.getFirst());

        pingAllNodes();

        assertThat(responses).hasSizeGreaterThan(NODE_COUNT - 4);
    }

    @Test
    void silenceOpensNoConnections() {
        fetchMap();
        transport.pausedEndpoints.addAll(endpoints);

        pingAllNodes();
        scheduler.runFor(Duration.ofSeconds(5));

        assertThat(transport.openNanosByEndpoint).hasSizeLessThan(30);
    }

    @Test
    void connectsDirectlyToANodeThatTheRelayCannotReach() {
        fetchMap();
        transport.canRelay = false;
        pingAllNodes();

        pingAllNodes();

        assertThat(responses).hasSize(NODE_COUNT).hasOnlyElementsOfType(Response.Pong.class);
    }

    @Test
    void addsFewHandshakesWhileTheSeedsAreBusy() {
        transport.handshakeDuration = Duration.ofSeconds(3);
        var client = new ProtocolClient(loop, transport, new ClientConfig(endpoints), _ -> false);

        for (int index = 0; index < 100; index++) {
            client.get(Digest.compute(new byte[] {(byte) index}), _ -> {});
            scheduler.runFor(Duration.ofMillis(25));
        }

        assertThat(transport.openNanosByEndpoint).hasSizeBetween(2, 15);
    }

    private void fetchMap() {
        scheduler.runFor(Duration.ofSeconds(1));
        router.refreshMap();
        assertThat(scheduler.runUntil(() -> router.findMap() != null, Duration.ofSeconds(1)))
                .isTrue();
    }

    /** Keeps only the responses of this round. */
    private void pingAllNodes() {
        responses.clear();
        map.nodes().forEach(node -> {
            router.recordOperationStart();
            router.getPeer(node).sendRequest(Lane.INTERACTIVE, new Request.Ping(), 1_000_000_000, responses::add);
            scheduler.runFor(Duration.ofNanos(3 * ROUND_TRIP_NANOS));
        });
        scheduler.runFor(Duration.ofMillis(20));
    }

    /** Answers with a map or a pong, once the endpoint's handshake has ended. */
    private final class HandshakingTransport implements Transport {
        final Map<Endpoint, Long> openNanosByEndpoint = new HashMap<>();
        final Set<Endpoint> pausedEndpoints = new HashSet<>();
        Duration handshakeDuration = Duration.ofMillis(5);
        boolean canRelay = true;
        int relayedCount;

        @Override
        public void sendRequest(
                Endpoint target, Lane lane, Request request, long timeoutNanos, Consumer<Response> handler) {
            long nowNanos = loop.readNanos();
            long openNanos = openNanosByEndpoint.computeIfAbsent(target, _ -> nowNanos + handshakeDuration.toNanos());
            Response response = createResponse(request);
            if (!pausedEndpoints.contains(target)) {
                loop.schedule(Math.max(0, openNanos - nowNanos) + ROUND_TRIP_NANOS, () -> handler.accept(response));
            }
        }

        @Override
        public ConnectionState getConnectionState(Endpoint target, Lane lane) {
            Long openNanos = openNanosByEndpoint.get(target);
            if (openNanos == null) {
                return ConnectionState.ABSENT;
            }
            return loop.readNanos() - openNanos < 0 ? ConnectionState.HANDSHAKING : ConnectionState.OPEN;
        }

        private Response createResponse(Request request) {
            if (request instanceof Request.GetMap) {
                var history = new MapHistory();
                history.adoptSnapshot(map);
                return history.createUpdate(0);
            }
            if (request instanceof BlobRequest.Relay) {
                relayedCount++;
                if (!canRelay) {
                    return new Response.Failure(ErrorCode.UNREACHABLE, "scripted");
                }
            }
            return new Response.Pong(1, 1);
        }
    }
}
