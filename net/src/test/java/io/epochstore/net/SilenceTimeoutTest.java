package io.epochstore.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SilenceTimeoutTest {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final SilenceTimeout timeout = new SilenceTimeout();
    private long nowNanos;

    @Test
    void growsWhileReplacementsStaySilentAndResetsAfterwards() {
        assertThat(Stream.generate(() -> countSecondsUntilExpiry(false)).limit(4))
                .containsExactly(1, 4, 16, 16);

        nowNanos += 30 * SECOND_NANOS;
        assertThat(countSecondsUntilExpiry(false)).isEqualTo(1);
    }

    @Test
    void waitsLongerForATlsHandshake() {
        assertThat(countSecondsUntilExpiry(true)).isEqualTo(5);
    }

    private int countSecondsUntilExpiry(boolean isInTlsHandshake) {
        long startNanos = nowNanos;
        while (!timeout.checkExpiry(startNanos, nowNanos, isInTlsHandshake)) {
            nowNanos += SECOND_NANOS;
        }
        return (int) ((nowNanos - startNanos) / SECOND_NANOS);
    }
}
