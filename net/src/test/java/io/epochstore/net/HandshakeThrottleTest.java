package io.epochstore.net;

import static io.epochstore.net.HandshakeThrottle.BURST_COUNT;
import static io.epochstore.net.HandshakeThrottle.INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HandshakeThrottleTest {
    @Test
    void permitsOneBurstAndThenOneHandshakeInEachInterval() {
        var throttle = new HandshakeThrottle(0);
        for (int expectedCount = BURST_COUNT; expectedCount > 0; expectedCount--) {
            assertThat(throttle.countTokens(0)).isEqualTo(expectedCount);
            throttle.takeToken(0);
        }

        assertThat(throttle.countTokens(INTERVAL_NANOS - 1)).isZero();
        assertThat(throttle.countTokens(3 * INTERVAL_NANOS)).isEqualTo(3);
        assertThat(throttle.countTokens(10 * BURST_COUNT * INTERVAL_NANOS)).isEqualTo(BURST_COUNT);
    }
}
