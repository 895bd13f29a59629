package io.epochstore.ledger.raft.rpc;

import java.time.Duration;
import java.util.Arrays;

/** The lasting round trip to the slowest member that answers. A pause delays only one sample, and so has no effect. Thread-safe. */
final class RoundTripEstimator {
    static final Duration MAX_ROUND_TRIP = Duration.ofSeconds(3);

    private static final int SAMPLE_COUNT = 3;

    /** Ratis reads its minimum and its maximum timeout separately, and fails if the second is then the lower one. */
    private static final long MAX_DECREASE_NANOS = Duration.ofMillis(50).toNanos();

    private final long[] sampleNanos = new long[SAMPLE_COUNT];
    private int nextIndex;
    private volatile long estimateNanos;

    synchronized void recordSample(long roundTripNanos) {
        sampleNanos[nextIndex] = Math.min(roundTripNanos, MAX_ROUND_TRIP.toNanos());
        nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
        estimateNanos = Math.max(Arrays.stream(sampleNanos).min().orElseThrow(), estimateNanos - MAX_DECREASE_NANOS);
    }

    Duration getRoundTrip() {
        return Duration.ofNanos(estimateNanos);
    }
}
