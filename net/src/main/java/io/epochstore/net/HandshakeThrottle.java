package io.epochstore.net;

import java.util.concurrent.TimeUnit;

/**
 * A token bucket for the TLS handshakes of an overloaded server, where a new connection only adds delay. Its capacity lets one burst of
 * connections pass before their clients time out. See {@code journal/surge.md}.
 */
final class HandshakeThrottle {
    static final int BURST_COUNT = 256;
    static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long CAPACITY_NANOS = BURST_COUNT * INTERVAL_NANOS;

    /** The time at which the bucket is full again. */
    private long fullNanos;

    HandshakeThrottle(long nowNanos) {
        fullNanos = nowNanos;
    }

    int countTokens(long nowNanos) {
        return (int) ((CAPACITY_NANOS - Math.max(0, fullNanos - nowNanos)) / INTERVAL_NANOS);
    }

    /** Takes one of the tokens that {@link #countTokens} has reported. */
    void takeToken(long nowNanos) {
        fullNanos = nowNanos + Math.max(0, fullNanos - nowNanos) + INTERVAL_NANOS;
    }
}
