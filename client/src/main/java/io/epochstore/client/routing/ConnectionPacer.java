package io.epochstore.client.routing;

import io.epochstore.core.rpc.ConnectionState;
import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a client's TLS handshakes. A handshake costs both ends as much as dozens of relayed requests, and thousands of clients that
 * start together would need one with every node within seconds. So beyond its first connections a client opens one for every 20
 * operations, and meanwhile reaches the other nodes through those that it has. See {@code journal/cold-clients.md}.
 */
final class ConnectionPacer {
    /** A client of a cluster with no more nodes than this never relays. Raise it where nodes must not carry each other's traffic. */
    private static final int BURST_COUNT = Integer.getInteger("epochstore.client.connectionBurst", 16);

    private static final double CONNECTIONS_PER_SECOND = 0.2;
    private static final double CONNECTIONS_PER_OPERATION = 0.05;
    private static final int RELAY_SAMPLE_COUNT = 3;

    long relayedRequestCount;

    private final Router router;
    private final EventLoop loop;
    private final RequestBudget budget;
    private final List<PeerPath> relays = new ArrayList<>();

    ConnectionPacer(Router router, EventLoop loop) {
        this.router = router;
        this.loop = loop;
        budget = new RequestBudget(
                loop, router::getStartedOperationCount, BURST_COUNT, CONNECTIONS_PER_SECOND, CONNECTIONS_PER_OPERATION);
    }

    /** Whether requests to a node without a connection go through a relay. Gateways are too few to need that. */
    boolean isActive() {
        return router.getNodeCount() > BURST_COUNT && !router.hasLocalNode();
    }

    /** Returns whether the client may open one more connection, and charges it if so. */
    boolean tryAcquireConnection() {
        return budget.tryAcquireToken();
    }

    /** Adds a node that has answered on its own connection. */
    void addRelay(PeerPath path) {
        relays.add(path);
    }

    /** Returns a connected node with few unanswered relayed requests, so that a paused one soon gets no more, or null if there is none. */
    @Nullable
    PeerPath findRelay() {
        PeerPath best = null;
        for (int sampleCount = 0; sampleCount < RELAY_SAMPLE_COUNT && !relays.isEmpty(); ) {
            int index = loop.getRandom().nextInt(relays.size());
            PeerPath candidate = relays.get(index);
            if (candidate.getConnectionState() == ConnectionState.OPEN) {
                sampleCount++;
                best = best == null || candidate.relayedCallCount < best.relayedCallCount ? candidate : best;
            } else {
                candidate.isRelayCandidate = false;
                relays.set(index, relays.getLast());
                relays.removeLast();
            }
        }
        return best;
    }
}
