package io.epochstore.node.sync;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.node.membership.NodeContext;

/** What the map and gossip together say about a peer. It steers requests, and is never evidence about a copy. */
final class PeerHealth {
    private PeerHealth() {}

    /** Whether the node is {@code UP} and not suspected, so that it is expected to answer. */
    static boolean isResponsive(NodeContext context, int nodeId) {
        NodeInfo node = context.view().getMap().findNode(nodeId);
        return node != null
                && node.health() == NodeHealth.UP
                && !context.suspicion().isRpcSuspected(nodeId);
    }
}
