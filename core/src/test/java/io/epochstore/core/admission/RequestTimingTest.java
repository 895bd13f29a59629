package io.epochstore.core.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestTimingTest {
    private final RequestTiming timing = new RequestTiming();

    @ParameterizedTest
    @ValueSource(longs = {0, -1L << 60, (Integer.MAX_VALUE - 50L) * 1_000_000})
    void measuresTheExcessOverTheFastestRequestForAnyClockOrigin(long originNanos) {
        assertThat(estimateAgeMillis(originNanos, 40)).isZero();
        assertThat(estimateAgeMillis(originNanos + MILLISECONDS.toNanos(40), 50))
                .isZero();

        assertThat(estimateAgeMillis(originNanos + MILLISECONDS.toNanos(100), 3110))
                .isBetween(2990L, 3000L);
    }

    @Test
    void followsAClientClockThatIsSlowBy900PartsPerMillion() {
        for (long millis = 0; millis < 86_400_000; millis += 700) {
            assertThat(estimateAgeMillis(millis * 999_100, millis)).isZero();
        }
    }

    private long estimateAgeMillis(long sendNanos, long receiveMillis) {
        return timing.estimateAgeNanos(RequestTiming.encodeTiming(sendNanos, 1), MILLISECONDS.toNanos(receiveMillis))
                / 1_000_000;
    }
}
