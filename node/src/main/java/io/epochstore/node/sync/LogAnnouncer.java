package io.epochstore.node.sync;

import io.epochstore.core.LogPosition;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest.AnnounceLogs;
import io.epochstore.core.runtime.Lane;
import io.epochstore.node.membership.LocalView;
import io.epochstore.node.membership.NodeContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Tells the current members of a partition when this node's log of it has grown, and repeats that until they confirm.
 * Nodes therefore never poll each other, and an idle cluster has no sync traffic.
 */
final class LogAnnouncer {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_DELAY_NANOS_PER_PEER = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final NodeContext context;
    private final AssignedPartitions assignedPartitions;
    private Map<Integer, LogPosition> announcedEnds = new HashMap<>();

    /** The partitions to announce, by peer. A peer has an entry while a message to it is scheduled or in flight. */
    private final Map<Integer, Set<Integer>> pendingByPeer = new HashMap<>();

    LogAnnouncer(NodeContext context, AssignedPartitions assignedPartitions) {
        this.context = context;
        this.assignedPartitions = assignedPartitions;
    }

    void start() {
        context.loop().scheduleRepeating(INTERVAL_NANOS, this::findGrownLogs);
    }

    private void findGrownLogs() {
        Map<Integer, LogPosition> ends = new HashMap<>();
        assignedPartitions.forEach(partition -> {
            LogPosition end = context.store().getLogEnd(partition);
            ends.put(partition, end);
            if (!end.equals(announcedEnds.getOrDefault(partition, LogPosition.START))) {
                for (int peerId : context.view()
                        .getMap()
                        .getAssignment(partition)
                        .current()
                        .listNodeIds()) {
                    if (peerId != context.view().getSelf().id()) {
                        getPendingPartitions(peerId).add(partition);
                    }
                }
            }
        });
        announcedEnds = ends;
    }

    private Set<Integer> getPendingPartitions(int peerId) {
        return pendingByPeer.computeIfAbsent(peerId, key -> {
            scheduleAnnouncement(peerId);
            return new TreeSet<>();
        });
    }

    /**
     * The random delay spreads the pulls that follow. It grows with the number of peers, so that a node sends about 40
     * announcements a second however large the cluster is.
     */
    private void scheduleAnnouncement(int peerId) {
        long maxDelayNanos = Math.max(INTERVAL_NANOS, MAX_DELAY_NANOS_PER_PEER * pendingByPeer.size());
        context.loop().schedule(context.loop().getRandom().nextLong(maxDelayNanos), () -> sendAnnouncement(peerId));
    }

    private void sendAnnouncement(int peerId) {
        Set<Integer> pending = Objects.requireNonNull(pendingByPeer.get(peerId));
        LocalView view = context.view();
        // A node that joins a set, or sees a member register again, pulls without waiting for an announcement.
        pending.removeIf(partition -> !view.hasPlacement()
                || !view.getMap().getAssignment(partition).current().contains(peerId));
        if (pending.isEmpty()) {
            pendingByPeer.remove(peerId);
            return;
        }
        var request = new AnnounceLogs(view.getSelf().id(), List.copyOf(pending));
        pending.clear();
        context.transport()
                .sendRequest(view.getMap().getNode(peerId).endpoint(), Lane.BULK, request, TIMEOUT_NANOS, response -> {
                    if (!(response instanceof Response.Done)) {
                        pending.addAll(request.partitions());
                    }
                    if (pending.isEmpty()) {
                        pendingByPeer.remove(peerId);
                    } else {
                        scheduleAnnouncement(peerId);
                    }
                });
    }
}
