package io.epochstore.node.membership;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.message.MapHistory;
import io.epochstore.core.message.Response.MapUpdate;
import org.jspecify.annotations.Nullable;

/**
 * P2: a node's maps, by how far it can trust them. Maps are not signed, so one from a peer may be false, and must cause nothing
 * that the ledger's next map cannot undo. All three are the same unless the node has lost its connections to the ledger.
 */
final class KnownMaps {
    /** What ledger members have sent. Only this is stored, and permits a deletion. */
    private final MapHistory ledgerHistory = new MapHistory();

    /** What the node acts on. It may continue with maps from peers, up to {@link #attestedEpoch}. */
    private MapHistory adoptedHistory = ledgerHistory;

    /** A newer map from a peer, which only routes the requests of the gateway and of clients. */
    private @Nullable MapHistory routingHistory;

    /** The highest epoch that a ledger member has named in an authentic answer. */
    private long attestedEpoch;

    MapHistory getLedgerHistory() {
        return ledgerHistory;
    }

    MapHistory getAdoptedHistory() {
        return adoptedHistory;
    }

    MapHistory getRoutingHistory() {
        if (routingHistory != null && routingHistory.getEpoch() <= adoptedHistory.getEpoch()) {
            routingHistory = null;
        }
        return routingHistory == null ? adoptedHistory : routingHistory;
    }

    boolean isAdoptedFromLedger() {
        return adoptedHistory.equals(ledgerHistory);
    }

    long getAttestedEpoch() {
        return attestedEpoch;
    }

    void recordAttestedEpoch(long epoch) {
        attestedEpoch = Math.max(attestedEpoch, epoch);
    }

    /** Discards a routing map above {@code freshEpoch}, the result of a linearizable read. */
    void recordFreshEpoch(long freshEpoch) {
        if (routingHistory != null && routingHistory.getEpoch() > freshEpoch) {
            routingHistory = null;
        }
    }

    /** Returns whether the adopted map has changed. The ledger's map also replaces a peer's of the same epoch. */
    boolean applyLedgerUpdate(MapUpdate update) {
        if (!ledgerHistory.applyUpdate(update) || ledgerHistory.getEpoch() < adoptedHistory.getEpoch()) {
            return false;
        }
        adoptedHistory = ledgerHistory;
        return true;
    }

    /** Returns whether the adopted map has changed. {@code self} is null while the node is not registered. */
    boolean applyPeerUpdate(MapUpdate update, @Nullable NodeInfo self) {
        MapHistory unrestricted = adoptedHistory.createCopy();
        if (update.epoch() > getRoutingHistory().getEpoch()
                && unrestricted.applyUpdate(update)
                && unrestricted.getEpoch() > getRoutingHistory().getEpoch()) {
            routingHistory = unrestricted;
        }
        MapHistory restricted = adoptedHistory.createCopy();
        if (self == null || !restricted.applyUpdate(update, map -> mayAdopt(map, self))) {
            return false;
        }
        adoptedHistory = restricted;
        return true;
    }

    /** A peer may report changes of the placement and of nodes' states. Other changes can stop a node or alter its disk. */
    private boolean mayAdopt(ClusterMap map, NodeInfo self) {
        ClusterMap ledgerMap = ledgerHistory.findMap();
        NodeInfo newSelf = map.findNode(self.id());
        return ledgerMap != null
                && map.epoch() <= attestedEpoch
                && map.clusterVersion() == ledgerMap.clusterVersion()
                && map.hasPlacement() == ledgerMap.hasPlacement()
                && map.settings().equals(ledgerMap.settings())
                && map.lostDigests().equals(ledgerMap.lostDigests())
                && map.namespaces().equals(ledgerMap.namespaces())
                && newSelf != null
                && newSelf.incarnation() == self.incarnation()
                && newSelf.state() != NodeState.RETIRED
                && map.nodes().stream().allMatch(node -> {
                    NodeInfo known = ledgerMap.findNode(node.id());
                    return known == null || known.endpoint().equals(node.endpoint());
                });
    }
}
