package io.epochstore.net;

import java.util.concurrent.TimeUnit;

/**
 * How long a connection to one endpoint may stay silent after a request has timed out. TCP would wait for minutes. If the
 * replacement of a silent connection is silent too, the server is probably overloaded, and further handshakes would add to its load.
 */
final class SilenceTimeout {
    private static final long MIN_NANOS = TimeUnit.SECONDS.toNanos(1);
    static final long MAX_NANOS = TimeUnit.SECONDS.toNanos(16);
    private static final int GROWTH_FACTOR = 4;

    /** A TLS handshake may wait in the server's queue, and a new connection would only join its end. */
    private static final long MIN_TLS_HANDSHAKE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long RESET_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private long timeoutNanos = MIN_NANOS;
    private long lastExpiryNanos;

    /** Returns whether a connection that has been silent since {@code startNanos} must be closed, and records it if so. */
    boolean checkExpiry(long startNanos, long nowNanos, boolean isInTlsHandshake) {
        if (startNanos - lastExpiryNanos >= RESET_DELAY_NANOS) {
            timeoutNanos = MIN_NANOS;
        }
        if (nowNanos - startNanos < Math.max(timeoutNanos, isInTlsHandshake ? MIN_TLS_HANDSHAKE_NANOS : 0)) {
            return false;
        }
        timeoutNanos = Math.min(GROWTH_FACTOR * timeoutNanos, MAX_NANOS);
        lastExpiryNanos = nowNanos;
        return true;
    }
}
