package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.admission.Deadline;
import io.epochstore.core.map.OperationType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DelayedHeartbeatTest {
    private final CoordinatorFixture fixture = new CoordinatorFixture(3, 3);

    /** Without a pause of the member, a network partition has delayed the heartbeat. */
    @ParameterizedTest(name = "isMemberPaused={0}")
    @ValueSource(booleans = {true, false})
    void heartbeatFromBeforeACrashDoesNotRestoreSafeToStop(boolean isMemberPaused) {
        fixture.runOperation(OperationType.MAINTENANCE, "node-1");
        fixture.runSeconds(1);
        assertThat(fixture.describeNode("node-1").safeToStop()).isTrue();
        CoordinatorFixture.FakeNode peer = fixture.nodes.get("node-2");
        long sendNanos = fixture.loop.readNanos();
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
}
