package io.epochstore.ledger.state;

import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeInfo;
import java.util.List;
import java.util.NavigableMap;

/**
 * What the leader observed after an operator's request arrived (P8).
 *
 * @param responders the incarnation of each node that answered a probe, by node ID
 * @param spaceByNodeId from the latest heartbeats
 * @param unavailableDigests those of the request's digests that a node has failed to fetch from any holder
 */
public record AdmissionEvidence(
        NavigableMap<Integer, Long> responders,
        NavigableMap<Integer, Space> spaceByNodeId,
        List<Digest> unavailableDigests) {

    /** The content that a node stores, and the content that it can still accept. */
    public record Space(long usedBytes, long freeBytes) {}

    /** Whether the node answered the probe and has not registered again since. */
    public boolean hasResponded(NodeInfo node) {
        return responders.getOrDefault(node.id(), 0L) == node.incarnation();
    }
}
