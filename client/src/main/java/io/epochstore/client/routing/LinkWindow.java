package io.epochstore.client.routing;

import io.epochstore.core.rpc.SentRequest;
import io.epochstore.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Limits one client's small reads at all nodes together while its link is congested. The nodes' {@link RequestWindow}s never bind a client that
 * has few reads at each node, and many such clients fill a shared link until TCP loses most of their responses' time in backoffs.
 * The limit is what the client's recent rate needs at an acceptable latency. Slow nodes, disks or CPUs set none. See
 * {@code journal/bugs/reads-fail-briefly-after-surge.md} and {@code journal/bugs/slow-machines-throttle-reads.md}.
 */
public final class LinkWindow {
    private static final long MAX_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final double RATE_DECAY_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long RATE_UPDATE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A latency that has lasted for two such periods counts as that of the path. */
    private static final long BASE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(15);

    private static final long CONGESTION_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The link is congested once it has delayed this share of the recent reads. A smaller one has met slow machines on the other side. */
    private static final double MIN_CONGESTED_READ_SHARE = 0.15;

    /** A connection that has been idle for longer may wait for its node, so its state says nothing about the link. */
    private static final long MAX_ARRIVAL_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A read that has waited longer adds slots, so the clients with the longest backlogs get more of the link. */
    private static final long ORDINARY_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1200);

    private static final long WAIT_NANOS_PER_SLOT = TimeUnit.MILLISECONDS.toNanos(600);

    /**
     * The waiting reads that the recent rate cannot serve within this time fail early. Otherwise they would fail at their timeout, and
     * take with them reads that start after the overload has ended.
     */
    private static final double MAX_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(3000);

    /** A stalled connection lowers the rate for a moment, which must not shed a short queue. */
    private static final int MIN_BACKLOG_COUNT = 11;

    /** A timer that runs later than this shows that the client lacks CPU time, which also delays its packets and acknowledgments. */
    private static final long MAX_TIMER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long STARVATION_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A starved client gets the slots that its long-term rate needs at this latency. A surge above that rate is still limited. */
    private static final double STARVED_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private static final double LONG_TERM_DECAY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final int MAX_NARROW_SLOT_COUNT = 4;
    private static final int UNLIMITED = Integer.MAX_VALUE;

    private final EventLoop loop;
    private final WaiterQueue waiters = new WaiterQueue();
    private int slotLimit = UNLIMITED;
    private int usedSlotCount;
    private boolean isCallingWaiters;
    private boolean isCheckScheduled;
    private long linkCheckNanos;
    private boolean wasLastCheckCongested;
    private long congestionEndNanos;
    private long starvationEndNanos;

    private double decayedReadCount;
    private double decayedCongestedReadCount;
    private double longTermReadCount;

    /** The time that {@link #longTermReadCount} covers, with the same decay. */
    private double longTermNanos;

    private long decayNanos;
    private long periodStartNanos;
    private long periodMinLatencyNanos = Long.MAX_VALUE;
    private long baseLatencyNanos = Long.MAX_VALUE;

    LinkWindow(EventLoop loop) {
        this.loop = loop;
        decayNanos = loop.readNanos();
        periodStartNanos = decayNanos;
        linkCheckNanos = decayNanos - CHECK_INTERVAL_NANOS;
        congestionEndNanos = decayNanos;
        starvationEndNanos = decayNanos;
    }

    /** Whether a new read must wait. */
    public boolean isFull() {
        return (usedSlotCount >= slotLimit && usedSlotCount >= countStarvedReads(STARVED_LATENCY_NANOS))
                || !waiters.isEmpty();
    }

    /** Whether the link has lately delayed many reads. A late answer then says nothing about its node. */
    boolean isCongested() {
        return loop.readNanos() - congestionEndNanos < 0;
    }

    /** Whether so few reads may be in flight that one stalled connection stops most of them. */
    boolean isNarrow() {
        return slotLimit <= MAX_NARROW_SLOT_COUNT;
    }

    public void addWaiter(RequestWindow.Waiter waiter) {
        waiters.addWaiter(waiter);
        scheduleCheck();
    }

    /** Takes the slot of one read, even of a full window. */
    public void acquireSlot() {
        usedSlotCount++;
    }

    public void releaseSlot() {
        usedSlotCount--;
        if (!waiters.isEmpty()) {
            callWaiters();
        }
    }

    private void scheduleCheck() {
        if (!isCheckScheduled && !waiters.isEmpty()) {
            isCheckScheduled = true;
            long dueNanos = loop.readNanos() + CHECK_INTERVAL_NANOS;
            loop.schedule(CHECK_INTERVAL_NANOS, () -> {
                if (loop.readNanos() - dueNanos > MAX_TIMER_DELAY_NANOS) {
                    starvationEndNanos = loop.readNanos() + STARVATION_EXPIRY_NANOS;
                }
                isCheckScheduled = false;
                callWaiters();
                shedBacklog();
                scheduleCheck();
            });
        }
    }

    private void callWaiters() {
        if (isCallingWaiters) {
            return;
        }
        isCallingWaiters = true;
        try {
            for (long nowNanos = loop.readNanos(); mayCallWaiter(nowNanos); ) {
                waiters.grantSlot(nowNanos);
            }
        } finally {
            isCallingWaiters = false;
        }
    }

    private void shedBacklog() {
        int maxCount = (int) Math.max(MIN_BACKLOG_COUNT, decayedReadCount * MAX_BACKLOG_NANOS / RATE_DECAY_NANOS);
        waiters.shedExcess(
                Math.max(maxCount, countStarvedReads(MAX_BACKLOG_NANOS)), ORDINARY_WAIT_NANOS, loop.readNanos());
    }

    private boolean mayCallWaiter(long nowNanos) {
        long extraSlotCount =
                Math.max(0, waiters.getMaxWaitNanos(nowNanos) - ORDINARY_WAIT_NANOS) / WAIT_NANOS_PER_SLOT;
        return !waiters.isEmpty()
                && usedSlotCount < Math.max(slotLimit + extraSlotCount, countStarvedReads(STARVED_LATENCY_NANOS));
    }

    /**
     * Returns the reads of {@code durationNanos} at the long-term rate if the client is starved, and otherwise 0. Its latency then does not
     * fall with fewer reads in flight, so a limit that follows the recent rate would lower that rate, and with it the limit.
     */
    private int countStarvedReads(double durationNanos) {
        return loop.readNanos() - starvationEndNanos < 0
                ? (int) (longTermReadCount * durationNanos / Math.max(longTermNanos, RATE_DECAY_NANOS))
                : 0;
    }

    /**
     * Records the request that has completed a read, and the mean latency of the recent ones.
     *
     * @param wasCounted whether {@link #checkPendingRead} has counted the read as delayed by the link
     */
    void recordRead(SentRequest request, boolean wasCounted, long meanLatencyNanos, long nowNanos) {
        long latencyNanos = nowNanos - request.sendNanos();
        decayCounts(nowNanos);
        decayedReadCount++;
        longTermReadCount++;
        if (nowNanos - periodStartNanos >= BASE_PERIOD_NANOS) {
            periodStartNanos = nowNanos;
            baseLatencyNanos = periodMinLatencyNanos;
            periodMinLatencyNanos = Long.MAX_VALUE;
        }
        periodMinLatencyNanos = Math.min(periodMinLatencyNanos, latencyNanos);
        baseLatencyNanos = Math.min(baseLatencyNanos, latencyNanos);
        if (!wasCounted && isAboveTarget(latencyNanos) && checkCongestion(request, nowNanos)) {
            countCongestedRead(nowNanos);
        }
        slotLimit = isAboveTarget(meanLatencyNanos) && isCongested() ? computeSlotLimit() : UNLIMITED;
    }

    /**
     * Returns whether the link is delaying the response that is arriving for {@code request}, and then counts that read. At the start of
     * a surge no read completes for over a second, in which an open window would put the whole backlog on the link.
     */
    public boolean checkPendingRead(SentRequest request) {
        long nowNanos = loop.readNanos();
        if (!isAboveTarget(nowNanos - request.sendNanos())
                || request.getIdleNanos(nowNanos) > MAX_ARRIVAL_GAP_NANOS
                || !checkCongestion(request, nowNanos)) {
            return false;
        }
        decayCounts(nowNanos);
        if (countCongestedRead(nowNanos)) {
            slotLimit = computeSlotLimit();
        }
        return true;
    }

    private boolean isAboveTarget(long latencyNanos) {
        return latencyNanos - MAX_QUEUEING_NANOS > baseLatencyNanos;
    }

    private int computeSlotLimit() {
        return 1 + (int) (decayedReadCount * (baseLatencyNanos + MAX_QUEUEING_NANOS) / RATE_DECAY_NANOS);
    }

    private void decayCounts(long nowNanos) {
        if (nowNanos - decayNanos >= RATE_UPDATE_NANOS) {
            double factor = StrictMath.exp((decayNanos - nowNanos) / RATE_DECAY_NANOS);
            decayedReadCount *= factor;
            decayedCongestedReadCount *= factor;
            double longTermFactor = StrictMath.exp((decayNanos - nowNanos) / LONG_TERM_DECAY_NANOS);
            longTermReadCount *= longTermFactor;
            longTermNanos = LONG_TERM_DECAY_NANOS + (longTermNanos - LONG_TERM_DECAY_NANOS) * longTermFactor;
            decayNanos = nowNanos;
        }
    }

    /** Returns whether such reads have now reached {@link #MIN_CONGESTED_READ_SHARE}. */
    private boolean countCongestedRead(long nowNanos) {
        decayedCongestedReadCount++;
        boolean hasReachedShare = decayedCongestedReadCount >= MIN_CONGESTED_READ_SHARE * decayedReadCount;
        if (hasReachedShare) {
            congestionEndNanos = nowNanos + CONGESTION_EXPIRY_NANOS;
        }
        return hasReachedShare;
    }

    /** A check takes a system call, so its result stands for the slow reads of the next {@link #CHECK_INTERVAL_NANOS}. */
    private boolean checkCongestion(SentRequest request, long nowNanos) {
        if (nowNanos - linkCheckNanos >= CHECK_INTERVAL_NANOS) {
            linkCheckNanos = nowNanos;
            wasLastCheckCongested = request.transport()
                    .checkLinkCongestion(request.target(), request.lane(), nowNanos - request.sendNanos());
        }
        return wasLastCheckCongested;
    }
}
