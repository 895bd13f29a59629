package io.epochstore.net;

import java.util.concurrent.TimeUnit;

/**
 * Decides how long a busy loop sleeps before it polls its sockets again. The requests of one interval then share a wake-up. It is off
 * by default, since it delays every step of an operation, and saves CPU time only on a loop that is idle between most packets. Turn
 * it on where many clients each send few requests, and CPU time matters more than latency. See {@code journal/batching.md}.
 */
final class PollPacer {
    /** A sleep also delays heartbeats and timers. */
    static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Below this many requests in an interval, pacing saves too little to justify its latency. */
    private static final int MIN_BATCH_REQUEST_COUNT = 4;

    private final OpenLoopDetector detector;
    private long intervalNanos;
    private long lastPollNanos;
    private volatile long saturationIntervalNanos;

    PollPacer(OpenLoopDetector detector) {
        this.detector = detector;
    }

    /** An interval of 0 turns pacing off. */
    void setIntervalNanos(long newIntervalNanos) {
        intervalNanos = Math.min(newIntervalNanos, MAX_INTERVAL_NANOS);
    }

    /** Sets an interval that applies to any callers, or 0. May be called from any thread. */
    void setSaturationIntervalNanos(long newIntervalNanos) {
        saturationIntervalNanos = Math.min(newIntervalNanos, MAX_INTERVAL_NANOS);
    }

    boolean isEnabled() {
        return intervalNanos > 0 || saturationIntervalNanos > 0;
    }

    /** Called when the loop has no work left. Returns 0 if it should wait for its next event as usual. */
    long computeSleepNanos(long nowNanos, long wallClockMillis) {
        boolean isPacing = detector.getIndependentRate(wallClockMillis) * intervalNanos
                >= TimeUnit.MILLISECONDS.toNanos(MIN_BATCH_REQUEST_COUNT);
        long periodNanos = Math.max(isPacing ? intervalNanos : 0, saturationIntervalNanos);
        long sleepNanos = Math.clamp(lastPollNanos + periodNanos - nowNanos, 0, periodNanos);
        lastPollNanos = nowNanos + sleepNanos;
        return sleepNanos;
    }
}
