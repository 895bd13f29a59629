package io.epochstore.client;

import io.epochstore.core.Limits;
import io.epochstore.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Predicts whether the next blob is too large to be read inline, so that its first request can ask for content. A wrong guess
 * queues a small read behind large responses, so any recent small blob turns the guess off. See {@code journal/large-reads.md}.
 */
final class SizePredictor {
    private static final int MIN_CONSECUTIVE_LARGE_BLOBS = 16;
    private static final long MIN_DURATION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private long consecutiveLargeCount;
    private long firstLargeNanos;

    SizePredictor(EventLoop loop) {
        this.loop = loop;
    }

    void recordSize(long size) {
        if (size <= Limits.MAX_INLINE_BYTES) {
            consecutiveLargeCount = 0;
        } else if (consecutiveLargeCount++ == 0) {
            firstLargeNanos = loop.readNanos();
        }
    }

    boolean expectsLargeBlob() {
        return consecutiveLargeCount >= MIN_CONSECUTIVE_LARGE_BLOBS
                && loop.readNanos() - firstLargeNanos >= MIN_DURATION_NANOS;
    }
}
