package io.epochstore.net;

import static io.epochstore.net.RpcFixture.TIMEOUT;
import static io.epochstore.net.RpcFixture.assertFailure;
import static io.epochstore.net.RpcFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One timer expires the requests of all connections. The tests compare orders of events, and no durations. */
class TimeoutSweepTest {
    private final RpcFixture fixture = new RpcFixture();
    private final List<String> events = new CopyOnWriteArrayList<>();

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @Test
    void movesTheSweepForwardForAnEarlierDeadlineOnAnotherConnection() {
        Endpoint slowServer = startSilentServer();
        Endpoint server = startSilentServer();

        fixture.clientLoop.execute(() -> {
            sendPing(slowServer, TIMEOUT, "long");
            fixture.clientLoop.schedule(TimeUnit.MILLISECONDS.toNanos(900), () -> events.add("timer"));
            sendPing(server, Duration.ofMillis(1), "short");
        });

        waitUntil(() -> events.size() == 2);
        assertThat(events).containsExactly("short TIMEOUT", "timer");
    }

    @Test
    void expiresNoRequestBeforeItsDeadline() {
        Endpoint server = startSilentServer();
        Duration timeout = Duration.ofMillis(300);
        long startNanos = System.nanoTime();

        CompletableFuture<Response> later = fixture.sendRequest(fixture.transport, server, new Request.Ping(), timeout);
        fixture.clientLoop.execute(() -> sendPing(server, Duration.ofMillis(1), "short"));

        assertFailure(later.join(), ErrorCode.TIMEOUT, "no response");
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(timeout);
    }

    @Test
    void expiresARequestThatAHandlerSendsOnANewConnectionDuringTheSweep() {
        Endpoint firstServer = startSilentServer();
        Endpoint secondServer = startSilentServer();

        fixture.clientLoop.execute(() -> fixture.transport.sendRequest(
                firstServer,
                Lane.INTERACTIVE,
                new Request.Ping(),
                1,
                _ -> sendPing(secondServer, Duration.ofMillis(1), "second")));

        waitUntil(() -> !events.isEmpty());
        assertThat(events).containsExactly("second TIMEOUT");
    }

    private Endpoint startSilentServer() {
        return fixture.startServer((_, _) -> {});
    }

    private void sendPing(Endpoint server, Duration timeout, String name) {
        fixture.transport.sendRequest(
                server,
                Lane.INTERACTIVE,
                new Request.Ping(),
                timeout.toNanos(),
                response -> events.add(name + " " + ((Response.Failure) response).code()));
    }
}
