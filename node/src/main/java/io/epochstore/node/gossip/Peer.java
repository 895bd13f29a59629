package io.epochstore.node.gossip;

import io.epochstore.core.map.NodeInfo;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** What one node believes about another. */
final class Peer {
    /** The number of independent witnesses at which a suspicion's timeout is shortest. */
    static final int MAX_WITNESS_COUNT = 3;

    private static final long MIN_SUSPICION_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final long MAX_SUSPICION_NANOS = TimeUnit.MILLISECONDS.toNanos(1800);

    final long addedNanos;
    NodeInfo info;
    long generation;

    /** Up to {@link #MAX_WITNESS_COUNT} nodes whose probes failed in this generation; empty if it is not suspected. */
    List<Integer> witnessIds = List.of();

    /** Whether this node's own probe failed in this generation. */
    boolean isWitnessed;

    long suspectedNanos;
    long recheckNanos;

    Peer(NodeInfo info, long addedNanos) {
        this.info = info;
        this.addedNanos = addedNanos;
    }

    int getId() {
        return info.id();
    }

    boolean isSuspected() {
        return !witnessIds.isEmpty();
    }

    /** Whether the peer has had its time to refute. The time falls logarithmically with the witnesses (Lifeguard). */
    boolean hasSuspicionTimedOut(long nowNanos) {
        double confirmedFraction = Math.log(witnessIds.size()) / Math.log(MAX_WITNESS_COUNT);
        return nowNanos - suspectedNanos
                >= MAX_SUSPICION_NANOS - confirmedFraction * (MAX_SUSPICION_NANOS - MIN_SUSPICION_NANOS);
    }

    Datagram.Rumor toRumor() {
        return new Datagram.Rumor(getId(), generation, witnessIds);
    }
}
