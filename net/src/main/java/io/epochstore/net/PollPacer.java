package io.epochstore.net;

import java.util.concurrent.TimeUnit;

/**
 * Decides how long a busy loop sleeps before it polls its sockets again. The requests of one interval then share a wake-up, and
 * their responses a packet. See {@code journal/batching.md}.
 *
 * <p>Callers that wait for each response would lose throughput instead. So each cycle begins without pacing, to measure the
 * request rate, and pacing stops for the rest of the cycle once the rate falls below that reference. Cycles follow the wall
 * clock, since a node sees its callers' full rate only while no other node delays them.
 */
final class PollPacer {
    static final long CYCLE_MILLIS = 1000;

    /** A sleep also delays heartbeats and timers. */
    static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final long REFERENCE_MILLIS = 50;

    /** Below this many requests in an interval, pacing saves too little to justify its latency. */
    private static final int MIN_BATCH_REQUEST_COUNT = 4;

    private static final double MIN_RATE_RATIO = 0.9;

    /** Independent callers may fall behind the reference by the requests of this time, for example in a garbage collection. */
    private static final long JITTER_MILLIS = 8;

    private long intervalNanos;
    private long cycleIndex;
    private long requestCount;
    private long referenceRequestCount;
    private boolean isSuspended;
    private long lastPollNanos;

    /** An interval of 0 turns pacing off. */
    void setIntervalNanos(long newIntervalNanos) {
        intervalNanos = Math.min(newIntervalNanos, MAX_INTERVAL_NANOS);
    }

    void recordRequest() {
        requestCount++;
    }

    /** Called when the loop has no work left. Returns 0 if it should wait for its next event as usual. */
    long computeSleepNanos(long nowNanos, long wallClockMillis) {
        long sleepNanos =
                isPacing(wallClockMillis) ? Math.clamp(lastPollNanos + intervalNanos - nowNanos, 0, intervalNanos) : 0;
        lastPollNanos = nowNanos + sleepNanos;
        return sleepNanos;
    }

    private boolean isPacing(long wallClockMillis) {
        if (wallClockMillis / CYCLE_MILLIS != cycleIndex) {
            cycleIndex = wallClockMillis / CYCLE_MILLIS;
            requestCount = 0;
            referenceRequestCount = 0;
            isSuspended = false;
        }
        long pacedMillis = wallClockMillis % CYCLE_MILLIS - REFERENCE_MILLIS;
        if (pacedMillis < 0) {
            referenceRequestCount = requestCount;
            return false;
        }
        double requestsPerMilli = (double) referenceRequestCount / REFERENCE_MILLIS;
        isSuspended |= requestsPerMilli * intervalNanos < TimeUnit.MILLISECONDS.toNanos(MIN_BATCH_REQUEST_COUNT)
                || requestCount - referenceRequestCount
                        < MIN_RATE_RATIO * requestsPerMilli * (pacedMillis - JITTER_MILLIS);
        return !isSuspended;
    }
}
