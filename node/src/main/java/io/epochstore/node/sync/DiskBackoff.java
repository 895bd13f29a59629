package io.epochstore.node.sync;

/**
 * The share of its floor that a {@link RepairThrottle} may use. On a saturated disk, any excess of bytes makes the queue of
 * small writes grow without bound, so even the floor must yield. See {@code journal/commit-path.md}.
 */
final class DiskBackoff {
    private static final double MIN_SHARE = 0.125;
    private static final double SHARE_INCREMENT_PER_WINDOW = 0.02;
    private static final int SLOW_LATENCY_FACTOR = 2;

    /** Ends a backoff that does not shorten the queue, since the clients alone then saturate the disk. */
    private static final double BASE_LATENCY_GROWTH_PER_WINDOW = 1.03;

    private double share = 1;
    private double baseLatencyNanos = Double.POSITIVE_INFINITY;
    private double latencySumNanos;
    private int writeCount;

    void recordWriteLatency(long latencyNanos) {
        latencySumNanos += (double) latencyNanos;
        writeCount++;
    }

    /** Whether the writes since the last {@link #updateShare} took longer on average than {@code latencyTargetNanos}. */
    boolean areWritesSlow(long latencyTargetNanos) {
        return latencySumNanos > (double) latencyTargetNanos * writeCount;
    }

    /** Evaluates the writes since the last call, {@code elapsedWindows} ago. Their mean ignores a single short stall. */
    double updateShare(long elapsedWindows, long latencyTargetNanos) {
        double meanNanos = latencySumNanos / Math.max(1, writeCount);
        boolean isSaturated = meanNanos > Math.max((double) latencyTargetNanos, SLOW_LATENCY_FACTOR * baseLatencyNanos);
        share = Math.clamp(
                isSaturated ? share / 2 : share + (double) elapsedWindows * SHARE_INCREMENT_PER_WINDOW, MIN_SHARE, 1);
        if (writeCount > 0) {
            double growth = Math.pow(BASE_LATENCY_GROWTH_PER_WINDOW, (double) elapsedWindows);
            baseLatencyNanos = Math.max(1, Math.min(meanNanos, baseLatencyNanos * growth));
        }
        latencySumNanos = 0;
        writeCount = 0;
        return share;
    }
}
