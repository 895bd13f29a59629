package io.epochstore.ledger.planner;

import io.epochstore.core.Digest;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.ledger.view.Traffic;
import java.util.Arrays;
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

    /** Returns the epoch in each node's last heartbeat. */
    public NavigableMap<Integer, Long> collectAdoptedEpochs() {
        NavigableMap<Integer, Long> epochs = new TreeMap<>();
        nodes.forEach((nodeId, node) -> {
            LedgerRequest.Heartbeat heartbeat = node.lastHeartbeat();
            if (heartbeat != null) {
                epochs.put(nodeId, heartbeat.epoch());
            }
        });
        return epochs;
    }

    public NavigableSet<Digest> collectUnavailableDigests() {
        NavigableSet<Digest> digests = new TreeSet<>();
        nodes.values().forEach(node -> digests.addAll(node.listUnavailableDigests()));
        return digests;
    }

    public Traffic sumTraffic() {
        return nodes.values().stream().map(NodeObservation::traffic).reduce(Traffic.NONE, Traffic::addTraffic);
    }
}
