package io.epochstore.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.common.Json;
import io.epochstore.core.version.ProcessVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A patch against a scripted admin API with one node, which restarts only some time after the command. */
class RollingPatchTest {
    private static final int RESTART_LIST_INDEX = 6;
    private static final int CLUSTER_VERSION = ProcessVersion.CURRENT.maxVersion();

    /** How many node lists had been sent when each operation was submitted. */
    private final Map<String, Integer> listCountsByOperationType = new ConcurrentHashMap<>();

    private final AtomicInteger nodeListCount = new AtomicInteger();
    private final RollingPatch patch = new RollingPatch();
    private String clusterJson = "{\"cluster_version\": %d}".formatted(CLUSTER_VERSION);
    private int staleListIndex = -1;

    @ParameterizedTest(name = "staleListIndex={0}")
    @ValueSource(ints = {1, 2, 3})
    void doesNotResumeANodeBeforeItsRestartAfterAStaleNodeList(int staleListIndex) throws IOException {
        this.staleListIndex = staleListIndex;

        assertThat(runPatch()).containsExactly("node-1");

        assertThat(listCountsByOperationType.get("resume")).isGreaterThan(RESTART_LIST_INDEX);
    }

    @Test
    void refusesALedgerOfVersion1BeforeItChangesAnything() {
        clusterJson = "{}";

        assertThatThrownBy(this::runPatch).hasMessageContainingAll("release 0.1.0", ProcessVersion.CURRENT.toString());
        assertThat(listCountsByOperationType).isEmpty();
    }

    @Test
    void failsWhenThePatchedNodeIsRefusedForItsVersion() {
        clusterJson = """
            {"cluster_version": %d, "checks": [
                {"code": "INCOMPATIBLE_VERSION", "message": "refused", "advice": "both versions", "nodes": ["node-1"]}]}
            """.formatted(CLUSTER_VERSION);

        assertThatThrownBy(this::runPatch).hasMessage("refused. both versions");
        assertThat(listCountsByOperationType).containsOnlyKeys("maintenance");
    }

    @Test
    void stopsWaitingForANodeThatDoesNotReturn() {
        patch.restartTimeout = Duration.ZERO;

        assertThatThrownBy(this::runPatch)
                .hasMessageContainingAll("[node-1] to restart", "committed version " + CLUSTER_VERSION);
        assertThat(listCountsByOperationType).containsOnlyKeys("maintenance");
    }

    private List<String> runPatch() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/v1/cluster", exchange -> sendJson(exchange, clusterJson));
        server.createContext("/v1/nodes", this::sendNodeList);
        server.createContext("/v1/operations", this::completeOperation);
        server.start();
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        patch.script = "true";
        patch.isPerNode = true;
        patch.waiter.timeout = Duration.ofMinutes(1);
        try (var client = new AdminClient(List.of(url), "token", null)) {
            return patch.patchNodes(client);
        } finally {
            server.stop(0);
        }
    }

    private void sendNodeList(HttpExchange exchange) throws IOException {
        int listIndex = nodeListCount.getAndIncrement();
        int incarnation = listIndex < RESTART_LIST_INDEX ? 7 : 8;
        sendJson(exchange, """
            {"stale": %b, "nodes": [{"name": "node-1", "rack": "rack-1", "host": "host-1", "state": "ACTIVE",
                                     "health": "UP", "incarnation": %d, "safe_to_stop": true}]}""".formatted(listIndex == staleListIndex, incarnation));
    }

    private void completeOperation(HttpExchange exchange) throws IOException {
        if (exchange.getRequestMethod().equals("POST")) {
            String type =
                    Json.MAPPER.readTree(exchange.getRequestBody()).path("type").asString();
            listCountsByOperationType.putIfAbsent(type, nodeListCount.get());
        }
        sendJson(exchange, "{\"id\": 1, \"state\": \"done\"}");
    }

    private static void sendJson(HttpExchange exchange, String json) throws IOException {
        try (exchange) {
            byte[] body = json.getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
