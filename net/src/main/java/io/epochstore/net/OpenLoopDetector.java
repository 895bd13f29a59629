package io.epochstore.net;

/**
 * Tells whether a loop's requests arrive independently of their responses. Only then does delaying them to form batches leave the
 * throughput unchanged. See {@code journal/batching.md}.
 *
 * <p>Each cycle begins with a time in which nothing may be delayed, to measure the request rate. Delays end for the rest of the
 * cycle once the rate falls below that reference. Cycles follow the wall clock, since a process sees its callers' full rate only
 * while no other process delays them.
 */
final class OpenLoopDetector {
    static final long CYCLE_MILLIS = 1000;

    private static final long REFERENCE_MILLIS = 50;
    private static final double MIN_RATE_RATIO = 0.9;

    /** Independent callers may fall behind the reference by the requests of this time, for example in a garbage collection. */
    private static final long JITTER_MILLIS = 8;

    private long cycleIndex;
    private long requestCount;
    private long referenceRequestCount;
    private boolean isSuspended;

    void recordRequest() {
        requestCount++;
    }

    /** Returns the independent requests per millisecond, or 0 if nothing may be delayed now. Must be called in each iteration that has requests. */
    double getIndependentRate(long wallClockMillis) {
        if (wallClockMillis / CYCLE_MILLIS != cycleIndex) {
            cycleIndex = wallClockMillis / CYCLE_MILLIS;
            requestCount = 0;
            referenceRequestCount = 0;
            isSuspended = false;
        }
        long pacedMillis = wallClockMillis % CYCLE_MILLIS - REFERENCE_MILLIS;
        if (pacedMillis < 0) {
            referenceRequestCount = requestCount;
            return 0;
        }
        double requestsPerMilli = (double) referenceRequestCount / REFERENCE_MILLIS;
        isSuspended |= requestCount - referenceRequestCount
                < MIN_RATE_RATIO * requestsPerMilli * (pacedMillis - JITTER_MILLIS);
        return isSuspended ? 0 : requestsPerMilli;
    }
}
