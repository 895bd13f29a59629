package io.epochstore.ledger.planner;

import io.epochstore.admin.api.Traffic;
import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.NodeStatistics;
import io.epochstore.ledger.state.AdmissionEvidence;
import io.epochstore.ledger.state.OperationRequest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A copy of what a member knows besides the replicated state, for use on another thread.
 *
 * @param partitionBytes the size of one copy of each partition, as far as nodes have reported it
 */
public record ClusterObservation(
        NavigableMap<Integer, NodeObservation> nodes, long[] partitionBytes, long[] partitionBlobCounts) {

    public NodeObservation getNode(int nodeId) {
        return nodes.getOrDefault(nodeId, NodeObservation.UNKNOWN);
    }

    public boolean isResponsive(int nodeId) {
        return getNode(nodeId).isResponsive();
    }

    public long getMeanPartitionBytes() {
        return Arrays.stream(partitionBytes).sum() / partitionBytes.length;
    }

    /** Whether the node serves, and knows of no damaged or missing copy in the partition. */
    public boolean isSoundHolder(int nodeId, int partition) {
        NodeObservation node = getNode(nodeId);
        return node.isServing()
                && !node.contents().damagedPartitions().contains(partition)
                && !node.contents().laggingPartitions().contains(partition);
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

    /** Returns the evidence for P8, given the incarnation of each node that has answered a probe. */
    public AdmissionEvidence createEvidence(OperationRequest request, Map<Integer, Long> responders) {
        NavigableMap<Integer, AdmissionEvidence.Space> spaceByNodeId = new TreeMap<>();
        NavigableMap<Integer, List<Integer>> deficientPartitions = new TreeMap<>();
        nodes.forEach((nodeId, node) -> {
            NodeStatistics statistics = node.getStatistics();
            spaceByNodeId.put(nodeId, new AdmissionEvidence.Space(statistics.usedBytes(), statistics.freeBytes()));
            if (request.type() == OperationType.MAINTENANCE && responders.containsKey(nodeId)) {
                deficientPartitions.put(nodeId, node.contents().listDeficientPartitions());
            }
        });
        List<Digest> digests = request.digests().stream()
                .filter(collectUnavailableDigests()::contains)
                .toList();
        return new AdmissionEvidence(new TreeMap<>(responders), spaceByNodeId, digests, deficientPartitions);
    }

    public Traffic sumTraffic() {
        return nodes.values().stream().map(NodeObservation::traffic).reduce(Traffic.NONE, Traffic::addTraffic);
    }
}
