package io.epochstore.client.routing;

import java.util.concurrent.TimeUnit;

/** The usual latency of one client's small writes at a node, and the latency at which one counts as late. */
public final class WriteLatency {
    /** Above the usual stalls of a healthy disk, since a late answer costs the node its next third copies. */
    private static final long MIN_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long MAX_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int LATE_PER_MEAN_LATENCY = 3;
    private static final int MEAN_SAMPLE_COUNT = 64;

    private long meanNanos;
    private int sampleCount;

    /** Records the time from a write's start to its second acknowledgment, which one slow member does not raise. */
    public void recordSavedWrite(long latencyNanos) {
        long cappedNanos = Math.min(latencyNanos, getLateNanos());
        sampleCount = Math.min(sampleCount + 1, MEAN_SAMPLE_COUNT);
        meanNanos += (cappedNanos - meanNanos) / sampleCount;
    }

    public long getLateNanos() {
        return sampleCount == 0
                ? MAX_LATE_NANOS
                : Math.clamp(LATE_PER_MEAN_LATENCY * meanNanos, MIN_LATE_NANOS, MAX_LATE_NANOS);
    }
}
