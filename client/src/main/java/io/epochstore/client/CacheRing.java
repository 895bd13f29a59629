package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.Route;
import io.epochstore.client.routing.Router;
import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The nodes that may cache one hot blob in {@code epoch}. All clients derive the same ring from the digest. */
record CacheRing(Router router, Digest digest, long epoch, List<NodeInfo> nodes) {
    /** With this many other nodes, the replicas are left for filling the caches. */
    private static final int MIN_NON_REPLICA_COUNT = 4 * ReplicaSet.SIZE;

    static CacheRing computeRing(Router router, Digest digest) {
        Route route = router.findRoute(digest);
        return new CacheRing(router, digest, router.getEpoch(), route == null ? List.of() : listNodes(route));
    }

    /**
     * Returns the first cache of a stripe, from {@code firstCopyIndex} on, that is not avoided, or null. Each stripe has the next
     * {@code cacheCount} nodes of the ring, so a blob can exceed one node's cache.
     */
    @Nullable
    Peer chooseCache(int cacheCount, long stripeIndex, long firstCopyIndex) {
        int copyCount = Math.min(cacheCount, nodes.size());
        for (int step = 0; step < copyCount; step++) {
            long position = (int) digest.word2() + stripeIndex * copyCount + (firstCopyIndex + step) % copyCount;
            Peer peer = router.getPeer(nodes.get(Math.floorMod(position, nodes.size())));
            if (!peer.isAvoided()) {
                return peer;
            }
        }
        return null;
    }

    private static List<NodeInfo> listNodes(Route route) {
        List<NodeInfo> activeNodes = route.getMap().nodes().stream()
                .filter(node -> node.isLive() && node.state() == NodeState.ACTIVE)
                .toList();
        List<Integer> replicaIds = route.getAssignment().listAssignedNodeIds();
        List<NodeInfo> otherNodes = activeNodes.stream()
                .filter(node -> !replicaIds.contains(node.id()))
                .toList();
        return otherNodes.size() >= MIN_NON_REPLICA_COUNT ? otherNodes : activeNodes;
    }
}
