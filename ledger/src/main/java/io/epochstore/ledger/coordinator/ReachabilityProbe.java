package io.epochstore.ledger.coordinator;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import io.epochstore.core.settings.Setting;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.planner.Reachability;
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
 * pinged directly, to find out whether its process runs.
 */
final class ReachabilityProbe {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long TIMEOUT_NANOS = Request.PingPeer.PING_TIMEOUT_NANOS + TimeUnit.SECONDS.toNanos(1);

    /** With 10 ticks a second, the interval grows in a cluster of more than 200 nodes. */
    private static final int MAX_PINGS_PER_TICK = 10;

    /** The schedule of one node's pings. */
    private static final class Target {
        final int nodeId;

        /** Kept while its pings succeed, so that they reuse one connection. 0 if there is none. */
        int relayId;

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
    private NavigableMap<Integer, NodeObservation> observations = new TreeMap<>();

    ReachabilityProbe(EventLoop loop, Transport transport, LocalLedger ledger, HeartbeatTable heartbeats) {
        this.loop = loop;
        this.transport = transport;
        this.ledger = ledger;
        this.heartbeats = heartbeats;
    }

    void sendDuePings(NavigableMap<Integer, NodeObservation> newObservations) {
        long nowNanos = loop.readNanos();
        observations = newObservations;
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
                    target.relayId = relay == null || history.isFailing() ? 0 : relay.id();
                    target.isRetry = history.isFailing()
                            && relay != null
                            && history.getReachability().state() != Reachability.State.UNREACHABLE;
                    target.dueNanos = loop.readNanos() + (target.isRetry ? RETRY_NANOS : INTERVAL_NANOS);
                    target.isInFlight = false;
                });
    }

    private void recordResponse(
            PingHistory history, NodeInfo node, @Nullable NodeInfo relay, long startNanos, Response response) {
        if (response instanceof Response.Pong || response.equals(new Response.PeerPinged(null))) {
            history.recordSuccess();
            return;
        }

        if (relay == null && response instanceof Response.Failure failure) {
            history.recordError(failure, null);
        } else if (relay != null && response instanceof Response.PeerPinged(Response.Failure failure)) {
            history.recordError(failure, relay.profile().rack());
        }
        // Relays fail to reach a node that has stopped too, so only one that sends heartbeats can be UNREACHABLE.
        int requiredRackCount = getObservation(node).isResponsive() ? countRequiredRacks(node) : Integer.MAX_VALUE;
        long downTimeoutNanos = ledger.getMap().settings().getValue(Setting.DOWN_TIMEOUT);
        history.countFailure(startNanos, loop.readNanos(), requiredRackCount, downTimeoutNanos);
    }

    private int countRequiredRacks(NodeInfo node) {
        long rackCount = listRelays(node).stream()
                .map(relay -> relay.profile().rack())
                .distinct()
                .count();
        return Math.clamp(rackCount, 1, FailureDetector.CORROBORATING_RACKS);
    }

    /** Keeps the last relay if possible. Otherwise prefers one that is reachable, in a rack that has not failed yet. */
    private @Nullable NodeInfo selectRelay(NodeInfo node, int lastRelayId) {
        NodeInfo lastRelay = ledger.getMap().findNode(lastRelayId);
        if (lastRelay != null && canRelay(lastRelay, node)) {
            return lastRelay;
        }

        PingHistory history = heartbeats.getPingHistory(node.id());
        List<NodeInfo> relays = preferMatches(
                listRelays(node),
                relay -> !heartbeats.getPingHistory(relay.id()).isFailing());
        relays = preferMatches(
                relays, relay -> !history.hasFailedFrom(relay.profile().rack()));
        return relays.isEmpty() ? null : relays.get(loop.getRandom().nextInt(relays.size()));
    }

    private static List<NodeInfo> preferMatches(List<NodeInfo> nodes, Predicate<NodeInfo> condition) {
        List<NodeInfo> matches = nodes.stream().filter(condition).toList();
        return matches.isEmpty() ? nodes : matches;
    }

    private List<NodeInfo> listRelays(NodeInfo node) {
        return ledger.getMap().nodes().stream()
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
        return observations.getOrDefault(node.id(), NodeObservation.UNKNOWN);
    }
}
