package io.epochstore.ledger.coordinator;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.planner.Reachability;
import io.epochstore.ledger.state.MassFailure;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tests each node's RPC port, which neither heartbeats nor gossip use. A node that sends heartbeats is pinged by a peer,
 * its <em>relay</em>, so that a fault between this member and the node is no evidence against the node. A silent node is
 * pinged directly, to find out whether its process runs. A relay's failure starts a {@link PeerSurvey}, which decides.
 */
final class ReachabilityProbe {
    static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    static final long TIMEOUT_NANOS = Request.PingPeer.PING_TIMEOUT_NANOS + TimeUnit.SECONDS.toNanos(1);

    /** With 10 ticks a second, the interval grows in a cluster of more than 200 nodes. */
    private static final int MAX_PINGS_PER_TICK = 10;

    /** A relay may be on the node's side of a network partition, and so never fail. */
    private static final int MAX_PINGS_PER_RELAY = 5;

    /** The schedule of one node's pings. */
    private static final class Target {
        final int nodeId;

        /** Kept while its pings succeed, so that they reuse one connection. 0 if there is none. */
        int relayId;

        int pingCount;
        long dueNanos;
        boolean isRetry;
        boolean isInFlight;

        Target(int nodeId, long dueNanos) {
            this.nodeId = nodeId;
            this.dueNanos = dueNanos;
        }
    }

    private final EventLoop loop;
    private final Transport transport;
    private final LocalLedger ledger;
    private final HeartbeatTable heartbeats;
    private final Map<Integer, Target> targets = new TreeMap<>();
    private final PeerSurvey survey;
    private PeerEvidence peers;

    ReachabilityProbe(
            EventLoop loop, Transport transport, LocalLedger ledger, HeartbeatTable heartbeats, PeerSurvey survey) {
        this.loop = loop;
        this.transport = transport;
        this.ledger = ledger;
        this.heartbeats = heartbeats;
        this.survey = survey;
        peers = new PeerEvidence(ledger.getMap(), new TreeMap<>());
    }

    void sendDuePings(PeerEvidence newPeers) {
        long nowNanos = loop.readNanos();
        peers = newPeers;
        NavigableMap<Integer, NodeObservation> observations = peers.getObservations();
        targets.keySet().retainAll(observations.keySet());
        observations.keySet().forEach(id -> targets.computeIfAbsent(id, _ -> new Target(id, nowNanos + RETRY_NANOS)));

        targets.values().stream()
                .filter(target -> !target.isInFlight && nowNanos - target.dueNanos >= 0)
                .sorted(Comparator.<Target, Boolean>comparing(target -> !target.isRetry)
                        .thenComparingLong(target -> target.dueNanos - nowNanos))
                .limit(MAX_PINGS_PER_TICK)
                .forEach(this::sendPing);
    }

    private void sendPing(Target target) {
        NodeInfo node = ledger.getMap().getNode(target.nodeId);
        NodeInfo relay = getObservation(node).isResponsive() ? selectRelay(node, target.relayId) : null;
        long startNanos = loop.readNanos();
        target.isInFlight = true;
        transport.sendRequest(
                relay == null ? node.endpoint() : relay.endpoint(),
                Lane.INTERACTIVE,
                relay == null ? new Request.Ping() : new Request.PingPeer(node.id()),
                TIMEOUT_NANOS,
                response -> {
                    PingHistory history = heartbeats.getPingHistory(node.id());
                    recordResponse(history, node, relay, startNanos, response);
                    boolean isRelayExpired = ++target.pingCount % MAX_PINGS_PER_RELAY == 0;
                    target.relayId = relay == null || history.isFailing() || isRelayExpired ? 0 : relay.id();
                    target.isRetry = history.isFailing()
                            && relay != null
                            && history.getReachability().state() != Reachability.State.UNREACHABLE;
                    target.dueNanos = loop.readNanos() + (target.isRetry ? RETRY_NANOS : INTERVAL_NANOS);
                    target.isInFlight = false;
                });
    }

    private void recordResponse(
            PingHistory history, NodeInfo node, @Nullable NodeInfo relay, long startNanos, Response response) {
        if (response instanceof Response.Pong
                || (response instanceof Response.PeerPinged pinged && pinged.failure() == null)) {
            history.recordSuccess();
            return;
        }

        if (relay == null && response instanceof Response.Failure failure) {
            history.recordError(failure, null);
        } else if (relay != null && response instanceof Response.PeerPinged(Response.Failure failure, boolean _)) {
            history.recordError(failure, relay.profile().rack());
            survey.recordPingFailure(node.id(), startNanos);
        }
        // Relays fail to reach a node that has stopped too, so their racks count only against one that sends
        // heartbeats.
        int requiredRackCount = getObservation(node).isResponsive()
                ? PeerEvidence.countRequiredRacks(listRelays(node))
                : Integer.MAX_VALUE;
        history.countFailure(startNanos, loop.readNanos(), requiredRackCount);
    }

    /**
     * Keeps the last relay if possible. Otherwise prefers one that is reachable, in a rack that has not failed yet, and
     * outside of the node's rack and host, whose uplink may be at fault.
     */
    private @Nullable NodeInfo selectRelay(NodeInfo node, int lastRelayId) {
        NodeInfo lastRelay = ledger.getMap().findNode(lastRelayId);
        if (lastRelay != null && MassFailure.isInService(lastRelay) && canRelay(lastRelay, node)) {
            return lastRelay;
        }

        PingHistory history = heartbeats.getPingHistory(node.id());
        List<NodeInfo> relays = preferMatches(
                listRelays(node),
                relay -> !heartbeats.getPingHistory(relay.id()).isFailing());
        relays = preferMatches(
                relays, relay -> !history.hasFailedFrom(relay.profile().rack()));
        relays = preferMatches(
                relays, relay -> !relay.profile().rack().equals(node.profile().rack()));
        relays = preferMatches(
                relays, relay -> !relay.profile().host().equals(node.profile().host()));
        return relays.isEmpty() ? null : relays.get(loop.getRandom().nextInt(relays.size()));
    }

    private static List<NodeInfo> preferMatches(List<NodeInfo> nodes, Predicate<NodeInfo> condition) {
        List<NodeInfo> matches = nodes.stream().filter(condition).toList();
        return matches.isEmpty() ? nodes : matches;
    }

    private List<NodeInfo> listRelays(NodeInfo node) {
        return peers.listObservers().stream()
                .filter(relay -> canRelay(relay, node))
                .toList();
    }

    /** A peer that suspects the node may be on the other side of a network partition, which gossip's majority decides. */
    private boolean canRelay(NodeInfo relay, NodeInfo node) {
        NodeObservation observed = getObservation(relay);
        return relay.id() != node.id()
                && relay.health() == NodeHealth.UP
                && observed.isResponsive()
                && observed.reachability().isReachable()
                && !observed.listSuspectedNodeIds().contains(node.id());
    }

    private NodeObservation getObservation(NodeInfo node) {
        return peers.getObservation(node.id());
    }
}
