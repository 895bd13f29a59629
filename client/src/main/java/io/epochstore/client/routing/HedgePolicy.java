package io.epochstore.client.routing;

import io.epochstore.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Decides when a read counts as slow, and limits the extra load that hedged reads put on responsive nodes. */
public final class HedgePolicy {
    private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int DELAY_PER_MEAN_LATENCY = 3;
    private static final int MEAN_SAMPLE_COUNT = 128;
    private static final int READS_PER_HEDGE = 10;
    private static final int MAX_CREDITS = 100 * READS_PER_HEDGE;

    /**
     * Time earns credits too, for up to 50 hedges a second. Otherwise a client whose few reads all wait for the budget would never
     * earn any. See {@code journal/restart-overload.md}.
     */
    private static final long NANOS_PER_CREDIT = TimeUnit.MILLISECONDS.toNanos(2);

    /**
     * A client gets this share of those credits in any case, and the rest only up to one for each read that it starts. Otherwise
     * 10,000 slow clients would add 500,000 requests a second to an overloaded cluster. See {@code journal/scale.md}.
     */
    private static final int UNCONDITIONAL_CREDIT_DIVISOR = 10;

    private final EventLoop loop;
    private long meanLatencyNanos;
    private int sampleCount;
    private long credits = MAX_CREDITS;
    private long creditedUntilNanos;
    private long unusedReadCount;

    HedgePolicy(EventLoop loop) {
        this.loop = loop;
        creditedUntilNanos = loop.readNanos();
    }

    public long getDelayNanos() {
        return Math.clamp(DELAY_PER_MEAN_LATENCY * meanLatencyNanos, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
    }

    public void recordReadStart() {
        unusedReadCount = Math.min(unusedReadCount + 1, MAX_CREDITS);
    }

    /** Returns whether the budget permits one more hedge, and charges it if so. */
    public boolean tryAcquireHedge() {
        long intervalNanos = UNCONDITIONAL_CREDIT_DIVISOR * NANOS_PER_CREDIT;
        long intervalCount = (loop.readNanos() - creditedUntilNanos) / intervalNanos;
        creditedUntilNanos += intervalCount * intervalNanos;
        long readCredits = Math.min(unusedReadCount, (UNCONDITIONAL_CREDIT_DIVISOR - 1) * intervalCount);
        unusedReadCount -= readCredits;
        addCredits(intervalCount + readCredits);
        if (credits < READS_PER_HEDGE) {
            return false;
        }
        credits -= READS_PER_HEDGE;
        return true;
    }

    /** Records a read, and returns its latency capped so that the late answers of a paused node barely move a mean. */
    long recordLatency(long latencyNanos) {
        long cappedNanos = Math.min(latencyNanos, 2 * getDelayNanos());
        // The first reads count in full. Otherwise a new client on a slow network would hedge about its first 100.
        sampleCount = Math.min(sampleCount + 1, MEAN_SAMPLE_COUNT);
        meanLatencyNanos += (cappedNanos - meanLatencyNanos) / sampleCount;
        addCredits(1);
        return cappedNanos;
    }

    private void addCredits(long creditCount) {
        credits = Math.min(credits + creditCount, MAX_CREDITS);
    }
}
