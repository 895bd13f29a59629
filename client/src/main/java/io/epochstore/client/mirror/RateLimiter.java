package io.epochstore.client.mirror;

import java.util.concurrent.TimeUnit;

/** Spaces transfers so that they average a rate. Thread-safe. */
final class RateLimiter {
    /** Unused time counts up to this much, which makes up for late wake-ups. */
    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final long bytesPerSecond;
    private long freeNanos = System.nanoTime();

    /** A rate of 0 is unlimited. */
    RateLimiter(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Returns the nanoseconds until the reserved bytes have had their time. */
    synchronized long getDebtNanos() {
        return bytesPerSecond == 0 ? 0 : Math.max(freeNanos - System.nanoTime(), 0);
    }

    /** Returns the nanoseconds after which {@code byteCount} bytes may move. */
    synchronized long reserveBytes(long byteCount) {
        if (bytesPerSecond == 0 || byteCount <= 0) {
            return 0;
        }
        long nowNanos = System.nanoTime();
        long delayNanos = Math.max(freeNanos - nowNanos, -MAX_CREDIT_NANOS) + (long) (1e9 * byteCount / bytesPerSecond);
        freeNanos = nowNanos + delayNanos;
        return Math.max(delayNanos, 0);
    }
}
