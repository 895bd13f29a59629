package io.epochstore.bench;

import java.util.concurrent.TimeUnit;

/** Monotonic time since the start of the first timed phase. It is negative during the warm-up. */
public record RunClock(long originNanos) {
    public static final long NANOS_PER_SECOND = 1_000_000_000L;

    public static RunClock createStartingIn(double seconds) {
        return new RunClock(System.nanoTime() + toNanos(seconds));
    }

    public static long toNanos(double seconds) {
        return Math.round(seconds * NANOS_PER_SECOND);
    }

    public static double toSeconds(long nanos) {
        return (double) nanos / NANOS_PER_SECOND;
    }

    public long readNanos() {
        return System.nanoTime() - originNanos;
    }

    public void sleepUntil(long nanos) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(nanos - readNanos());
    }
}
