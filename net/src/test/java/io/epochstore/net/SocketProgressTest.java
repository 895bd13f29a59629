package io.epochstore.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** What a connection's {@code struct tcp_info} says about its link. */
class SocketProgressTest {
    private final SocketProgress progress = new SocketProgress(0);

    @Test
    void frequentLossIsCongestion() {
        assertThat(progress.checkCongestion(createInfo(1000, 0, 0, 1))).isFalse();

        assertThat(progress.checkCongestion(createInfo(1004, 1, 0, 1))).isTrue();
    }

    @Test
    void rareLossIsNoCongestion() {
        assertThat(progress.checkCongestion(createInfo(100, 3, 0, 1))).isFalse();
    }

    @Test
    void queueInTheRoundTripIsCongestion() {
        assertThat(progress.checkCongestion(createInfo(100, 0, 0, 90))).isTrue();
    }

    @Test
    void responseThatWaitedForTheLoopIsNoCongestion() {
        assertThat(progress.checkCongestion(createInfo(4, 1, 150, 90))).isFalse();
    }

    private static ByteBuffer createInfo(
            int sentSegmentCount, int retransmissionCount, int lastDataReceivedMillis, int roundTripMillis) {
        return ByteBuffer.allocate(228)
                .putInt(52, lastDataReceivedMillis)
                .putInt(68, 1000 * roundTripMillis)
                .putInt(100, retransmissionCount)
                .putInt(148, 1000)
                .putInt(156, sentSegmentCount);
    }
}
