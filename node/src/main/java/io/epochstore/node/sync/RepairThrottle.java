package io.epochstore.node.sync;

import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.settings.Setting;
import io.epochstore.node.membership.LocalView;
import java.util.concurrent.TimeUnit;

/**
 * Paces the bytes that this node fetches. The ledger's budget is the ceiling. Below it, the rate halves while clients
 * see latency above {@code repair_latency_target}, and recovers when they do not.
 */
public final class RepairThrottle {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Client latency can slow repair to this share of the budget, and never stop it. */
    private static final double MIN_SHARE = 1.0 / 32;

    private static final double RECOVERY_FACTOR = 1.25;
    private static final int REQUESTS_PER_TOLERATED_SLOW_REQUEST = 200;

    private final EventLoop loop;
    private long budgetBytesPerSecond = Setting.REPAIR_NODE_RATE.getDefaultValue();
    private long latencyTargetNanos = Setting.REPAIR_LATENCY_TARGET.getDefaultValue();
    private boolean hasLedgerBudget;
    private double share = 1;

    /** The bytes fetched beyond what the rate has allowed so far; negative while there is credit. */
    private double debtBytes;

    private long lastUpdateNanos;
    private long windowStartNanos;
    private int requestCount;
    private int slowRequestCount;

    public RepairThrottle(EventLoop loop, LocalView view) {
        this.loop = loop;
        this.lastUpdateNanos = loop.readNanos();
        this.windowStartNanos = lastUpdateNanos;
        view.addListener(map -> {
            latencyTargetNanos = map.settings().getValue(Setting.REPAIR_LATENCY_TARGET);
            long nodeRate = map.settings().getValue(Setting.REPAIR_NODE_RATE);
            budgetBytesPerSecond = hasLedgerBudget ? Math.min(budgetBytesPerSecond, nodeRate) : nodeRate;
        });
    }

    public void setBudget(long bytesPerSecond) {
        hasLedgerBudget = true;
        budgetBytesPerSecond = bytesPerSecond;
    }

    /** Records the service time of a small client request. */
    public void recordClientLatency(long latencyNanos) {
        requestCount++;
        if (latencyNanos > latencyTargetNanos) {
            slowRequestCount++;
        }
    }

    /**
     * Takes {@code byteCount} from the budget and returns 0, or returns how long to wait before asking again.
     *
     * @param isUrgent whether the bytes restore a second copy, which does not yield to clients
     */
    long tryAcquire(long byteCount, boolean isUrgent) {
        long nowNanos = loop.readNanos();
        adjustShare(nowNanos);
        double bytesPerNano = budgetBytesPerSecond * (isUrgent ? 1 : share) / 1e9;
        debtBytes = Math.max(debtBytes - bytesPerNano * (nowNanos - lastUpdateNanos), -bytesPerNano * MAX_BURST_NANOS);
        lastUpdateNanos = nowNanos;
        if (bytesPerNano == 0) {
            return WINDOW_NANOS;
        }
        if (debtBytes > 0) {
            return Math.clamp((long) (debtBytes / bytesPerNano), 100_000, WINDOW_NANOS);
        }
        debtBytes += (double) byteCount;
        return 0;
    }

    private void adjustShare(long nowNanos) {
        long elapsedWindows = (nowNanos - windowStartNanos) / WINDOW_NANOS;
        if (elapsedWindows == 0) {
            return;
        }
        if (requestCount == 0) {
            share = 1;
        } else if (slowRequestCount > requestCount / REQUESTS_PER_TOLERATED_SLOW_REQUEST) {
            share = Math.max(MIN_SHARE, share / 2);
        } else if (elapsedWindows > 10) {
            share = 4 * MIN_SHARE; // Repair begins on a node that serves clients: start slowly.
        } else {
            share = Math.min(1, share * RECOVERY_FACTOR);
        }
        windowStartNanos = nowNanos;
        requestCount = 0;
        slowRequestCount = 0;
    }
}
