package io.epochstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.testkit.NetworkConditions;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node whose event loop is far behind, while its network works. */
class SlowNodeTest extends NodeTestBase {
    private int relayedPingCount;

    /** After the pause, the timer of the check runs before the answers are read. */
    @Test
    void ownDelayFailsNoMajorityCheck() {
        Duration latency = Duration.ofMillis(150);
        network.setConditions(NetworkConditions.RELIABLE.withLatency(latency, latency));
        List<Response> responses = sendRequest(0, new BlobRequest.Put(firstEpoch, DIGEST, CONTENT));
        scheduler.runFor(latency.plusMillis(10));

        loops.getFirst().pause();
        scheduler.runFor(Duration.ofMillis(1200));
        loops.getFirst().resume();

        assertThat(awaitResponse(responses)).isInstanceOf(Response.Stored.class);
    }

    @Test
    void relaySendsOnePingForAllWaitingClients() {
        network.setMessageFilter((source, _, message) -> {
            relayedPingCount += message instanceof Request.Ping && source.equals(getEndpoint(3)) ? 1 : 0;
            return false;
        });
        loops.getFirst().pause();
        var request = new BlobRequest.Relay(0, getEndpoint(0), 2000, new Request.Ping());
        List<List<Response>> calls =
                Stream.generate(() -> sendRequest(3, request)).limit(100).toList();
        scheduler.runFor(Duration.ofMillis(200));
        loops.getFirst().resume();

        assertThat(calls).allMatch(responses -> awaitResponse(responses) instanceof Response.Pong);
        assertThat(relayedPingCount).isOne();
    }
}
