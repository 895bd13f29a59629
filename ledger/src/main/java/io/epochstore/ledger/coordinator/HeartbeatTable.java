package io.epochstore.ledger.coordinator;

import io.epochstore.core.PartitionUsage;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.message.CredentialStatus;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.planner.UsageReport;
import io.epochstore.ledger.state.LedgerState;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What heartbeats have told this member. Followers keep it too, so a new leader starts with all of it. */
final class HeartbeatTable {
    /** The last report of a retired node that runs on as a gateway. */
    private record RetiredReport(CredentialStatus credentials, long arrivalNanos) {}

    private final EventLoop loop;
    private final Map<Integer, RetiredReport> retiredReports = new TreeMap<>();
    private final NavigableMap<Integer, NodeTracker> trackers = new TreeMap<>();

    /** The nodes that have reported their partitions' usage to this process, or that they have no blobs. */
    private final BitSet reportedNodeIds = new BitSet();

    private ClusterMap trackedMap = LedgerState.EMPTY.map();

    // The highest reported values. They outlast the nodes that reported them until the partition settles.
    private long[] partitionBytes = new long[LedgerState.EMPTY.map().getPartitionCount()];
    private long[] partitionBlobCounts = new long[partitionBytes.length];

    private long graceEndNanos;

    HeartbeatTable(EventLoop loop) {
        this.loop = loop;
        startGracePeriod();
    }

    /** Calls no node silent until every node has had time to be heard. */
    void startGracePeriod() {
        graceEndNanos = loop.readNanos() + NodeTracker.SILENCE_NANOS;
    }

    @SuppressWarnings("ReferenceEquality") // An epoch that changes no node keeps the list.
    void adoptMap(ClusterMap map) {
        if (partitionBytes.length != map.getPartitionCount()) {
            partitionBytes = new long[map.getPartitionCount()];
            partitionBlobCounts = new long[map.getPartitionCount()];
        }
        boolean hasSameNodes = map.nodes() == trackedMap.nodes();
        trackedMap = map;
        if (hasSameNodes) {
            return;
        }
        trackers.keySet().removeIf(nodeId -> map.findNode(nodeId) == null);
        retiredReports.keySet().removeIf(nodeId -> map.findNode(nodeId) == null);
        for (NodeInfo node : map.nodes()) {
            if (node.state() == NodeState.RETIRED) {
                trackers.remove(node.id());
            } else {
                trackers.computeIfAbsent(node.id(), _ -> new NodeTracker())
                        .adoptIncarnation(node.incarnation(), loop.readNanos());
            }
        }
    }

    /** Returns false if the heartbeat is outdated or from a node that this member does not know. */
    boolean recordHeartbeat(LedgerRequest.Heartbeat heartbeat, long sendNanos) {
        NodeTracker tracker = trackers.get(heartbeat.nodeId());
        CredentialStatus credentials = heartbeat.credentials();
        if (tracker == null && credentials != null && trackedMap.findNode(heartbeat.nodeId()) != null) {
            retiredReports.put(heartbeat.nodeId(), new RetiredReport(credentials, loop.readNanos()));
        }
        if (tracker == null || !tracker.recordHeartbeat(heartbeat, sendNanos, loop.readNanos())) {
            return false;
        }
        if (heartbeat.partitionUsage() != null || heartbeat.statistics().blobCount() == 0) {
            reportedNodeIds.set(heartbeat.nodeId());
        }
        for (PartitionUsage usage : Objects.requireNonNullElse(heartbeat.partitionUsage(), List.<PartitionUsage>of())) {
            if (usage.partition() >= 0
                    && usage.partition() < trackedMap.assignments().size()) {
                recordUsage(usage);
            }
        }
        return true;
    }

    /** See {@link NodeTracker#checkExpiry}. */
    boolean checkExpiry(int nodeId, long sendNanos) {
        return getTracker(nodeId).checkExpiry(sendNanos, loop.readNanos());
    }

    private void recordUsage(PartitionUsage usage) {
        int partition = usage.partition();
        Assignment assignment = trackedMap.getAssignment(partition);
        // A partition shrinks when it settles without blobs that were never saved, or whose loss is declared.
        if (usage.blobCount() < partitionBlobCounts[partition] && assignment.isSettled()) {
            partitionBytes[partition] = 0;
            partitionBlobCounts[partition] = 0;
            for (int memberId : assignment.current().listNodeIds()) {
                UsageReport report = getTracker(memberId).getLatestUsage();
                raiseSize(partition, report.getBlobCount(partition), report.getByteCount(partition));
            }
        }
        raiseSize(partition, usage.blobCount(), usage.byteCount());
    }

    private void raiseSize(int partition, long blobCount, long byteCount) {
        partitionBytes[partition] = Math.max(partitionBytes[partition], byteCount);
        partitionBlobCounts[partition] = Math.max(partitionBlobCounts[partition], blobCount);
    }

    /** Returns what the retired node has reported within {@code maxAgeNanos}, or null. */
    @Nullable
    CredentialStatus findRetiredCredentials(int nodeId, long maxAgeNanos) {
        RetiredReport report = retiredReports.get(nodeId);
        return report != null && loop.readNanos() - report.arrivalNanos < maxAgeNanos ? report.credentials : null;
    }

    PingHistory getPingHistory(int nodeId) {
        return getTracker(nodeId).getPingHistory();
    }

    /** Returns a detached, empty tracker for a node that is retired. */
    private NodeTracker getTracker(int nodeId) {
        return Objects.requireNonNullElseGet(trackers.get(nodeId), NodeTracker::new);
    }

    boolean hasPendingReports() {
        return trackedMap.nodes().stream()
                .anyMatch(node -> node.isLive() && observeNode(node.id()).isFirstReportPending());
    }

    boolean hasMissingReports() {
        long servingCount = streamServingNodeIds().count();
        return (servingCount > 0 && countUnheardNodes() == servingCount)
                || streamServingNodeIds()
                        .anyMatch(id ->
                                !reportedNodeIds.get(id) && !observeNode(id).isSilent());
    }

    int countUnheardNodes() {
        return (int) streamServingNodeIds()
                .filter(id -> !reportedNodeIds.get(id) || observeNode(id).isSilent())
                .count();
    }

    private IntStream streamServingNodeIds() {
        return trackedMap.nodes().stream()
                .filter(node -> node.isLive() && node.state() != NodeState.PENDING)
                .mapToInt(NodeInfo::id);
    }

    int getNodeCount() {
        return trackers.size();
    }

    NavigableMap<Integer, NodeObservation> observeNodes() {
        long nowNanos = loop.readNanos();
        boolean canJudge = nowNanos - graceEndNanos >= 0;
        NavigableMap<Integer, NodeObservation> nodes = new TreeMap<>();
        trackers.forEach((nodeId, tracker) ->
                nodes.put(nodeId, tracker.createObservation(nowNanos, canJudge, trackedMap.namespaces())));
        return nodes;
    }

    NodeObservation observeNode(int nodeId) {
        long nowNanos = loop.readNanos();
        return getTracker(nodeId).createObservation(nowNanos, nowNanos - graceEndNanos >= 0, trackedMap.namespaces());
    }

    ClusterObservation observeCluster() {
        return new ClusterObservation(
                observeNodes(), partitionBytes.clone(), partitionBlobCounts.clone(), (BitSet) reportedNodeIds.clone());
    }
}
