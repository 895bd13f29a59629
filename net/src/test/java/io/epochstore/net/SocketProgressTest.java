package io.epochstore.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** What a connection's {@code struct tcp_info} says about a response that took 300 ms. */
class SocketProgressTest {
    private static final long LATENCY_NANOS = 300_000_000;

    private final SocketProgress progress = new SocketProgress(0);

    @Test
    void retransmissionOfTheRequestIsCongestionOnce() {
        assertThat(checkCongestion(1, 90, 0, 1)).isTrue();

        assertThat(checkCongestion(1, 90, 0, 1)).isFalse();
    }

    @Test
    void retransmissionBeforeTheRequestIsNoCongestion() {
        assertThat(checkCongestion(1, 300, 0, 1)).isFalse();
    }

    @Test
    void queueInTheRoundTripIsCongestion() {
        assertThat(checkCongestion(0, 300, 0, 90)).isTrue();
    }

    @Test
    void responseThatWaitedForTheLoopIsNoCongestion() {
        assertThat(checkCongestion(1, 200, 150, 90)).isFalse();
    }

    private boolean checkCongestion(
            int retransmissionCount, int lastDataSentMillis, int lastDataReceivedMillis, int roundTripMillis) {
        ByteBuffer info = ByteBuffer.allocate(228)
                .putInt(44, lastDataSentMillis)
                .putInt(52, lastDataReceivedMillis)
                .putInt(68, 1000 * roundTripMillis)
                .putInt(100, retransmissionCount)
                .putInt(148, 1000);
        return progress.checkCongestion(info, LATENCY_NANOS);
    }
}
