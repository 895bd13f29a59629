package io.epochstore.node.diagnostics;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** The rate of a counter over a sliding window, or since the first reading while that is more recent. */
final class CounterWindow {
    private static final double NANOS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);

    private record Reading(long nanos, long value) {}

    private final long windowNanos;
    private final Deque<Reading> readings = new ArrayDeque<>();

    CounterWindow(long windowNanos) {
        this.windowNanos = windowNanos;
    }

    /** Records the counter's {@code value}, and returns its change per second. */
    double updateRate(long value, long nowNanos) {
        readings.add(new Reading(nowNanos, value));
        while (readings.size() > 2 && nowNanos - readings.getFirst().nanos() > windowNanos) {
            readings.removeFirst();
        }
        Reading first = readings.getFirst();
        return nowNanos == first.nanos() ? 0 : (value - first.value()) * NANOS_PER_SECOND / (nowNanos - first.nanos());
    }
}
