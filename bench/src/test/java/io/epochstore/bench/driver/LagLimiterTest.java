package io.epochstore.bench.driver;

import static io.epochstore.bench.RunClock.toNanos;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LagLimiterTest {
    private final LagLimiter limiter = new LagLimiter();

    @Test
    void shedsNothingWhileTheLagHasCausedNoFailure() {
        assertThat(limiter.shouldShed(toNanos(4.9))).isFalse();
        limiter.recordMissedDeadline(toNanos(0.1));
        assertThat(limiter.shouldShed(toNanos(4.9))).isFalse();
    }

    @Test
    void limitsTheLagFromTheFirstExpiredOperationUntilTheBacklogEnds() {
        assertThat(limiter.shouldShed(toNanos(5.1))).isTrue();
        assertThat(limiter.shouldShed(toNanos(0.4))).isFalse();
        assertThat(limiter.shouldShed(toNanos(0.6))).isTrue();

        assertThat(limiter.shouldShed(toNanos(0.001))).isFalse();
        assertThat(limiter.shouldShed(toNanos(2))).isFalse();
    }

    @Test
    void limitsTheLagAfterALateAnswer() {
        limiter.recordMissedDeadline(toNanos(3));

        assertThat(limiter.shouldShed(toNanos(3))).isTrue();
    }
}
