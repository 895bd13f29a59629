package io.epochstore.node.membership;

import io.epochstore.core.ClaimUsage;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.LedgerRequest.Heartbeat;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.HeartbeatAck;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends the node's state to every ledger member, so that a new leader starts with it. */
public final class HeartbeatSender {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long MIN_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long SPACING_NANOS_PER_PARTITION = TimeUnit.MICROSECONDS.toNanos(8);
    private static final long SPREAD_NANOS_PER_NODE = TimeUnit.MICROSECONDS.toNanos(250);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long CHANGED_USAGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long UNCHANGED_USAGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** What a heartbeat carries, and where its answer goes. */
    public interface Source {
        Heartbeat createHeartbeat(UsageReporter.Usage usage);

        void setRepairBudget(long bytesPerSecond);

        void setReferenceTime(long referenceMillis);
    }

    private final NodeContext context;
    private final LedgerDirectory directory;
    private final MapWatcher mapWatcher;
    private final MajorityCheck majorityCheck;
    private final Source source;
    private final Set<Endpoint> membersWithUsage = new HashSet<>();

    private final UsageReporter usageReporter;
    private final Deque<UsageReporter.Usage> unsentUsage = new ArrayDeque<>();
    private EventLoop.@Nullable Timer timer;
    private boolean isEarlySendRequested;
    private long lastSendNanos;
    private long lastUsageNanos;
    private long lastUsageBlobCount = -1;
    private long lastUsageEpoch;
    private List<ClaimUsage> lastClaimUsage = List.of();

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
        this.usageReporter = new UsageReporter(context.store());
        this.lastSendNanos = context.loop().readNanos() - INTERVAL_NANOS;
        this.lastUsageNanos = lastSendNanos - UNCHANGED_USAGE_INTERVAL_NANOS;
    }

    /**
     * Sends a heartbeat before the periodic one, and periodic ones after it. An epoch triggers one on every node at once, so
     * the delay grows with the cluster. Otherwise the heartbeats would compete with the delivery of that epoch.
     */
    public void sendSoon() {
        if (!isEarlySendRequested) {
            isEarlySendRequested = true;
            long nowNanos = context.loop().readNanos();
            long spreadNanos =
                    SPREAD_NANOS_PER_NODE * context.view().getMap().nodes().size();
            long delayNanos = Math.max(
                    spreadNanos + context.loop().getRandom().nextLong(spreadNanos + 1),
                    lastSendNanos + computeSpacingNanos() - nowNanos);
            scheduleSend(Math.min(delayNanos, Math.max(0, lastSendNanos + INTERVAL_NANOS - nowNanos)));
        }
    }

    /** As {@link #sendSoon}, with the usage. */
    public void sendUsageSoon() {
        lastUsageNanos = lastSendNanos - UNCHANGED_USAGE_INTERVAL_NANOS;
        sendSoon();
    }

    /** A heartbeat holds the loop for a time in proportion to the node's partitions. */
    private long computeSpacingNanos() {
        ClusterMap map = context.view().getMap();
        int partitionsPerNode = ReplicaSet.SIZE
                * map.getPartitionCount()
                / Math.max(1, map.nodes().size());
        return Math.max(MIN_SPACING_NANOS, SPACING_NANOS_PER_PARTITION * partitionsPerNode);
    }

    private void scheduleSend(long delayNanos) {
        if (timer != null) {
            timer.cancel();
        }
        timer = context.loop().schedule(delayNanos, this::sendHeartbeats);
    }

    private void sendHeartbeats() {
        isEarlySendRequested = false;
        lastSendNanos = context.loop().readNanos();
        scheduleSend(INTERVAL_NANOS);
        if (!context.view().isRegistered()) {
            unsentUsage.clear();
            return;
        }
        if (unsentUsage.isEmpty()) {
            unsentUsage.addAll(createUsageIfDue());
        }
        Heartbeat heartbeat =
                source.createHeartbeat(Objects.requireNonNullElse(unsentUsage.poll(), UsageReporter.Usage.NONE));
        if (!unsentUsage.isEmpty()) {
            sendSoon();
        }
        // Of a retired node, which may run on as a gateway, the ledger needs only the credentials.
        if (context.view().getSelf().state() == NodeState.RETIRED && heartbeat.credentials() == null) {
            return;
        }
        for (Endpoint member : directory.listMembers()) {
            context.transport().sendRequest(member, Lane.INTERACTIVE, heartbeat, TIMEOUT_NANOS, response -> {
                trackUsageDelivery(member, heartbeat, response);
                handleResponse(member, heartbeat.epoch(), response);
            });
        }
    }

    /** A new map may change the weights of the claims. */
    private List<UsageReporter.Usage> createUsageIfDue() {
        if (lastSendNanos - lastUsageNanos < CHANGED_USAGE_INTERVAL_NANOS) {
            return List.of();
        }
        ClusterMap map = context.view().getMap();
        long blobCount = context.store().getStatus().blobCount();
        List<ClaimUsage> claimUsage = context.store().listClaimUsage();
        if (blobCount == lastUsageBlobCount
                && claimUsage.equals(lastClaimUsage)
                && (map.epoch() == lastUsageEpoch || blobCount == 0)
                && lastSendNanos - lastUsageNanos < UNCHANGED_USAGE_INTERVAL_NANOS) {
            return List.of();
        }
        lastClaimUsage = claimUsage;
        lastUsageNanos = lastSendNanos;
        lastUsageBlobCount = blobCount;
        lastUsageEpoch = map.epoch();
        return usageReporter.createReport(map, context.view().getSelf().id(), claimUsage);
    }

    /** Makes the usage due once a member answers that may have restarted, or has missed the last report. */
    private void trackUsageDelivery(Endpoint member, Heartbeat heartbeat, Response response) {
        boolean hasUsage = heartbeat.partitionUsage() != null;
        if (!(response instanceof HeartbeatAck ack)) {
            membersWithUsage.remove(member);
        } else if (ack.epoch() < heartbeat.epoch()) {
            // The member discards the heartbeat if it has not applied this incarnation's registration.
            if (hasUsage) {
                membersWithUsage.remove(member);
            }
        } else if (membersWithUsage.add(member) && !hasUsage && heartbeat.usagePart() == null) {
            lastUsageNanos = lastSendNanos - UNCHANGED_USAGE_INTERVAL_NANOS;
        }
    }

    private void handleResponse(Endpoint member, long sentEpoch, Response response) {
        if (!(response instanceof HeartbeatAck ack)) {
            // Detects an unreachable majority or changed members before a write depends on the result.
            majorityCheck.refresh();
            mapWatcher.avoidMember(member);
            return;
        }
        if (ack.epoch() < sentEpoch) {
            mapWatcher.avoidMember(member);
        }
        mapWatcher.observeMemberEpoch(ack.epoch(), member);
        if (ack.membershipVersion() != directory.getMembership().version()) {
            majorityCheck.refresh();
        }
        if (ack.isLeader() && ack.epoch() >= context.view().getMapEpoch()) {

            source.setRepairBudget(ack.repairBytesPerSecond());
            if (ack.wallClockMillis() != 0) {
                source.setReferenceTime(ack.wallClockMillis());
            }
        }
    }
}
