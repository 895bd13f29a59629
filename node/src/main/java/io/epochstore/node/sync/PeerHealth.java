package io.epochstore.node.sync;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.node.membership.NodeContext;

/** What the map and gossip together say about a peer. It steers requests, and is never evidence about a copy. */
final class PeerHealth {
    private PeerHealth() {}

    /** Whether the ledger has decided that the node runs. Only its decision may excuse this node from pulling a peer. */
    static boolean isUp(NodeContext context, int nodeId) {
        NodeInfo node = context.view().getMap().findNode(nodeId);
        return node != null && node.health() == NodeHealth.UP;
    }

    /** Whether the node is {@code UP} and not suspected, so that it is expected to answer. */
    static boolean isResponsive(NodeContext context, int nodeId) {
        return isUp(context, nodeId) && !context.suspicion().isRpcSuspected(nodeId);
    }
}
