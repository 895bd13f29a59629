package io.epochstore.core.rpc;

import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import java.util.concurrent.TimeUnit;

/** Tells an unanswered request that waits for a slow link from one that waits for a silent or stalled server. */
public record SentRequest(Transport transport, Endpoint target, Lane lane, long sendNanos) {
    /** On a saturated link, TCP's retransmission timeouts leave shorter gaps than this. */
    public static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Whether the connection is moving bytes that the request may be waiting for. */
    public boolean isInTransfer(long nowNanos) {
        return hasProgress(1, nowNanos);
    }

    /** As {@link #isInTransfer}, but only once the connection's other requests have had the time to overtake this one. */
    public boolean isInLongTransfer(long nowNanos) {
        return hasProgress(2 * Transport.OVERTAKING_NANOS, nowNanos);
    }

    /** Returns for how long the connection has moved no bytes that the request may be waiting for. */
    public long getIdleNanos(long nowNanos) {
        return nowNanos - transport.getProgressNanos(target, lane, sendNanos);
    }

    private boolean hasProgress(long minAgeNanos, long nowNanos) {
        if (nowNanos - sendNanos < minAgeNanos) {
            return false;
        }
        long progressNanos = transport.getProgressNanos(target, lane, sendNanos);
        return progressNanos - sendNanos >= minAgeNanos && nowNanos - progressNanos < MAX_IDLE_NANOS;
    }
}
