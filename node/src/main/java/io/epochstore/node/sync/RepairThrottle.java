package io.epochstore.node.sync;

import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.settings.Setting;
import io.epochstore.node.membership.LocalView;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Paces the bytes that this node fetches or verifies. The budget is the ceiling, and the rate of a node without clients.
 * With clients, the rate grows while it is the limit, and halves while requests take longer than {@code
 * repair_latency_target} or the event loop runs late. Its floor rises as long as a backlog lasts, so that repair starts
 * slowly and yet ends under any load. Only a saturated disk or network lowers the floor. A node that serves few reads delays few of the cluster's, and
 * so tolerates more. See {@code journal/repair-pacing.md}.
 */
final class RepairThrottle {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long IN_USE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final double INITIAL_FLOOR_BYTES_PER_SECOND = 3 << 20;
    private static final double URGENT_INITIAL_FLOOR_BYTES_PER_SECOND = 48 << 20;
    private static final double FINAL_FLOOR_BYTES_PER_SECOND = 96 << 20;
    private static final double FLOOR_INCREMENT_BYTES_PER_SECOND = 256 << 10;
    private static final double FLOOR_DECAY_PER_WINDOW = 0.995;
    private static final double RATE_GROWTH_PER_WINDOW = 1.1;

    private static final int LATENCY_TARGET_PER_LOOP_DELAY = 8;
    private static final int REQUESTS_PER_TOLERATED_SLOW_REQUEST = 200;

    private static final int LATENCY_TARGET_PER_NETWORK_QUEUE = 2;
    private static final long NETWORK_SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final double MIN_READ_SHARE = 0.25;

    /** While the event loop runs late, slow writes and pings may only have waited for a CPU, and so lower the floor no further. */
    private static final double FLOOR_SHARE_ON_BUSY_CPUS = 0.75;

    private final EventLoop loop;
    private final NetworkBackoff networkBackoff = new NetworkBackoff();
    private final DiskBackoff diskBackoff = new DiskBackoff();
    private final double minFloorBytesPerSecond;

    private long budgetBytesPerSecond = Setting.REPAIR_NODE_RATE.getDefaultValue();
    private long latencyTargetNanos = Setting.REPAIR_LATENCY_TARGET.getDefaultValue();
    private BooleanSupplier isFloorSuspended = () -> false;
    private double readShare = 1;
    private boolean hasLedgerBudget;
    private boolean hasClients;
    private double floorBytesPerSecond;
    private double rateBytesPerSecond;

    /** The bytes fetched beyond what the rate has allowed so far; negative while there is credit. */
    private double debtBytes;

    private long lastUpdateNanos;
    private long windowStartNanos;
    private long lastNetworkSampleNanos;
    private int requestCount;
    private int slowRequestCount;
    private long maxLoopDelayNanos;
    private long previousMaxLoopDelayNanos;
    private boolean wasLimiting;

    RepairThrottle(EventLoop loop, LocalView view) {
        this(loop, view, INITIAL_FLOOR_BYTES_PER_SECOND);
    }

    private RepairThrottle(EventLoop loop, LocalView view, double minFloorBytesPerSecond) {
        this.loop = loop;
        this.minFloorBytesPerSecond = minFloorBytesPerSecond;

        this.floorBytesPerSecond = minFloorBytesPerSecond;
        this.rateBytesPerSecond = minFloorBytesPerSecond;
        this.lastUpdateNanos = loop.readNanos();
        this.windowStartNanos = lastUpdateNanos;
        this.lastNetworkSampleNanos = lastUpdateNanos;
        view.addListener(map -> {
            latencyTargetNanos = map.settings().getValue(Setting.REPAIR_LATENCY_TARGET);
            long nodeRate = map.settings().getValue(Setting.REPAIR_NODE_RATE);
            budgetBytesPerSecond = hasLedgerBudget ? Math.min(budgetBytesPerSecond, nodeRate) : nodeRate;
        });
    }

    /** Returns a throttle whose floor starts high. Verification can afford that, since its bytes bypass the event loop. */
    static RepairThrottle createUrgent(EventLoop loop, LocalView view) {
        return new RepairThrottle(loop, view, URGENT_INITIAL_FLOOR_BYTES_PER_SECOND);
    }

    /** Sets the ledger's budget. Without one, {@code repair_node_rate} applies. */
    void setBudget(long bytesPerSecond) {
        hasLedgerBudget = true;
        budgetBytesPerSecond = bytesPerSecond;
    }

    /** Keeps the floor at its initial value while {@code condition} holds, which is evaluated once for each window. */
    void suspendFloorWhile(BooleanSupplier condition) {
        isFloorSuspended = condition;
    }

    /** Whether bytes have been requested within the last second. */
    boolean isInUse() {
        return loop.readNanos() - lastUpdateNanos < IN_USE_NANOS;
    }

    /** Sets this node's reads as a part of an average node's. */
    void setReadShare(double share) {
        readShare = Math.clamp(share, MIN_READ_SHARE, 1);
    }

    /** Records the service time of a small client request. */
    void recordClientLatency(long latencyNanos) {
        requestCount++;
        if (latencyNanos > latencyTargetNanos) {
            slowRequestCount++;
        }
    }

