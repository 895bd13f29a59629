package io.epochstore.client.routing;

import io.epochstore.core.Limits;
import io.epochstore.core.rpc.SentRequest;
import io.epochstore.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether a read may ask another node while its last request is pending. If the client's link is saturated, every node looks
 * slow or silent, and a second copy of each response keeps the link saturated. See {@code journal/bugs/read-retries-sustain-overload.md}.
 */
public final class DuplicateReadPolicy {
    /** Above this mean latency of the requests that complete small reads, another node is unlikely to be faster. */
    private static final long CONGESTED_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    /** This many duplicates without any answer show congestion too, before the first slow answer does. Two nodes may be silent. */
    private static final int MAX_UNANSWERED_DUPLICATES = 3;

    private static final int DELAY_PER_MEAN_LATENCY = 3;

    /** At the start of a surge the mean is still that of the idle link, and {@link LinkWindow} needs this time for its evidence. */
    private static final long MIN_CONGESTED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** The mean rises within a few reads, since a client may start only one a second. */
    private static final int RISING_SAMPLE_COUNT = 2;

    private static final int FALLING_SAMPLE_COUNT = 8;
    private static final long MEAN_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** One byte of large reads, or one small read of a congested client, may be requested twice for this many that have arrived. */
    private static final int READS_PER_DUPLICATE = 10;

    /** Small reads also earn one duplicate in this time, so that a client with few of them can leave a silent node. */
    private static final double NANOS_PER_DUPLICATE = TimeUnit.SECONDS.toNanos(5);

    /** Their credit decays with this time constant. Many slow clients would otherwise save up minutes of their link's capacity. */
    private static final double CREDIT_DECAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final double IDLE_CREDIT = CREDIT_DECAY_NANOS / NANOS_PER_DUPLICATE;

    /** After this silence TCP has lost two retransmissions, and a new request to another node is faster than its next one. */
    private static final long TCP_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

    private static final long MAX_CREDIT_BYTES = 32L * Limits.CHUNK_BYTES;

    private final EventLoop loop;
    private final LinkWindow linkWindow;
    private long meanLatencyNanos;
    private long lastLatencyNanos;
    private long lastSampleNanos;
    private int unansweredDuplicateCount;
    private long lastDuplicateNanos;
    private double smallReadCredit = IDLE_CREDIT;
    private long creditNanos;
    private long creditBytes = Limits.MAX_INLINE_BYTES;

    DuplicateReadPolicy(EventLoop loop, LinkWindow linkWindow) {
        this.linkWindow = linkWindow;
        this.loop = loop;
        creditNanos = loop.readNanos();
    }

    /**
     * Records the first answer with content to a small read. Later ones say nothing about the fastest node.
     *
     * @param wasCounted whether {@link LinkWindow#checkPendingRead} has counted the read as delayed by the link
     */
    public void recordSmallRead(SentRequest request, boolean wasCounted) {
        long nowNanos = loop.readNanos();
        long oldNanos = getMeanLatencyNanos();
        lastLatencyNanos = nowNanos - request.sendNanos();
        long changeNanos = lastLatencyNanos - oldNanos;
        meanLatencyNanos = oldNanos + changeNanos / (changeNanos > 0 ? RISING_SAMPLE_COUNT : FALLING_SAMPLE_COUNT);
        lastSampleNanos = nowNanos;
        linkWindow.recordRead(request, wasCounted, meanLatencyNanos, nowNanos);
        unansweredDuplicateCount = 0;
        if (nowNanos - creditNanos >= SentRequest.MAX_IDLE_NANOS) {
            decayCredit();
        }
        smallReadCredit += 1.0 / READS_PER_DUPLICATE;
    }

    /** Whether all nodes answer small reads slowly, or not at all. */
    public boolean isCongested() {
        return hasSlowAnswers()
                || (linkWindow.isNarrow() && linkWindow.isCongested())
                || (unansweredDuplicateCount >= MAX_UNANSWERED_DUPLICATES
                        && loop.readNanos() - lastDuplicateNanos < MEAN_EXPIRY_NANOS);
    }

    /** Whether small reads take over {@code latencyNanos} on average, and the last one shows that the cause persists. */
    public boolean isSlowerThan(long latencyNanos) {
        return getMeanLatencyNanos() > latencyNanos && lastLatencyNanos > CONGESTED_LATENCY_NANOS;
    }

    /** Returns how long a node may be silent only because the client is congested, or 0. */
    long getCongestionDelayNanos() {
        return isCongested() ? DELAY_PER_MEAN_LATENCY * getMeanLatencyNanos() : 0;
    }

    public void chargeSmallDuplicate() {
        smallReadCredit -= isCongested() ? 1 : 0;
        unansweredDuplicateCount = Math.min(unansweredDuplicateCount + 1, MAX_UNANSWERED_DUPLICATES);
        lastDuplicateNanos = loop.readNanos();
    }

    /** A read that {@code isLate} must reach every node in time, unless slow answers show that the link is the cause. */
    public boolean mayDuplicateSmallRead(SentRequest pending, boolean isLate) {
        if (!(isLate ? hasSlowAnswers() : isCongested())) {
            return true;
        }
        long nowNanos = loop.readNanos();
        if (linkWindow.isNarrow()) {
            // The window bounds these duplicates, and its other reads wait behind this one.
            return pending.getIdleNanos(nowNanos) >= TCP_BACKOFF_NANOS;
        }
        long ageNanos = nowNanos - pending.sendNanos();
        boolean isOverdue = ageNanos >= Math.max(MIN_CONGESTED_DELAY_NANOS, getCongestionDelayNanos())
                || (ageNanos >= SentRequest.MAX_IDLE_NANOS && !pending.isInTransfer(nowNanos));
        return isOverdue && decayCredit() >= 1;
    }

    public void recordBulkRead(int byteCount) {
        creditBytes = Math.min(creditBytes + byteCount / READS_PER_DUPLICATE, MAX_CREDIT_BYTES);
    }

    public void chargeBulkDuplicate(int byteCount) {
        creditBytes = Math.max(creditBytes - byteCount, -Limits.CHUNK_BYTES);
    }

    /** Without credit, only a request whose connection is idle after {@code hedgeDelayNanos} is duplicated. */
    public boolean mayDuplicateBulkRead(SentRequest pending, long hedgeDelayNanos) {
        long nowNanos = loop.readNanos();
        return creditBytes > 0
                || (nowNanos - pending.sendNanos() >= hedgeDelayNanos && !pending.isInTransfer(nowNanos));
    }

    private boolean hasSlowAnswers() {
        return meanLatencyNanos > CONGESTED_LATENCY_NANOS && getMeanLatencyNanos() > 0;
    }

    private double decayCredit() {
        long nowNanos = loop.readNanos();
        double factor = StrictMath.exp((creditNanos - nowNanos) / CREDIT_DECAY_NANOS);
        smallReadCredit = IDLE_CREDIT + (smallReadCredit - IDLE_CREDIT) * factor;
        creditNanos = nowNanos;
        return smallReadCredit;
    }

    private long getMeanLatencyNanos() {
        return loop.readNanos() - lastSampleNanos < MEAN_EXPIRY_NANOS ? meanLatencyNanos : 0;
    }
}
