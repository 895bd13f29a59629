package io.epochstore.net;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The pause between the connections to one endpoint. It is random, so that clients that failed together do not retry together. */
final class ReconnectBackoff {
    private static final long MIN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A refused connection costs the server nothing, and a short pause finds it soon after its restart. */
    private static final long MAX_CONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    static final long MAX_NANOS = TimeUnit.SECONDS.toNanos(2);

    /**
     * From there on a client's pause stays at about a tenth of the outage so far. Clients are many, so that also spreads their
     * handshakes once the server is back.
     */
    private static final double CLIENT_GROWTH_FACTOR = 1.08;

    private final boolean isClient;
    private long limitNanos;

    ReconnectBackoff(boolean isClient) {
        this.isClient = isClient;
    }

    /** Returns the pause after another failure: between half and all of a limit that grows. */
    long drawDelayNanos(RandomGenerator random, boolean hasFailedInTlsHandshake) {
        if (hasFailedInTlsHandshake) {
            limitNanos = Math.clamp(2 * limitNanos, MAX_CONNECT_NANOS, MAX_NANOS);
        } else if (isClient && limitNanos >= MAX_CONNECT_NANOS) {
            limitNanos = Math.min((long) (CLIENT_GROWTH_FACTOR * limitNanos), MAX_NANOS);
        } else {
            limitNanos = Math.clamp(2 * limitNanos, MIN_NANOS, MAX_CONNECT_NANOS);
        }
        return random.nextLong(limitNanos / 2, limitNanos + 1);
    }

    void reset() {
        limitNanos = 0;
    }
}
