package io.epochstore.ledger.state;

import io.epochstore.core.Digest;
import io.epochstore.core.codec.Since;
import io.epochstore.core.map.NodeInfo;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;

/**
 * What the leader observed after an operator's request arrived (P8).
 *
 * @param responders the incarnation of each node that answered a probe, by node ID
 * @param spaceByNodeId from the latest heartbeats
 * @param unavailableDigests those of the request's digests that a node has failed to fetch from any holder
 * @param deficientPartitions by node ID, the partitions in which the node is known to have damaged copies or to lack blobs
 */
public record AdmissionEvidence(
        NavigableMap<Integer, Long> responders,
        NavigableMap<Integer, Space> spaceByNodeId,
        List<Digest> unavailableDigests,
        @Since(2) NavigableMap<Integer, List<Integer>> deficientPartitions) {

    /** Creates the evidence of a cluster without deficient partitions. */
    public AdmissionEvidence(
            NavigableMap<Integer, Long> responders,
            NavigableMap<Integer, Space> spaceByNodeId,
            List<Digest> unavailableDigests) {
        this(responders, spaceByNodeId, unavailableDigests, Collections.emptyNavigableMap());
    }

    /** The content that a node stores, and the content that it can still accept. */
    public record Space(long usedBytes, long freeBytes) {}

    /** Whether the node answered the probe and has not registered again since. */
    public boolean hasResponded(NodeInfo node) {
        return responders.getOrDefault(node.id(), 0L) == node.incarnation();
    }

    Space getSpace(int nodeId) {
        return spaceByNodeId.getOrDefault(nodeId, new Space(0, 0));
    }

    boolean isDeficient(int nodeId, int partition) {
        return deficientPartitions.getOrDefault(nodeId, List.of()).contains(partition);
    }
}
