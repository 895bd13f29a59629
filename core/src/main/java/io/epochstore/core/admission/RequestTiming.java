package io.epochstore.core.admission;

import java.util.concurrent.TimeUnit;

/**
 * Carries a request's deadline between two processes whose clocks are unrelated. The client sends its own time and the
 * timeout. The server takes the smallest difference between the clocks that it has seen on the connection for a request that
 * did not wait, as LEDBAT does. Any excess is the request's age, wherever it waited: in the client, the network or the socket.
 */
public final class RequestTiming {
    private static final long NANOS_PER_MILLI = TimeUnit.MILLISECONDS.toNanos(1);

    /** The smallest difference rises by 1 ms in this time, which covers two clocks that NTP slews in opposite directions. */
    private static final long DRIFT_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Covers the truncation of both clocks, so that the age is never overestimated. */
    private static final int ROUNDING_MILLIS = 2;

    private boolean hasSample;
    private int minOffsetMillis;
    private long minOffsetNanos;

    /** Returns the 8 bytes that accompany a request: the low 32 bits of the time, and the timeout, both in milliseconds. */
    public static long encodeTiming(long nowNanos, long timeoutNanos) {
        return (long) toMillis(nowNanos) << Integer.SIZE
                | Math.clamp(Math.ceilDiv(timeoutNanos, NANOS_PER_MILLI), 0L, (long) Integer.MAX_VALUE);
    }

    static long getTimeoutNanos(long timing) {
        return (timing & Integer.MAX_VALUE) * NANOS_PER_MILLI;
    }

    boolean hasSample() {
        return hasSample;
    }

    /** Returns a lower bound of the time since the client sent the request. */
    long estimateAgeNanos(long timing, long nowNanos) {
        int offsetMillis = toMillis(nowNanos) - (int) (timing >> Integer.SIZE);
        int excessMillis = offsetMillis - minOffsetMillis;
        long ageMillis = excessMillis - (nowNanos - minOffsetNanos) / DRIFT_PERIOD_NANOS;
        if (!hasSample || ageMillis < 0) {
            hasSample = true;
            minOffsetMillis = offsetMillis;
            minOffsetNanos = nowNanos;
            return 0;
        }
        return Math.max(0, ageMillis - ROUNDING_MILLIS) * NANOS_PER_MILLI;
    }

    private static int toMillis(long nanos) {
        return (int) Math.floorDiv(nanos, NANOS_PER_MILLI);
    }
}
