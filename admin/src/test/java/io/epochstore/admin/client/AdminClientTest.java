package io.epochstore.admin.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.epochstore.admin.api.OperationRequest;
import io.epochstore.common.Polling;
import io.epochstore.core.map.OperationType;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdminClientTest {
    private static final OperationRequest DRAIN = OperationRequest.of(OperationType.DRAIN, List.of("node-1"));

    private final List<HttpServer> members = new ArrayList<>();
    private final List<String> idempotencyKeys = new CopyOnWriteArrayList<>();

    @AfterEach
    void stopMembers() {
        members.forEach(member -> member.stop(0));
    }

    @Test
    void failsOverWithTheSameIdempotencyKey() throws IOException {
        try (var client = createClient(
                startMember(504, "{'code': 'OUTCOME_UNKNOWN'}"), startMember(202, "{'id': 7, 'state': 'running'}"))) {
            assertThat(client.submitOperation(DRAIN, "key").id()).isEqualTo(7);
        }
        assertThat(idempotencyKeys).containsExactly("key", "key");
    }

    @Test
    void repeatsAFirstRoundThatCouldNotConnectInTime() throws IOException {
        AtomicInteger roundCount = new AtomicInteger();
        // The kernel accepts the connections, and no one answers their handshakes.
        try (var silentMember = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
            URI silentUrl = URI.create("https://127.0.0.1:" + silentMember.getLocalPort());
            URI workingUrl = startMember(202, "{'id': 7, 'state': 'running'}");
            try (var client = new AdminClient(
                    () -> List.of(roundCount.getAndIncrement() == 0 ? silentUrl : workingUrl),
                    () -> "token",
                    null,
                    Duration.ZERO)) {
                assertThat(client.submitOperation(DRAIN, "key").id()).isEqualTo(7);
            }
        }
    }

    @Test
    void neverReportsAnUnknownOutcomeAsARefusal() throws IOException {
        try (var client = createClient(
                startMember(504, "{'code': 'OUTCOME_UNKNOWN'}"), startMember(503, "{'code': 'NO_QUORUM'}"))) {
            assertThatThrownBy(() -> client.submitOperation(DRAIN))
                    .isInstanceOfSatisfying(
                            AdminException.class,
                            e -> assertThat(e.getCode()).isEqualTo(AdminException.OUTCOME_UNKNOWN));
        }
    }

    @ParameterizedTest
    @CsvSource({"200, ", "409, INVALID_STATE", "409, UNSAFE", "401, UNAUTHORIZED"})
    void keepsAnOutcomeUnknownUnlessTheRepeatHasAFinalResult(int status, String code) throws IOException {
        try (var client = createClient(
                startMember(504, "{'code': 'OUTCOME_UNKNOWN'}"),
                startMember(status, "{'code': '%s'}".formatted(code)))) {
            assertSettingsChangeFails(client, AdminException.OUTCOME_UNKNOWN);
        }
    }

    @Test
    void reportsAFinalRefusalAfterAnUnknownOutcome() throws IOException {
        try (var client = createClient(
                startMember(504, "{'code': 'OUTCOME_UNKNOWN'}"),
                startMember(409, "{'code': 'INVALID_STATE'}", "Epochstore-Final-Result"))) {
            assertSettingsChangeFails(client, "INVALID_STATE");
        }
    }

    @Test
    void treatsTheErrorOfAProxyAsAnUnknownOutcome() throws IOException {
        try (var client = createClient(startMember(504, "<html>"), startMember(503, "{'code': 'NO_QUORUM'}"))) {
            assertSettingsChangeFails(client, AdminException.OUTCOME_UNKNOWN);
        }
    }

    @Test
    void waitsForAChangeOfMembersWhileItAdvances() throws IOException {
        Duration retryTimeout = Duration.ofMillis(500);
        URI member = startServer(exchange -> {
            switch (idempotencyKeys.size()) {
                case 0 -> {
                    Polling.sleep(retryTimeout.multipliedBy(2));
                    sendJson(exchange, 504, "{'code': 'OUTCOME_UNKNOWN'}");
                }
                case 1, 2 -> sendJson(exchange, 504, "{'code': 'OUTCOME_UNKNOWN', 'progress': 'first'}");
                case 3 -> sendJson(exchange, 504, "{'code': 'OUTCOME_UNKNOWN', 'progress': 'second'}");
                case 4 -> sendJson(exchange, 503, "{'code': 'NO_QUORUM'}");
                default -> sendJson(exchange, 200, "{'term': 7}", "Epochstore-Final-Result");
            }
        });
        List<String> steps = new ArrayList<>();
        try (var client = new AdminClient(() -> List.of(member), () -> "token", null, retryTimeout)) {
            assertThat(client.changeMembers(List.of(), List.of("ledger-1"), steps::add)
                            .value()
                            .term())
                    .isEqualTo(7);
        }
        assertThat(steps).containsExactly("first", "second");
        assertThat(idempotencyKeys).containsOnly(idempotencyKeys.getFirst());
    }

    @Test
    @Timeout(60)
    void stopsWaitingForAChangeOfMembersThatRepeatsItsSteps() throws IOException {
        URI member = startServer(exchange -> sendJson(
                exchange,
                504,
                "{'code': 'OUTCOME_UNKNOWN', 'progress': 'step %d'}".formatted(idempotencyKeys.size() % 2)));
        try (var client = new AdminClient(() -> List.of(member), () -> "token", null, Duration.ofMillis(200))) {
            assertThatThrownBy(() -> client.changeMembers(List.of(), List.of("ledger-1")))
                    .isInstanceOfSatisfying(
                            AdminException.class,
                            e -> assertThat(e.getCode()).isEqualTo(AdminException.OUTCOME_UNKNOWN));
        }
    }

    private static void assertSettingsChangeFails(AdminClient client, String expectedCode) {
        assertThatThrownBy(() -> client.updateSettings(Map.of("scrub_rate", "0")))
                .isInstanceOfSatisfying(
                        AdminException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode));
    }

    @Test
    void doesNotRepeatAnUnsafeRequest() throws IOException {
        try (var client = createClient(
                startMember(409, "{'code': 'UNSAFE'}"), startMember(202, "{'id': 7, 'state': 'running'}"))) {
            assertThatThrownBy(() -> client.submitOperation(DRAIN))
                    .isInstanceOfSatisfying(
                            AdminException.class, e -> assertThat(e.isRefusal()).isTrue());
        }
        assertThat(idempotencyKeys).hasSize(1);
    }

    @Test
    void usesAStaleAnswerOnlyIfNoneIsFresh() throws IOException {
        URI staleMember = startMember(200, "{'epoch': 4, 'stale': true}");
        try (var client = createClient(staleMember, startMember(200, "{'epoch': 9, 'stale': false}"));
                var minorityClient = createClient(staleMember, startMember(503, "{}"))) {
            assertThat(client.getStatus().epoch()).isEqualTo(9);
            assertThat(minorityClient.getStatus().epoch()).isEqualTo(4);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "<html>", "[]", "{'nodes': 3}"})
    void reportsAResponseOfAnotherSchemaAsInvalid(String body) throws IOException {
        try (var client = createClient(startMember(200, body))) {
            assertThatThrownBy(client::listNodes)
                    .isInstanceOfSatisfying(
                            AdminException.class,
                            e -> assertThat(e.getCode()).isEqualTo(AdminException.INVALID_RESPONSE));
        }
    }

    @Test
    @Timeout(60)
    void failsOverFromAMemberThatFallsSilentInTheBodyOfItsResponse() throws IOException {
        URI silentMember = startServer(exchange -> {
            exchange.sendResponseHeaders(200, 100);
            exchange.getResponseBody().write('{');
            exchange.getResponseBody().flush();
        });
        try (var client = createClient(silentMember, startMember(200, "{'epoch': 9, 'stale': false}"))) {
            assertThat(client.getStatus().epoch()).isEqualTo(9);
        }
    }

    private URI startMember(int status, String json, String... headerNames) throws IOException {
        return startServer(exchange -> sendJson(exchange, status, json, headerNames));
    }

    private void sendJson(HttpExchange exchange, int status, String json, String... headerNames) throws IOException {
        idempotencyKeys.add(String.valueOf(exchange.getRequestHeaders().getFirst("Idempotency-Key")));
        List.of(headerNames).forEach(name -> exchange.getResponseHeaders().add(name, "true"));
        exchange.sendResponseHeaders(status, 0);
        exchange.getResponseBody().write(json.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
        exchange.close();
    }

    private URI startServer(HttpHandler handler) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", handler);
        server.start();
        members.add(server);
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    private static AdminClient createClient(URI... urls) {
        return new AdminClient(() -> List.of(urls), () -> "token", null, Duration.ZERO);
    }
}
