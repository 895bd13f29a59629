package io.epochstore.node.membership;

import io.epochstore.core.PartitionUsage;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.message.LedgerRequest.Heartbeat;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.HeartbeatAck;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import io.epochstore.node.NodeContext;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends the node's state to every ledger member, so that a new leader starts with it. */
public final class HeartbeatSender {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long MIN_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long CHANGED_USAGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long UNCHANGED_USAGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** What a heartbeat carries, and where its answer goes. */
    public interface Source {
        Heartbeat createHeartbeat(@Nullable List<PartitionUsage> partitionUsage);

        void setRepairBudget(long bytesPerSecond);
    }

    private final NodeContext context;
    private final LedgerDirectory directory;
    private final MapWatcher mapWatcher;
    private final MajorityCheck majorityCheck;
    private final Source source;

    private EventLoop.@Nullable Timer timer;
    private boolean isEarlySendScheduled;
    private long lastSendNanos;
    private long lastUsageNanos;
    private long lastUsageBlobCount = -1;

    public HeartbeatSender(
            NodeContext context,
            LedgerDirectory directory,
            MapWatcher mapWatcher,
            MajorityCheck majorityCheck,
            Source source) {
        this.context = context;
        this.directory = directory;
        this.mapWatcher = mapWatcher;
        this.majorityCheck = majorityCheck;
        this.source = source;
        this.lastSendNanos = context.loop().readNanos() - INTERVAL_NANOS;
        this.lastUsageNanos = lastSendNanos - UNCHANGED_USAGE_INTERVAL_NANOS;
    }

    /** Sends a heartbeat as soon as the minimum spacing permits, and periodic ones after it. */
    public void sendSoon() {
        if (!isEarlySendScheduled) {
            isEarlySendScheduled = true;
            scheduleSend(Math.max(
                    0, lastSendNanos + MIN_SPACING_NANOS - context.loop().readNanos()));
        }
    }

    private void scheduleSend(long delayNanos) {
        if (timer != null) {
            timer.cancel();
        }
        timer = context.loop().schedule(delayNanos, this::sendHeartbeats);
    }

    private void sendHeartbeats() {
        isEarlySendScheduled = false;
        lastSendNanos = context.loop().readNanos();
        scheduleSend(INTERVAL_NANOS);
        if (!context.view().isRegistered() || context.view().getSelf().state() == NodeState.RETIRED) {
            return;
        }
        Heartbeat heartbeat = source.createHeartbeat(listUsageIfDue());
        for (Endpoint member : directory.listMembers()) {
            context.transport()
                    .sendRequest(
                            member,
                            Lane.INTERACTIVE,
                            heartbeat,
                            TIMEOUT_NANOS,
                            response -> handleResponse(member, response));
        }
    }

    private @Nullable List<PartitionUsage> listUsageIfDue() {
        long blobCount = context.store().getStatus().blobCount();
        long intervalNanos =
                blobCount == lastUsageBlobCount ? UNCHANGED_USAGE_INTERVAL_NANOS : CHANGED_USAGE_INTERVAL_NANOS;
        if (lastSendNanos - lastUsageNanos < intervalNanos) {
            return null;
        }
        lastUsageNanos = lastSendNanos;
        lastUsageBlobCount = blobCount;
        return context.store().listPartitionUsage();
    }

    private void handleResponse(Endpoint member, Response response) {
        if (!(response instanceof HeartbeatAck ack)) {
            // Finds out whether the node is cut off, or the members have changed, before a write needs to know.
            majorityCheck.refresh();
            return;
        }
        mapWatcher.observeEpoch(ack.epoch(), member);
        if (ack.membershipVersion() != directory.getMembership().version()) {
            majorityCheck.refresh();
        }
        if (ack.isLeader() && ack.epoch() >= context.view().getMapEpoch()) {
            directory.setLeader(member);
            mapWatcher.followLeader();
            source.setRepairBudget(ack.repairBytesPerSecond());
        }
    }
}
