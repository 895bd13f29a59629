package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.admission.Deadline;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.RequestHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DelayedHeartbeatTest {
    private final CoordinatorFixture fixture = new CoordinatorFixture(3, 3);

    /** Without a pause of the member, a network partition has delayed the heartbeat. A connection's first request has no known age. */
    @ParameterizedTest(name = "isMemberPaused={0}, isAgeKnown={1}")
    @CsvSource({"true, true", "false, true", "true, false", "false, false"})
    void heartbeatFromBeforeACrashDoesNotRestoreSafeToStop(boolean isMemberPaused, boolean isAgeKnown) {
        fixture.runOperation(OperationType.MAINTENANCE, "node-1");
        fixture.runSeconds(1);
        assertThat(fixture.describeNode("node-1").safeToStop()).isTrue();
        CoordinatorFixture.FakeNode peer = fixture.nodes.get("node-2");
        long sendNanos = isAgeKnown ? fixture.loop.readNanos() : RequestHandler.UNKNOWN_SEND_NANOS;
        peer.setRunning(false);
        if (isMemberPaused) {
            fixture.loop.pause();
        }
        fixture.runSeconds(5);
        fixture.loop.resume();

        fixture.coordinator.handleRequest(peer.lastHeartbeat, sendNanos, Deadline.NONE, _ -> {});
        fixture.runSeconds(0.6);

        assertThat(fixture.describeNode("node-1").safeToStop()).isFalse();
        assertThat(fixture.describeCluster().minLiveCopies()).isLessThan(2);
    }

    /** {@code EXPIRED} makes the node reconnect, after which its heartbeats no longer seem older by the time that its clock has lost. */
    @ParameterizedTest(name = "ageMillis={0}")
    @CsvSource({"900, 0", "1900, 1", "20000, 10"})
    void heartbeatsThatKeepArrivingLateExpire(long ageMillis, int expectedExpiryCount) {
        CoordinatorFixture.FakeNode node = fixture.nodes.get("node-2");
        node.reachesLedger = false;
        List<Response> responses = new ArrayList<>();
        for (int index = 0; index < 10; index++) {
            long sendNanos = fixture.loop.readNanos() - TimeUnit.MILLISECONDS.toNanos(ageMillis);
            fixture.coordinator.handleRequest(node.lastHeartbeat, sendNanos, Deadline.NONE, responses::add);
            fixture.runSeconds(0.5);
        }

        assertThat(responses)
                .filteredOn(
                        response -> response instanceof Response.Failure failure && failure.code() == ErrorCode.EXPIRED)
                .hasSize(expectedExpiryCount);
    }
}
