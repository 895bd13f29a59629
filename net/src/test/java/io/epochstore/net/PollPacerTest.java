package io.epochstore.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongToDoubleFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PollPacerTest {
    private static final long MILLI_NANOS = 1_000_000;
    private static final long ITERATION_NANOS = 50_000;
    private static final long RUN_NANOS = 3 * OpenLoopDetector.CYCLE_MILLIS * MILLI_NANOS;

    private final OpenLoopDetector detector = new OpenLoopDetector();
    private final PollPacer pacer = new PollPacer(detector);
    private long nowNanos;

    @BeforeEach
    void setInterval() {
        pacer.setIntervalNanos(MILLI_NANOS);
    }

    @Test
    void pacesIndependentCallers() {
        assertThat(measureSleepShare(createOpenLoop(10_000))).isBetween(0.85, 0.95);
    }

    @Test
    void doesNotPaceALowRate() {
        assertThat(measureSleepShare(createOpenLoop(2000))).isZero();
    }

    @Test
    void stopsPacingCallersThatWaitForEachResponse() {
        assertThat(measureSleepShare(_ -> 1)).isLessThan(0.015);
        assertThat(measureSleepShare(_ -> 64)).isLessThan(0.015);
    }

    @Test
    void saturationIntervalAlsoPacesCallersThatWait() {
        pacer.setSaturationIntervalNanos(MILLI_NANOS);
        assertThat(measureSleepShare(_ -> 1)).isGreaterThan(0.9);
    }

    @Test
    void stopsPacingWhenIdle() {
        measureSleepShare(createOpenLoop(10_000));
        assertThat(measureSleepShare(_ -> 0)).isZero();
    }

    @Test
    void doesNotPaceWithAnIntervalOfZero() {
        pacer.setIntervalNanos(0);
        assertThat(measureSleepShare(createOpenLoop(100_000))).isZero();
    }

    @Test
    void limitsTheInterval() {
        pacer.setIntervalNanos(Long.MAX_VALUE);
        assertThat(measureSleepShare(createOpenLoop(10_000))).isPositive();
    }

    private static LongToDoubleFunction createOpenLoop(int requestsPerSecond) {
        return elapsedNanos -> elapsedNanos * requestsPerSecond / 1e9;
    }

    /** Returns the share of the time that the loop sleeps, if {@code load} gives the requests in an iteration of some length. */
    private double measureSleepShare(LongToDoubleFunction load) {
        long totalSleepNanos = 0;
        double requestCount = 0;
        long endNanos = nowNanos + RUN_NANOS;
        while (nowNanos < endNanos) {
            long sleepNanos = pacer.computeSleepNanos(nowNanos, nowNanos / MILLI_NANOS);
            assertThat(sleepNanos).isBetween(0L, PollPacer.MAX_INTERVAL_NANOS);
            totalSleepNanos += sleepNanos;
            nowNanos += sleepNanos + ITERATION_NANOS;
            for (requestCount += load.applyAsDouble(sleepNanos + ITERATION_NANOS); requestCount >= 1; requestCount--) {
                detector.recordRequest();
            }
        }
        return (double) totalSleepNanos / RUN_NANOS;
    }
}
