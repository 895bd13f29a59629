package io.epochstore.node.replica;

import io.epochstore.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Slows a node's uploads while its small writes wait for the disk, by spacing the responses to their chunks. A device that is
 * saturated by uploads takes hundreds of milliseconds for an fsync. See {@code journal/upload-flow-control.md}.
 */
public final class UploadPacer {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MIN_SLOW_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** A write is slow if it also takes this many times as long as the fastest recent one. */
    private static final int SLOW_LATENCY_FACTOR = 4;

    private static final long SPACING_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Leaves uploads 50 MiB/s, at which all granted chunks are still answered well within their timeout. */
    private static final long MAX_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int DECAY_DIVISOR = 32;

    private final EventLoop loop;
    private long baseLatencyNanos = MIN_SLOW_LATENCY_NANOS;
    private long maxLatencyNanos;
    private long spacingNanos;
    private long nextChunkNanos;

    public UploadPacer(EventLoop loop) {
        this.loop = loop;
        nextChunkNanos = loop.readNanos();
    }

    public void start() {
        loop.scheduleRepeating(INTERVAL_NANOS, this::adjustSpacing);
    }

    /** Records how long a small write has waited for the disk. */
    public void recordWriteLatency(long latencyNanos) {
        maxLatencyNanos = Math.max(maxLatencyNanos, latencyNanos);
    }

    /** Runs {@code answerChunk} now, or at the next free time. */
    void paceChunk(Runnable answerChunk) {
        long nowNanos = loop.readNanos();
        long delayNanos = Math.max(0, nextChunkNanos - nowNanos);
        nextChunkNanos = nowNanos + delayNanos + spacingNanos;
        if (delayNanos == 0) {
            answerChunk.run();
        } else {
            loop.schedule(delayNanos, answerChunk);
        }
    }

    private void adjustSpacing() {
        boolean isSlow = maxLatencyNanos > Math.max(MIN_SLOW_LATENCY_NANOS, SLOW_LATENCY_FACTOR * baseLatencyNanos);
        spacingNanos = isSlow
                ? Math.min(spacingNanos * 5 / 4 + SPACING_STEP_NANOS, MAX_SPACING_NANOS)
                : spacingNanos - Math.ceilDiv(spacingNanos, DECAY_DIVISOR);
        if (maxLatencyNanos > 0) {
            // It rises slowly, so that a disk which is always slow does not keep uploads at their lowest rate.
            baseLatencyNanos = Math.min(maxLatencyNanos, baseLatencyNanos + baseLatencyNanos / 512 + 1);
        }
        maxLatencyNanos = 0;
    }
}