    /** Records how long a small client write has waited for the disk. */
    void recordWriteLatency(long latencyNanos) {
        diskBackoff.recordWriteLatency(latencyNanos);
    }

    /**
     * Takes {@code byteCount} from the budget and returns 0, or returns how long to wait before asking again.
     *
     * @param isUrgent whether the bytes restore a second copy, which does not yield to clients
     */
    long tryAcquire(long byteCount, boolean isUrgent) {
        long nowNanos = loop.readNanos();
        adjustRate(nowNanos);
        double limit = isUrgent || !hasClients ? Double.MAX_VALUE : rateBytesPerSecond;
        double bytesPerNano = Math.min((double) budgetBytesPerSecond, limit) / 1e9;
        debtBytes = Math.max(debtBytes - bytesPerNano * (nowNanos - lastUpdateNanos), -bytesPerNano * MAX_BURST_NANOS);
        lastUpdateNanos = nowNanos;
        if (bytesPerNano == 0) {
            return WINDOW_NANOS;
        }
        if (debtBytes > 0) {
            wasLimiting = true;
            return Math.clamp((long) (debtBytes / bytesPerNano), 100_000, WINDOW_NANOS);
        }
        debtBytes += (double) byteCount;
        return 0;
    }

    long getBudgetBytesPerSecond() {
        return budgetBytesPerSecond;
    }

    /** Reverts {@link #tryAcquire} for {@code byteCount}. */
    void refundBytes(long byteCount) {
        debtBytes -= (double) byteCount;
    }

    /** Returns whether the caller should now measure a round trip to a source, for {@link #recordRoundTrip}. */
    boolean startNetworkSample() {
        boolean isDue = hasClients && loop.readNanos() - lastNetworkSampleNanos >= NETWORK_SAMPLE_INTERVAL_NANOS;
        lastNetworkSampleNanos = isDue ? loop.readNanos() : lastNetworkSampleNanos;
        return isDue;
    }

    void recordRoundTrip(int sourceId, long roundTripNanos) {
        // The round trip also waits for both event loops. The source's is taken to be as late as this one.
        long loopDelayNanos = 2 * Math.max(maxLoopDelayNanos, previousMaxLoopDelayNanos);
        networkBackoff.recordRoundTrip(
                sourceId,
                roundTripNanos,
                loop.readNanos(),
                latencyTargetNanos / LATENCY_TARGET_PER_NETWORK_QUEUE + loopDelayNanos);
    }

    /** Records that a transfer of {@code byteCount} has ended. */
    void recordDelivery(long byteCount) {
        networkBackoff.recordDelivery(byteCount);
    }

    /** Records how late the loop ran a timer. Requests wait as long, before their service time starts. */
    void recordLoopDelay(long delayNanos) {
        maxLoopDelayNanos = Math.max(maxLoopDelayNanos, delayNanos);
    }

    private void adjustRate(long nowNanos) {
        long elapsedWindows = (nowNanos - windowStartNanos) / WINDOW_NANOS;
        if (elapsedWindows == 0) {
            return;
        }
        // Only a rate that is in use has been shown to be harmless, so an unused one decays.
        double busyWindows = wasLimiting ? 1 : 0;
        double idleWindows = (double) elapsedWindows - busyWindows;
        floorBytesPerSecond = Math.clamp(
                floorBytesPerSecond * Math.pow(FLOOR_DECAY_PER_WINDOW, idleWindows)
                        + busyWindows * FLOOR_INCREMENT_BYTES_PER_SECOND / readShare,
                minFloorBytesPerSecond,
                isFloorSuspended.getAsBoolean() ? minFloorBytesPerSecond : FINAL_FLOOR_BYTES_PER_SECOND);
        double growth = Math.pow(RATE_GROWTH_PER_WINDOW, busyWindows - idleWindows);
        double nextRate = rateBytesPerSecond * (isCongested() ? Math.min(growth, 0.5) : growth);
        double minRate = floorBytesPerSecond * diskBackoff.updateShare(elapsedWindows, latencyTargetNanos);
        double networkCeiling = networkBackoff.updateCeiling(nowNanos, elapsedWindows, nowNanos - windowStartNanos);
        double adaptedRate = Math.min(Math.max(nextRate, minRate), networkCeiling);
        if (maxLoopDelayNanos > latencyTargetNanos / LATENCY_TARGET_PER_LOOP_DELAY) {
            adaptedRate = Math.max(adaptedRate, FLOOR_SHARE_ON_BUSY_CPUS * floorBytesPerSecond);
        }
        rateBytesPerSecond = Math.min(Math.max(adaptedRate, minFloorBytesPerSecond), (double) budgetBytesPerSecond);
        hasClients = requestCount >= elapsedWindows;
        windowStartNanos = nowNanos;
        requestCount = 0;
        slowRequestCount = 0;
        previousMaxLoopDelayNanos = maxLoopDelayNanos;
        maxLoopDelayNanos = 0;
        wasLimiting = false;
    }

    private boolean isCongested() {
        return slowRequestCount * readShare * REQUESTS_PER_TOLERATED_SLOW_REQUEST > requestCount
                || (double) maxLoopDelayNanos * readShare * LATENCY_TARGET_PER_LOOP_DELAY > (double) latencyTargetNanos
                || diskBackoff.areWritesSlow(latencyTargetNanos);
    }
}
