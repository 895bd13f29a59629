package io.epochstore.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
    private static final Endpoint CLIENT = new Endpoint("client", "client", 1);
    private static final Endpoint SERVER = new Endpoint("server", "server", 1);

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final SimulatedLoop serverLoop = scheduler.createLoop();
    private final SimulatedTransport client = network.attach(CLIENT, scheduler.createLoop());
    private final SimulatedTransport server = network.attach(SERVER, serverLoop);
    private final List<Response> responses = new ArrayList<>();
    private int handledCount;

    SimulatedNetworkTest() {
        network.setEncodingEnabled(true);
        server.setRequestHandler((request, responder) -> {
            handledCount++;
            responder.accept(Response.DONE);
        });
    }

    @Test
    void completesDuplicatedRequestOnce() {
        network.setConditions(NetworkConditions.RELIABLE.withDuplication(1));
        sendPing(SERVER, Duration.ofSeconds(2));
        assertThat(handledCount).isEqualTo(2);
        assertThat(responses).containsExactly(Response.DONE);
    }

    @Test
    void losesOnlyTheResponseInOneWayPartition() {
        network.blockLink(SERVER, CLIENT);
        sendPing(SERVER, Duration.ofSeconds(2));
        assertThat(handledCount).isEqualTo(1);
        assertFailure(ErrorCode.TIMEOUT);
    }

    @Test
    void refusesRequestForAnotherName() {
        sendPing(new Endpoint("other", SERVER.host(), SERVER.port()), Duration.ofSeconds(2));
        assertThat(handledCount).isZero();
        assertFailure(ErrorCode.WRONG_TARGET);
    }

    @Test
    void defersRequestUntilServerResumes() {
        serverLoop.pause();
        sendPing(SERVER, Duration.ofMillis(500));
        assertThat(responses).isEmpty();
        serverLoop.resume();
        scheduler.runFor(Duration.ofSeconds(2));
        assertThat(responses).containsExactly(Response.DONE);
    }

    @Test
    void resetsOpenRequestWhenServerIsKilled() {
        serverLoop.pause();
        sendPing(SERVER, Duration.ofMillis(10));
        serverLoop.kill();
        scheduler.runFor(Duration.ofMillis(10));
        assertThat(handledCount).isZero();
        assertFailure(ErrorCode.UNREACHABLE);
    }

    private void sendPing(Endpoint target, Duration runTime) {
        client.sendRequest(target, Lane.INTERACTIVE, new Request.Ping(), TimeUnit.SECONDS.toNanos(1), responses::add);
        scheduler.runFor(runTime);
    }

    private void assertFailure(ErrorCode expectedCode) {
        assertThat(responses)
                .singleElement()
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    }
}
