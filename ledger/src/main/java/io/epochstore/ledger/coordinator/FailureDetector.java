package io.epochstore.ledger.coordinator;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.planner.Reachability;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.MassFailure;
import io.epochstore.ledger.state.NodeRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides {@code DOWN}, {@code UP}, {@code FAILED} and the expiry of maintenance. Every member runs the timers, on its
 * monotonic clock, so that an election does not postpone repair; only the leader submits the decisions.
 */
final class FailureDetector {
    static final int CORROBORATING_RACKS = 2;

    /** Gossip needs a few seconds to clear a node that has resumed, whatever {@code down_timeout} is. */
    private static final long MIN_UNREACHABLE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long FLAP_MEMORY_NANOS = TimeUnit.MINUTES.toNanos(10);
    private static final long FLAP_HOLD_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int MAX_FLAP_DOUBLINGS = 6;

    /** In the order in which they are submitted. */
    private enum Verdict {
        SILENT(NodeHealth.DOWN, "no heartbeat for down_timeout, and suspected by peers"),
        BAD_DISK(NodeHealth.DOWN, "the disk has stalled or failed"),
        UNREACHABLE(NodeHealth.DOWN, "sends heartbeats, but most peers cannot reach it"),
        PORT_BLOCKED(NodeHealth.DOWN, "sends heartbeats, but peers cannot reach its RPC port"),
        RETURNED(NodeHealth.UP, "sends heartbeats again"),
        RETIRING(NodeHealth.FAILED, "went DOWN while being retired"),
        OVERDUE(NodeHealth.FAILED, "DOWN for repair_delay");

        final NodeHealth health;
        final String reason;

        Verdict(NodeHealth health, String reason) {
            this.health = health;
            this.reason = reason;
        }
    }

    private final EventLoop loop;
    private final LocalLedger ledger;
    private final Map<Integer, NodeTimers> timersByNodeId = new HashMap<>();
    private final DecisionSubmitter submitter;

    FailureDetector(EventLoop loop, LocalLedger ledger) {
        this.loop = loop;
        this.ledger = ledger;
        submitter = new DecisionSubmitter(loop, ledger);
    }

    void evaluateNodes(NavigableMap<Integer, NodeObservation> observations) {
        ClusterMap map = ledger.getMap();
        timersByNodeId.keySet().retainAll(observations.keySet());
        PeerEvidence peers = new PeerEvidence(map, observations);
        boolean isMassFailure = MassFailure.isPresent(map);
        NavigableMap<Verdict, NavigableMap<Integer, Long>> incarnationsByVerdict = new TreeMap<>();
        NavigableMap<Integer, Long> expiredRequests = new TreeMap<>();
        observations.forEach((nodeId, observed) -> {
            NodeInfo node = map.getNode(nodeId);
            NodeTimers timers = timersByNodeId.computeIfAbsent(nodeId, _ -> new NodeTimers());
            Verdict verdict = judgeNode(node, observed, timers, peers, isMassFailure);
            if (verdict != null) {
                incarnationsByVerdict
                        .computeIfAbsent(verdict, _ -> new TreeMap<>())
                        .put(nodeId, node.incarnation());
            }
            if (hasMaintenanceExpired(node, timers)) {
                expiredRequests.put(nodeId, node.stopRequestEpoch());
            }
        });
        Map.Entry<Verdict, NavigableMap<Integer, Long>> first = incarnationsByVerdict.firstEntry();
        long timeMillis = loop.readWallClockMillis();
        if (first != null) {
            submitter.submitDecision(new Command.ChangeHealth(
                    timeMillis, first.getKey().health, first.getValue(), first.getKey().reason));
        } else if (!expiredRequests.isEmpty()) {
            submitter.submitDecision(new Command.ExpireMaintenance(timeMillis, expiredRequests));
        }
    }

