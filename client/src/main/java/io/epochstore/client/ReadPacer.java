package io.epochstore.client;

import io.epochstore.core.Limits;
import java.util.concurrent.TimeUnit;

/**
 * Adapts large reads to the speed of the client's link. A download's window starts small and grows while responses are prompt,
 * so a slow client never leaves whole chunks unsent in a node's memory. See {@code journal/large-reads.md}.
 */
final class ReadPacer {
    private static final int MIN_WINDOW_BYTES = Limits.MAX_INLINE_BYTES;
    private static final int MAX_WINDOW_BYTES = Limits.UPLOAD_WINDOW_CHUNKS * Limits.CHUNK_BYTES;
    private static final int GROWTH_FACTOR = 4;
    private static final long PROMPT_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long SLOW_LATENCY_NANOS = GROWTH_FACTOR * PROMPT_LATENCY_NANOS;
    private static final long MIN_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int DELAY_PER_MEAN_LATENCY = 3;
    private static final int MEAN_SAMPLE_COUNT = 16;

    private final long maxHedgeDelayNanos;
    private int windowBytes = MIN_WINDOW_BYTES;
    private long meanLatencyNanos;
    private int sampleCount;

    ReadPacer(long timeoutNanos) {
        maxHedgeDelayNanos = Math.max(MIN_HEDGE_DELAY_NANOS, timeoutNanos / 10);
    }

    /** Records the latency of the request that has completed a read of {@code byteCount} bytes. */
    void recordLatency(int byteCount, long latencyNanos) {
        sampleCount = Math.min(sampleCount + 1, MEAN_SAMPLE_COUNT);
        meanLatencyNanos += (latencyNanos - meanLatencyNanos) / sampleCount;
        if (latencyNanos < PROMPT_LATENCY_NANOS) {
            windowBytes = Math.min(windowBytes + (GROWTH_FACTOR - 1) * byteCount, MAX_WINDOW_BYTES);
        } else if (latencyNanos > SLOW_LATENCY_NANOS) {
            windowBytes = Math.max(windowBytes - byteCount / 2, MIN_WINDOW_BYTES);
        }
    }

    long getHedgeDelayNanos() {
        return Math.clamp(DELAY_PER_MEAN_LATENCY * meanLatencyNanos, MIN_HEDGE_DELAY_NANOS, maxHedgeDelayNanos);
    }

    /** Returns the budget of one download, which limits {@code budget} to the window. */
    ChunkBudget limitBudget(ChunkBudget budget) {
        return new ChunkBudget() {
            private int reservedBytes;

            @Override
            public int reserveChunk(int maxLength, boolean isRequired) {
                int length = Math.min(maxLength, windowBytes);
                int reservedLength = isRequired || reservedBytes + length <= windowBytes
                        ? budget.reserveChunk(length, isRequired)
                        : 0;
                reservedBytes += reservedLength;
                return reservedLength;
            }

            @Override
            public void releaseChunk(int length) {
                reservedBytes -= length;
                budget.releaseChunk(length);
            }
        };
    }
}
