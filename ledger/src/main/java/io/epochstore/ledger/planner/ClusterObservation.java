package io.epochstore.ledger.planner;

import io.epochstore.admin.api.Traffic;
import io.epochstore.core.Digest;
import io.epochstore.core.PartitionUsage;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CopyRule;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.LedgerRequest.Heartbeat;
import io.epochstore.core.message.NodeStatistics;
import io.epochstore.ledger.state.AdmissionEvidence;
import io.epochstore.ledger.state.HolderFilter;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.OperationRequest;
import io.epochstore.ledger.state.SafetyCheck;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * A copy of what a member knows besides the replicated state, for use on another thread.
 *
 * @param partitionBytes the size of one copy of each partition, as far as nodes have reported it
 * @param reportedNodeIds the nodes whose usage is part of those sizes
 */
public record ClusterObservation(
        NavigableMap<Integer, NodeObservation> nodes,
        long[] partitionBytes,
        long[] partitionBlobCounts,
        BitSet reportedNodeIds) {

    public NodeObservation getNode(int nodeId) {
        return nodes.getOrDefault(nodeId, NodeObservation.UNKNOWN);
    }

    public boolean isResponsive(int nodeId) {
        return getNode(nodeId).isResponsive();
    }

    /**
     * Returns the size of one copy of the partition. That of {@link #partitionBytes} is the highest since it last settled, and so includes blobs
     * that have ended since. It applies only until a live node that has copied the partition reports less.
     */
    public PartitionUsage estimateUsage(ClusterMap map, int partition) {
        var highest = new PartitionUsage(partition, partitionBlobCounts[partition], partitionBytes[partition]);
        if (!map.hasPlacement() || map.getAssignment(partition).isSettled()) {
            return highest;
        }
        Assignment assignment = map.getAssignment(partition);
        boolean hasHolder = false;
        boolean isListed = false;
        boolean hasOldReport = false;
        long blobCount = 0;
        long byteCount = 0;
        for (int nodeId : assignment.listAssignedNodeIds()) {
            if (map.getNode(nodeId).isLive()) {
                UsageReport usage = getNode(nodeId).contents().latestUsage();
                if (assignment.hasEverSynced(nodeId)) {
                    hasHolder |= usage.getBlobCount(partition) > 0;
                    isListed |=
                            usage.containsPartition(partition) && CopyRule.holdsSettledBlobs(map, assignment, nodeId);
                    // A report without blobs may precede the copying.
                    hasOldReport |= usage.getEpoch() <= assignment.getSyncedEpoch(nodeId);
                }
                blobCount = Math.max(blobCount, usage.getBlobCount(partition));
                byteCount = Math.max(byteCount, usage.getByteCount(partition));
            }
        }
        return hasHolder || (isListed && !hasOldReport) ? new PartitionUsage(partition, blobCount, byteCount) : highest;
    }

    public long getMeanPartitionBytes() {
        return Arrays.stream(partitionBytes).sum() / partitionBytes.length;
    }

    /** Whether the node serves, and knows of no damaged or missing copy in the partition. */
    public boolean isSoundHolder(int nodeId, int partition) {
        return isIntactHolder(nodeId, partition)
                && !getNode(nodeId).contents().laggingPartitions().contains(partition);
    }

    private boolean isIntactHolder(int nodeId, int partition) {
        NodeObservation node = getNode(nodeId);
        return node.isServing() && !node.contents().damagedPartitions().contains(partition);
    }

    /** Returns the filter that decides by the heartbeats whether a node may stop. */
    public HolderFilter createStopFilter() {
        return createStopFilter(0);
    }

    /** As {@link #createStopFilter()}, but a live copy also needs a heartbeat of {@code minEpoch} or later. */
    public HolderFilter createStopFilter(long minEpoch) {
        return createFilter(/* needsVerification= */ true, minEpoch);
    }

    /** As {@link #createStopFilter}, as if every verification had ended. */
    public HolderFilter createVerifiedStopFilter() {
        return createFilter(/* needsVerification= */ false, /* minEpoch= */ 0);
    }

    private HolderFilter createFilter(boolean needsVerification, long minEpoch) {
        return new HolderFilter() {
            @Override
            public boolean isCounted(int nodeId, int partition) {
                return isSoundHolder(nodeId, partition) && getNode(nodeId).adoptedEpoch() >= minEpoch;
            }

            @Override
            public boolean isCountedForSettledBlobs(int nodeId, int partition) {
                return isIntactHolder(nodeId, partition);
            }

            @Override
            public boolean hasVerified(int nodeId, int partition, long epoch) {
                NodeObservation node = getNode(nodeId);
                return !needsVerification
                        || (node.adoptedEpoch() >= epoch
                                && !node.contents().unverifiedPartitions().contains(partition));
            }
        };
    }

    /** Whether a live current member has yet to verify the partition so that a peer is safe to stop. */
    public boolean isVerifying(LedgerState state, int partition) {
        ClusterMap map = state.map();
        return map.getAssignment(partition).current().listNodeIds().stream()
                .anyMatch(id -> map.getNode(id).isLive()
                        && getNode(id).contents().unverifiedPartitions().contains(partition));
    }

    /** Returns the evidence for P4: the epoch that each node's present incarnation has reported. */
    public NavigableMap<Integer, Long> collectAdoptedEpochs() {
        NavigableMap<Integer, Long> epochs = new TreeMap<>();
        nodes.forEach((nodeId, node) -> {
            if (node.adoptedEpoch() > 0) {
                epochs.put(nodeId, node.adoptedEpoch());
            }
        });
        return epochs;
    }

    public NavigableSet<Digest> collectUnavailableDigests() {
        NavigableSet<Digest> digests = new TreeSet<>();
        nodes.values().forEach(node -> digests.addAll(node.listUnavailableDigests()));
        return digests;
    }

    /** Words {@code digestCount} of the unavailable digests, which is a lower bound once a node's list is full. */
    public String describeUnavailableBlobs(int digestCount) {
        boolean isTruncated = nodes.values().stream()
                .anyMatch(node -> node.listUnavailableDigests().size() >= Heartbeat.MAX_UNAVAILABLE_DIGESTS);
        return (isTruncated ? "at least " : "") + digestCount + " blobs have no reachable intact copy";
    }

    /** Returns the evidence for P8, given the incarnation of each node that has answered a probe. */
    public AdmissionEvidence createEvidence(
            LedgerState state, OperationRequest request, Map<Integer, Long> responders) {
        NavigableMap<Integer, AdmissionEvidence.Space> spaceByNodeId = new TreeMap<>();
        NavigableMap<Integer, List<Integer>> deficientPartitions = new TreeMap<>();
        Map<Integer, Long> incomingBytesByNodeId = sumIncomingBytes(state);
        nodes.forEach((nodeId, node) -> {
            NodeStatistics statistics = node.getStatistics();
            long incomingBytes = incomingBytesByNodeId.getOrDefault(nodeId, 0L);
            spaceByNodeId.put(
                    nodeId,
                    new AdmissionEvidence.Space(
                            Math.max(0, statistics.usedBytes() - sumEndedBytes(state.map(), nodeId, request))
                                    + incomingBytes,
                            Math.max(0, statistics.freeBytes() - incomingBytes)));
            if (request.type().isRemoval() && responders.containsKey(nodeId)) {
                deficientPartitions.put(nodeId, node.contents().listDeficientPartitions());
            }
        });
        List<Digest> digests = request.digests().stream()
                .filter(collectUnavailableDigests()::contains)
                .filter(digest -> request.nodeNames()
                        .containsAll(
                                state.map().listNames(SafetyCheck.listAbsentHolderIds(state.map(), List.of(digest)))))
                .toList();
        return new AdmissionEvidence(new TreeMap<>(responders), spaceByNodeId, digests, deficientPartitions, null);
    }

    /** Returns the bytes of a leaving, silent node's last report that its peers no longer have, since those blobs have ended. */
    private long sumEndedBytes(ClusterMap map, int nodeId, OperationRequest request) {
        NodeInfo node = map.findNode(nodeId);
        if (node == null
                || isResponsive(nodeId)
                || request.type() == OperationType.MAINTENANCE
                || !(node.state() == NodeState.DRAINING || request.nodeNames().contains(node.name()))) {
            return 0;
        }
        UsageReport usage = getNode(nodeId).contents().latestUsage();
        return IntStream.range(0, map.assignments().size())
                .filter(partition -> usage.getByteCount(partition) > 0)
                .mapToLong(partition -> Math.max(
                        0,
                        usage.getByteCount(partition)
                                - estimateUsage(map, partition).byteCount()))
                .sum();
    }

    /** Returns, by node ID, the bytes that current members are ordered to copy and have not reported yet. */
    private Map<Integer, Long> sumIncomingBytes(LedgerState state) {
        Map<Integer, Long> bytesByNodeId = new TreeMap<>();
        state.partitionIndex().streamIrregular().forEach(partition -> {
            Assignment assignment = state.map().getAssignment(partition);
            for (int memberId : assignment.current().listNodeIds()) {
                if (!assignment.isDeferred(memberId) && !CopyRule.holdsEndedSets(state.map(), assignment, memberId)) {
                    long heldBytes = getNode(memberId).contents().latestUsage().getByteCount(partition);
                    bytesByNodeId.merge(
                            memberId,
                            Math.max(0, estimateUsage(state.map(), partition).byteCount() - heldBytes),
                            Long::sum);
                }
            }
        });
        return bytesByNodeId;
    }

    public Traffic sumTraffic() {
        return nodes.values().stream().map(NodeObservation::traffic).reduce(Traffic.NONE, Traffic::addTraffic);
    }
}
