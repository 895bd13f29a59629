package io.epochstore.node.cache;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.EntryRequest.Offer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Decides when the node offers its entries to other nodes: to a member that has joined the set or restarted, to all members
 * periodically for the writes that they missed, and before it drops a partition that it has left. Nothing waits for it.
 * Confined to the loop of its {@link EntryClient}.
 */
public final class EntryHandoff {
    static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    static final long REOFFER_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);

    private static final int MAX_CONCURRENT_TRANSFER_COUNT = 4;

    /** A restart may have cost the node writes, or its disk. */
    private record Member(int nodeId, long incarnation) {
        static Member fromNode(NodeInfo node) {
            return new Member(node.id(), node.incarnation());
        }
    }

    private final String nodeName;
    private final EntryClient client;
    private final EntryServer server;

    /** By partition, the present members to which all entries have been offered. */
    private final Map<Integer, Set<Member>> offeredMembers = new HashMap<>();

    private final Deque<Integer> queuedPartitions = new ArrayDeque<>();
    private final Set<Integer> runningPartitions = new HashSet<>();

    public EntryHandoff(String nodeName, EntryClient client, EntryServer server) {
        this.nodeName = nodeName;
        this.client = client;
        this.server = server;
    }

    /** Begins once the store has indexed all entries, or a partition would count as offered without some of them. */
    public void start() {
        server.runOnDiskThread(server.getStore()::loadEntries, () -> {
            client.loop().scheduleRepeating(SCAN_INTERVAL_NANOS, this::scanPartitions);
            client.loop().scheduleRepeating(REOFFER_INTERVAL_NANOS, offeredMembers::clear);
        });
    }

    /** Queues the partitions that have entries, in random order, so that the holders of one seldom send it at once. */
    private void scanPartitions() {
        ClusterMap map = client.placement().findMap();
        if (map == null || !queuedPartitions.isEmpty()) {
            return;
        }
        List<Integer> partitions = new ArrayList<>();
        for (int partition = 0; partition < map.getPartitionCount(); partition++) {
            List<Offer> first = server.getStore().listEntries(PartitionTransfer.createLowerBound(map, partition), 1);
            if (first.isEmpty()) {
                break;
            }
            partition = map.getPartition(first.getFirst().header().id().key());
            partitions.add(partition);
        }
        offeredMembers.keySet().retainAll(new HashSet<>(partitions));
        Collections.shuffle(partitions, client.loop().getRandom());
        queuedPartitions.addAll(partitions);
        startTransfers();
    }

    private void startTransfers() {
        ClusterMap map = client.placement().findMap();
        NodeInfo self = map == null ? null : map.findNode(nodeName);
        if (map == null || self == null) {
            queuedPartitions.clear();
            return;
        }
        while (runningPartitions.size() < MAX_CONCURRENT_TRANSFER_COUNT && !queuedPartitions.isEmpty()) {
            int partition = queuedPartitions.removeFirst();
            if (!runningPartitions.contains(partition)) {
                startTransfer(map, partition, self.id());
            }
        }
    }

    private void startTransfer(ClusterMap map, int partition, int selfId) {
        Assignment assignment = map.getAssignment(partition);
        // A deferred substitute takes only new writes, as it does for blobs.
        List<NodeInfo> peers = assignment.current().listNodeIds().stream()
                .filter(nodeId -> nodeId != selfId && !assignment.isDeferred(nodeId))
                .map(map::getNode)
                .filter(client.placement()::isResponsive)
                .toList();
        boolean shouldDrop = !assignment.isAssignedTo(selfId) && peers.size() == ReplicaSet.SIZE;
        Set<Member> offered = offeredMembers.computeIfAbsent(partition, _ -> new HashSet<>());
        offered.retainAll(peers.stream().map(Member::fromNode).toList());
        List<NodeInfo> targets = peers.stream()
                .filter(peer -> shouldDrop || !offered.contains(Member.fromNode(peer)))
                .toList();
        if (targets.isEmpty()) {
            return;
        }
        runningPartitions.add(partition);
        new PartitionTransfer(client, server, map, partition, selfId, targets, shouldDrop).start(completedTargets -> {
            completedTargets.forEach(target -> offered.add(Member.fromNode(target)));
            runningPartitions.remove(partition);
            client.loop().execute(this::startTransfers);
        });
    }
}
