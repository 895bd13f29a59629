package io.epochstore.client.routing;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node that a busy client asks for the ledger's epoch. A node probes the ledger up to 1,000 times a second for such reads,
 * however many clients send them, so all clients prefer the same few nodes: the first of the map. They use as many of those that each
 * gets no more reads than lookups. See {@code journal/probe-costs.md}.
 */
public final class EpochSourceSelector {
    /** A client with fewer lookups in one loop iteration would need a packet of its own for most reads. */
    private static final int MIN_LOOKUP_COUNT = 8;

    private static final long FAILURE_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The reads that this client has sent to one node. */
    private static final class Source {
        int pendingCount;

        /** The time of the last response, or of the oldest pending read if that is later. */
        long progressNanos;

        long penaltyEndNanos;
    }

    private final EventLoop loop;
    private final Router router;
    private final Map<Integer, Source> sourcesByNodeId = new HashMap<>();
    private @Nullable ClusterMap map;
    private List<NodeInfo> liveNodes = List.of();

    /** Drawn on first use. */
    private int randomIndex = -1;

    public EpochSourceSelector(EventLoop loop, Router router) {
        this.loop = loop;
        this.router = router;
    }

    /**
     * Returns the node for one read beside {@code lookupCount} lookups, or its successor while it is late or failing. Returns null if
     * those are too few, if both nodes are impaired, or in a gateway, which has a node of its own.
     */
    public @Nullable Peer findSource(int lookupCount) {
        if (lookupCount < MIN_LOOKUP_COUNT
                || router.hasLocalNode()
                || listLiveNodes().isEmpty()) {
            return null;
        }
        if (randomIndex < 0) {
            randomIndex = loop.getRandom().nextInt(Integer.MAX_VALUE);
        }
        int firstIndex = randomIndex % Math.ceilDiv(liveNodes.size(), lookupCount);
        for (int index = firstIndex; index < Math.min(firstIndex + 2, liveNodes.size()); index++) {
            Peer peer = router.getPeer(liveNodes.get(index));
            if (!peer.isAvoided() && !isImpaired(peer)) {
                return peer;
            }
        }
        return null;
    }

    /** Whether {@code lookupCount} lookups probably include a request to any given node. */
    public boolean reachesEveryNode(int lookupCount) {
        return lookupCount >= listLiveNodes().size();
    }

    /** Records a read that is sent to {@code peer} now, and returns the handler of its response. */
    public Consumer<Response> observeRead(Peer peer) {
        long sendNanos = loop.readNanos();
        Source source = sourcesByNodeId.computeIfAbsent(peer.getNodeId(), _ -> new Source());
        if (source.pendingCount++ == 0) {
            source.progressNanos = sendNanos;
            source.penaltyEndNanos = sendNanos;
        }
        return response -> {
            source.pendingCount--;
            source.progressNanos = loop.readNanos();
            if (!(response instanceof Response.FreshEpoch)) {
                source.penaltyEndNanos = source.progressNanos + FAILURE_PENALTY_NANOS;
            }
        };
    }

    private boolean isImpaired(Peer peer) {
        Source source = sourcesByNodeId.get(peer.getNodeId());
        long nowNanos = loop.readNanos();
        return source != null
                && (nowNanos - source.penaltyEndNanos < 0
                        || (source.pendingCount > 0
                                && nowNanos - source.progressNanos
                                        > router.getHedgePolicy().getDelayNanos()));
    }

    @SuppressWarnings("ReferenceEquality") // A new map is a new object.
    private List<NodeInfo> listLiveNodes() {
        ClusterMap currentMap = router.findMap();
        if (currentMap != null && currentMap != map) {
            map = currentMap;
            liveNodes = currentMap.nodes().stream().filter(NodeInfo::isLive).toList();
            sourcesByNodeId.keySet().removeIf(nodeId -> currentMap.findNode(nodeId) == null);
        }
        return liveNodes;
    }
}
