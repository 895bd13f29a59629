package io.epochstore.node.sync;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The rate that the network leaves to a {@link RepairThrottle}. Service times do not show a full link, but the round trips to the
 * sources do, before any packet is lost. While they show a queue, the ceiling is below what arrives: that drains a queue of
 * this node's fetches, and keeps falling if clients want more. See {@code journal/repair-pacing.md}.
 */
final class NetworkBackoff {
    private static final double DELIVERED_SHARE = 0.7;
    private static final double GROWTH_PER_WINDOW = 1.03;

    /** A queue in the network delays every round trip, and a wait for a CPU only some. So one delay alone proves little. */
    private static final int MIN_DELAYED_COUNT = 3;

    /** After this time a longer round trip is taken as that of a new route, and no longer as a queue. */
    private static final long BASE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** The shortest recent round trip to one source, and when it was measured. */
    private record Base(long roundTripNanos, long timeNanos) {}

    private final Map<Integer, Base> basesBySourceId = new HashMap<>();
    private double ceilingBytesPerSecond = Double.POSITIVE_INFINITY;
    private double deliveredBytesPerSecond;
    private long deliveredBytes;

    /** The length of the latest run of delayed round trips. */
    private int delayedCount;

    private boolean hasQueue;

    void recordRoundTrip(int sourceId, long roundTripNanos, long nowNanos, long maxQueueNanos) {
        Base base = basesBySourceId.get(sourceId);
        if (base == null || roundTripNanos <= base.roundTripNanos) {
            basesBySourceId.put(sourceId, new Base(roundTripNanos, nowNanos));
        }
        delayedCount = base != null && roundTripNanos - base.roundTripNanos > maxQueueNanos ? delayedCount + 1 : 0;
        hasQueue = delayedCount >= MIN_DELAYED_COUNT;
    }

    void recordDelivery(long byteCount) {
        deliveredBytes += byteCount;
    }

    /** Evaluates the samples since the last call, {@code elapsedWindows} ago, and returns the ceiling in bytes per second. */
    double updateCeiling(long nowNanos, long elapsedWindows, long elapsedNanos) {
        // One window may hold only a few chunks.
        deliveredBytesPerSecond +=
                (1e9 * (double) deliveredBytes / (double) elapsedNanos - deliveredBytesPerSecond) / 2;
        if (hasQueue) {
            ceilingBytesPerSecond =
                    Math.max(1, Math.min(ceilingBytesPerSecond, DELIVERED_SHARE * deliveredBytesPerSecond));
        } else {
            ceilingBytesPerSecond = Math.max(ceilingBytesPerSecond, DELIVERED_SHARE * deliveredBytesPerSecond)
                    * Math.pow(GROWTH_PER_WINDOW, (double) elapsedWindows);
        }
        basesBySourceId.values().removeIf(base -> nowNanos - base.timeNanos > BASE_LIFETIME_NANOS);
        deliveredBytes = 0;
        hasQueue = false;
        return ceilingBytesPerSecond;
    }
}
