package io.epochstore.client.routing;

import java.util.concurrent.TimeUnit;

/**
 * Detects that small reads queue in a node's loop. A write passes through that loop several times and a read once, so the
 * writes' window would shrink first unless the reads yielded. A slow sync delays no read, and a long link counts as no queue.
 */
final class ReadDelayDetector {
    private static final long MAX_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A delay that lasts this long although the window shrinks is not this client's queue. */
    private static final long BASE_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private long baseLatencyNanos = Long.MAX_VALUE;
    private long lastPromptNanos;

    /** Records an answered read, and returns whether it has queued for too long. */
    boolean recordRead(long latencyNanos, long nowNanos) {
        if (latencyNanos < baseLatencyNanos || nowNanos - lastPromptNanos >= BASE_EXPIRY_NANOS) {
            baseLatencyNanos = latencyNanos;
        }
        if (latencyNanos - baseLatencyNanos > MAX_QUEUEING_NANOS) {
            return true;
        }
        lastPromptNanos = nowNanos;
        return false;
    }
}
