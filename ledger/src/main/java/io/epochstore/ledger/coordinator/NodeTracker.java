package io.epochstore.ledger.coordinator;

import io.epochstore.admin.api.Traffic;
import io.epochstore.core.map.EpochLease;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.NodeStatistics;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.ledger.planner.NodeContents;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.planner.UsageReport;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One node's heartbeats and pings, on this member's monotonic clock. */
final class NodeTracker {
    /** Four missed heartbeats. */
    static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** From this age on, the interval between heartbeats and their jitter can add up to {@link #SILENCE_NANOS}. */
    private static final long LATE_AGE_NANOS = SILENCE_NANOS / 2;

    private static final long LATENESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long RATE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final double NANOS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);

    private final PingHistory pings = new PingHistory();
    private final ConditionTimer latenessTimer = new ConditionTimer();
    private UsageHistory usage = new UsageHistory();
    private UsageAssembler usageAssembler = new UsageAssembler();
    private Set<Integer> damagedPartitions = Set.of();
    private Set<Integer> laggingPartitions = Set.of();

    private Set<Integer> unverifiedPartitions = Set.of();
    private long incarnation;
    private long adoptedEpoch;
    private LedgerRequest.@Nullable Heartbeat lastHeartbeat;
    private long lastHeardNanos;
    private long lastHealthyNanos;
    private boolean hasHealthyHeartbeat;
    private @Nullable NodeStatistics windowStart;
    private long windowStartNanos;
    private Traffic traffic = Traffic.NONE;

    /** A registration is a sign of life, so silence counts from when this member learns of it, plus P1's wait. */
    void adoptIncarnation(long newIncarnation, long nowNanos) {
        if (newIncarnation > incarnation) {
            incarnation = newIncarnation;
            lastHeardNanos = nowNanos;
            lastHealthyNanos = nowNanos + EpochLease.EXPIRY_WAIT_NANOS;
            hasHealthyHeartbeat = false;
            windowStart = null;
            adoptedEpoch = 0;
            usage = new UsageHistory();
            usageAssembler = new UsageAssembler();
        }
    }

    /**
     * Returns false if the heartbeat is from an earlier incarnation, or was overtaken by one of a later epoch. It is a sign of life only
     * at {@code sendNanos}: a pause of this member, or a network partition, may have delayed it until after the node's crash.
     * For the same reason, one of unknown age ends no silence.
     */
    boolean recordHeartbeat(LedgerRequest.Heartbeat heartbeat, long sendNanos, long nowNanos) {
        if (heartbeat.incarnation() != incarnation || heartbeat.epoch() < adoptedEpoch) {
            return false;
        }
        lastHeartbeat = heartbeat;
        adoptedEpoch = heartbeat.epoch();
        if (sendNanos != RequestHandler.UNKNOWN_SEND_NANOS) {
            recordContact(heartbeat.isDiskHealthy(), sendNanos, nowNanos);
        } else if (nowNanos - lastHeardNanos < SILENCE_NANOS) {
            recordContact(heartbeat.isDiskHealthy(), nowNanos, nowNanos);
        }
        updateContents(heartbeat, nowNanos);
        updateTraffic(heartbeat.statistics(), nowNanos);
        return true;
    }

    private void recordContact(boolean isDiskHealthy, long sendNanos, long nowNanos) {
        lastHeardNanos = selectLaterTime(lastHeardNanos, sendNanos);
        if (isDiskHealthy) {
            if (!isResponsive(nowNanos)) {
                pings.clearFailures();
            }
            lastHealthyNanos = hasHealthyHeartbeat ? selectLaterTime(lastHealthyNanos, sendNanos) : sendNanos;
            hasHealthyHeartbeat = true;
        }
    }

    /**
     * Returns whether to answer a heartbeat with {@code EXPIRED}. After the node's clock has stopped, every request on its connection
     * seems older by the lost time. A node that gets that answer before its own timeout reconnects, which resets the reference for the age.
     */
    boolean checkExpiry(long sendNanos, long nowNanos) {
        long ageNanos = sendNanos == RequestHandler.UNKNOWN_SEND_NANOS ? 0 : nowNanos - sendNanos;
        boolean isExpired = latenessTimer.hasHeldFor(ageNanos >= LATE_AGE_NANOS, LATENESS_TIMEOUT_NANOS, nowNanos)
                || ageNanos >= SILENCE_NANOS;
        if (isExpired) {
            latenessTimer.resetTimer();
        }
        return isExpired;
    }

    private static long selectLaterTime(long firstNanos, long secondNanos) {
        return secondNanos - firstNanos > 0 ? secondNanos : firstNanos;
    }

    PingHistory getPingHistory() {
        return pings;
    }

    UsageReport getLatestUsage() {
        return usage.getLatestReport();
    }

    private boolean isResponsive(long nowNanos) {
        return hasHealthyHeartbeat && nowNanos - lastHealthyNanos < SILENCE_NANOS;
    }

    private void updateContents(LedgerRequest.Heartbeat heartbeat, long nowNanos) {
        damagedPartitions = Set.copyOf(heartbeat.damagedPartitions());
        laggingPartitions = Set.copyOf(heartbeat.laggingPartitions());
        unverifiedPartitions = Set.copyOf(heartbeat.unverifiedPartitions());
        UsageReport report = usageAssembler.addHeartbeat(heartbeat);
        if (report != null) {
            usage.addReport(report, nowNanos);
        }
    }

    private void updateTraffic(NodeStatistics end, long nowNanos) {
        NodeStatistics start = windowStart;
        if (start != null) {
            if (nowNanos - windowStartNanos < RATE_WINDOW_NANOS) {
                return;
            }
            double seconds = (nowNanos - windowStartNanos) / NANOS_PER_SECOND;
            ToDoubleFunction<ToLongFunction<NodeStatistics>> rate =
                    counter -> Math.max(0, counter.applyAsLong(end) - counter.applyAsLong(start)) / seconds;
            traffic = new Traffic(
                    rate.applyAsDouble(NodeStatistics::readCount),
                    Math.round(rate.applyAsDouble(NodeStatistics::readBytes)),
                    rate.applyAsDouble(NodeStatistics::writeCount),
                    Math.round(rate.applyAsDouble(NodeStatistics::writeBytes)),
                    Math.round(rate.applyAsDouble(NodeStatistics::movedBytes)),
                    end.readP99Micros(),
                    end.writeP99Micros());
        }
        windowStart = end;
        windowStartNanos = nowNanos;
    }

    /** {@code canJudge} is false while the silence may be this member's own fault. */
    NodeObservation createObservation(long nowNanos, boolean canJudge, NamespaceTable table) {
        boolean isRecent = nowNanos - lastHealthyNanos < SILENCE_NANOS;
        return new NodeObservation(
                lastHeartbeat,
                adoptedEpoch,
                nowNanos - lastHeardNanos,
                isResponsive(nowNanos),
                !isRecent && canJudge,
                isRecent ? traffic : Traffic.NONE,
                new NodeContents(
                        usage.getLatestReport(),
                        usage.advanceBaseline(nowNanos, table),
                        damagedPartitions,
                        laggingPartitions,
                        unverifiedPartitions),
                pings.getReachability());
    }
}