    private @Nullable Verdict judgeNode(
            NodeInfo node, NodeObservation observed, NodeTimers timers, PeerEvidence peers, boolean isMassFailure) {
        long nowNanos = loop.readNanos();
        Settings settings = ledger.getMap().settings();
        long downTimeoutNanos = settings.getValue(Setting.DOWN_TIMEOUT);
        boolean isSuspectedByMost = peers.isSuspectedByMost(node.id());
        boolean isPortBlocked = observed.reachability().state() == Reachability.State.UNREACHABLE;
        boolean isDown = node.health() == NodeHealth.DOWN;
        timers.countFlaps(node, nowNanos);

        boolean isUnreachable = timers.unreachable.hasHeldFor(
                observed.isResponsive() && isSuspectedByMost,
                Math.max(downTimeoutNanos, MIN_UNREACHABLE_NANOS),
                nowNanos);
        boolean isStable = timers.healthy.hasHeldFor(
                observed.isResponsive() && !isSuspectedByMost && !isPortBlocked, timers.getHoldNanos(), nowNanos);
        // The delay starts again after a mass failure, whose nodes do not all return in the same second.
        boolean isOverdue = timers.down.hasHeldFor(
                isDown && (MassFailure.isInService(node) || ledger.getState().isLost(node)) && !isMassFailure,
                settings.getValue(Setting.REPAIR_DELAY),
                nowNanos);

        if (node.health() != NodeHealth.UP) {
            if (isStable) {
                return Verdict.RETURNED;
            }
            if (isDown && node.isRetiring()) {
                return Verdict.RETIRING;
            }
            return isOverdue ? Verdict.OVERDUE : null;
        }
        if (!observed.isSilent()) {
            if (isPortBlocked && observed.isResponsive()) {
                return Verdict.PORT_BLOCKED;
            }
            return isUnreachable ? Verdict.UNREACHABLE : null;
        }
        if (observed.hasDiskFault()) {
            return Verdict.BAD_DISK;
        }
        return observed.heartbeatAgeNanos() >= downTimeoutNanos && peers.isCorroborated(node.id())
                ? Verdict.SILENT
                : null;
    }

    private boolean hasMaintenanceExpired(NodeInfo node, NodeTimers timers) {
        boolean isSameRequest = timers.stopRequestEpoch == node.stopRequestEpoch();
        timers.stopRequestEpoch = node.stopRequestEpoch();
        NodeRecord record = ledger.getState().getNodeRecord(node.id());
        long timeoutNanos = record.maintenanceDurationNanos() != 0
                ? record.maintenanceDurationNanos()
                : ledger.getMap().settings().getValue(Setting.MAINTENANCE_TIMEOUT);
        return timers.maintenance.hasHeldFor(
                        node.state().isMaintenance() && isSameRequest, timeoutNanos, loop.readNanos())
                && !record.isMaintenanceExpired();
    }

    /** The present suspicions of the responsive nodes. */
    private static final class PeerEvidence {
        private final ClusterMap map;
        private final Map<Integer, List<Integer>> accusersByNodeId;
        private final Set<String> responsiveRacks = new HashSet<>();
        private int responsiveCount;

        PeerEvidence(ClusterMap map, NavigableMap<Integer, NodeObservation> observations) {
            this.map = map;
            accusersByNodeId = NodeObservation.collectAccusers(observations);
            observations.forEach((nodeId, observed) -> {
                if (observed.isResponsive()) {
                    responsiveCount++;
                    responsiveRacks.add(map.getNode(nodeId).profile().rack());
                }
            });
        }

        /** Whether peers in two racks suspect the node, or in one if only one rack responds. */
        boolean isCorroborated(int nodeId) {
            long rackCount = accusersByNodeId.getOrDefault(nodeId, List.of()).stream()
                    .map(id -> map.getNode(id).profile().rack())
                    .distinct()
                    .count();
            return rackCount >= Math.clamp(responsiveRacks.size(), 1, CORROBORATING_RACKS);
        }

        /** At most one side of a split between the storage nodes can meet this. */
        boolean isSuspectedByMost(int nodeId) {
            return 2 * accusersByNodeId.getOrDefault(nodeId, List.of()).size() > responsiveCount;
        }
    }

    /** The timers of one node. */
    private static final class NodeTimers {
        final ConditionTimer unreachable = new ConditionTimer();
        final ConditionTimer healthy = new ConditionTimer();
        final ConditionTimer down = new ConditionTimer();
        final ConditionTimer maintenance = new ConditionTimer();
        long stopRequestEpoch;

        private final ConditionTimer up = new ConditionTimer();
        private boolean wasUp = true;
        private int outageCount;

        /** A planned stop is not a flap. */
        void countFlaps(NodeInfo node, long nowNanos) {
            boolean isUp = node.health() == NodeHealth.UP;
            if (wasUp && !isUp && MassFailure.isInService(node)) {
                outageCount++;
            }
            wasUp = isUp;
            if (up.hasHeldFor(isUp, FLAP_MEMORY_NANOS, nowNanos)) {
                outageCount = 0;
            }
        }

        /** Returns how long the node must be healthy to be UP again: 0 after one outage, then 2 s, 4 s, up to 128 s. */
        long getHoldNanos() {
            return outageCount <= 1 ? 0 : FLAP_HOLD_NANOS << Math.min(outageCount - 2, MAX_FLAP_DOUBLINGS);
        }
    }
}
