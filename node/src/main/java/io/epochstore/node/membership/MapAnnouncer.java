package io.epochstore.node.membership;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.message.Request.AnnounceMap;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Offers the node's map to one peer after another while the ledger's majority is unreachable. A peer with an empty disk
 * knows only the ledger's addresses, and could otherwise not route the reads of its gateway. A stale map is safe for that,
 * since any intact copy is a correct answer.
 */
public final class MapAnnouncer {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final NodeContext context;
    private final Endpoint ownEndpoint;
    private final MajorityCheck majorityCheck;
    private int nextPeerIndex;

    public MapAnnouncer(NodeContext context, Endpoint ownEndpoint, MajorityCheck majorityCheck) {
        this.context = context;
        this.ownEndpoint = ownEndpoint;
        this.majorityCheck = majorityCheck;
        nextPeerIndex = context.loop().getRandom().nextInt();
    }

    public void start() {
        context.loop().scheduleRepeating(INTERVAL_NANOS, this::announceMap);
    }

    private void announceMap() {
        ClusterMap map = context.view().findMap();
        if (map == null || !majorityCheck.isMajorityUnreachable()) {
            return;
        }
        List<Endpoint> peers = map.listEndpoints().stream()
                .filter(peer -> !peer.equals(ownEndpoint))
                .toList();
        if (!peers.isEmpty()) {
            Endpoint peer = peers.get(Math.floorMod(nextPeerIndex++, peers.size()));
            var announcement = new AnnounceMap(map.epoch(), ownEndpoint);
            context.transport().sendRequest(peer, Lane.INTERACTIVE, announcement, TIMEOUT_NANOS, _ -> {});
        }
    }
}
