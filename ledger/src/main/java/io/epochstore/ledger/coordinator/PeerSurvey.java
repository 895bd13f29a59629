package io.epochstore.ledger.coordinator;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import io.epochstore.core.settings.Setting;
import io.epochstore.ledger.planner.NodeObservation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Finds out whether most {@linkplain PeerEvidence observers} can use a node that is silent, is suspected by most, has
 * failed a ping or is to become {@code UP}. In each round, a sample of them pings the node's RPC port. All nodes get the same sample, so that the
 * results of a network partition agree on the side that remains. Where gossip gives no evidence, only a round with a
 * <em>wide</em> sample confirms an outage or decides a dispute, since the small one may be mostly on the smaller side.
 */
final class PeerSurvey {
    /** Two of three equal racks are a majority of this many observers and the node itself. */
    private static final int SAMPLE_SIZE = 9;

    private static final int WIDE_SAMPLE_SIZE = 63;

    private static final int MAX_ROUNDS_PER_TICK = 2;

    /** The mean limit, which only wide rounds reach. */
    private static final int MAX_PINGS_PER_TICK = 36;

    /** A single failure may be that of its sender. */
    private static final int MIN_DISPUTING_FAILURES = 2;

    /** How long all rounds are wide after one whose senders disagreed, which suggests a split. */
    private static final long DISPUTE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The result of a node's latest round. */
    private enum Result {
        UNTESTED,
        UNKNOWN,
        /** No other node was responsive, as during an outage of the ledger. */
        NO_OBSERVERS,
        REACHED,
        /** Too many pings failed, but the fault may be that of their senders. */
        FAILED,
        /** Too many pings failed, also from observers in two racks against which there is no evidence. */
        CORROBORATED
    }

    /** The state of one node's rounds. */
    private static final class Target {
        final int nodeId;

        /** Runs while pings fail although gossip does not accuse the node. */
        final ConditionTimer outage = new ConditionTimer();

        Result result = Result.UNTESTED;
        boolean isOutageConfirmed;
        long incarnation;
        long dueNanos;
        boolean isInFlight;
        boolean wasAccused;

        /** Rises when the evidence so far, and that of a round in flight, no longer applies. */
        long generation;

        Target(int nodeId, long dueNanos) {
            this.nodeId = nodeId;
            this.dueNanos = dueNanos;
        }

        void clearEvidence() {
            result = Result.UNTESTED;
            endOutage();
        }

        void restartRounds(long nowNanos) {
            clearEvidence();
            generation++;
            isInFlight = false;
            dueNanos = nowNanos;
        }

        void endOutage() {
            outage.resetTimer();
            isOutageConfirmed = false;
        }

        boolean isFailing() {
            return result == Result.FAILED || result == Result.CORROBORATED;
        }
    }

    private final EventLoop loop;
    private final Transport transport;
    private final LocalLedger ledger;
    private final HeartbeatTable heartbeats;
    private final Map<Integer, Target> targets = new TreeMap<>();
    private PeerEvidence peers;

    /** The pings that earlier ticks have sent beyond {@link #MAX_PINGS_PER_TICK}, plus those of this tick. */
    private int pingDebt;

    private long disputeEndNanos;

    PeerSurvey(EventLoop loop, Transport transport, LocalLedger ledger, HeartbeatTable heartbeats) {
        this.loop = loop;
        this.transport = transport;
        this.ledger = ledger;
        this.heartbeats = heartbeats;
        disputeEndNanos = loop.readNanos();
        peers = new PeerEvidence(ledger.getMap(), new TreeMap<>());
    }

    /** Records that a ping, which an observer was asked for at {@code startNanos}, has not reached the node. */
    void recordPingFailure(int nodeId, long startNanos) {
        Target target = targets.get(nodeId);
        if (target != null && !needsRounds(target)) {
            target.outage.startTimer(startNanos);
            target.dueNanos = loop.readNanos() + ReachabilityProbe.RETRY_NANOS;
        }
    }

    void startDueRounds(PeerEvidence newPeers) {
        long nowNanos = loop.readNanos();
        peers = newPeers;
        pingDebt = Math.max(0, pingDebt - MAX_PINGS_PER_TICK);
        targets.keySet().retainAll(peers.getObservations().keySet());
        List<Target> dueTargets = new ArrayList<>();
        for (int nodeId : peers.getObservations().keySet()) {
            Target target = targets.computeIfAbsent(nodeId, _ -> new Target(nodeId, nowNanos));
            NodeInfo node = ledger.getMap().getNode(nodeId);
            boolean isAccused = peers.isAccused(nodeId);
            boolean hasReturned = target.wasAccused && !isAccused && node.health() != NodeHealth.UP;
            if (node.incarnation() != target.incarnation || hasReturned) {
                target.restartRounds(nowNanos);
            }
            target.incarnation = node.incarnation();
            target.wasAccused = isAccused;
            if (isAccused) {
                target.endOutage();
            }
            if (!needsRounds(target)) {
                target.clearEvidence();
            } else if (!target.isInFlight && nowNanos - target.dueNanos >= 0) {
                dueTargets.add(target);
            }
        }

        if (!dueTargets.isEmpty()) {
            startRounds(dueTargets, nowNanos);
        }
    }

    /**
     * Without UDP all nodes need rounds, which must not delay those of a node that has failed. The sample comes next, since
     * its own results decide whether its reports count.
     */
    private void startRounds(List<Target> dueTargets, long nowNanos) {
        List<NodeInfo> sample = peers.sampleObservers(SAMPLE_SIZE);
        List<Integer> sampleIds = sample.stream().map(NodeInfo::id).toList();
        List<Target> selectedTargets = dueTargets.stream()
                .sorted(Comparator.<Target, Boolean>comparing(target -> target.result == Result.REACHED
                                && peers.getObservation(target.nodeId).isServing())
                        .thenComparing(target -> !sampleIds.contains(target.nodeId))
                        .thenComparingLong(target -> target.dueNanos - nowNanos))
                .limit(MAX_ROUNDS_PER_TICK)
                .toList();
        for (Target target : selectedTargets) {
            if (pingDebt < MAX_PINGS_PER_TICK) {
                boolean needsWideSample = !peers.isAccused(target.nodeId)
                        && (nowNanos - disputeEndNanos < 0 || (target.isFailing() && !target.isOutageConfirmed));
                new Round(target).sendPings(needsWideSample ? peers.sampleObservers(WIDE_SAMPLE_SIZE) : sample);
            }
        }
    }

    /** Whether most observers reached the node in its latest round. */
    boolean isReached(int nodeId) {
        return testTarget(nodeId, target -> target.result == Result.REACHED);
    }

    /** Whether a round has ended since the node last started or was silent, and the latest has found no fault. */
    boolean hasPassedRound(int nodeId) {
        return testTarget(nodeId, target -> target.result != Result.UNTESTED && !target.isFailing());
    }

    /** Whether the latest round had no observer to ask. */
    boolean lackedObservers(int nodeId) {
        return testTarget(nodeId, target -> target.result == Result.NO_OBSERVERS);
    }

    /** Whether the latest round has shown that the observers cannot reach the node. */
    boolean isUnreachable(int nodeId) {
        return testTarget(nodeId, target -> target.result == Result.CORROBORATED);
    }

    /** Whether the observers have failed to reach the node for {@code down_timeout}, while gossip did not accuse it. */
    boolean isOutageConfirmed(int nodeId) {
        return testTarget(nodeId, target -> target.isOutageConfirmed);
    }

    private boolean testTarget(int nodeId, Predicate<Target> condition) {
        Target target = targets.get(nodeId);
        return target != null && condition.test(target);
    }

    private boolean needsRounds(Target target) {
        NodeInfo node = ledger.getMap().findNode(target.nodeId);
        NodeObservation observed = peers.getObservation(target.nodeId);
        if (!observed.isResponsive()) {
            return node != null
                    && node.health() == NodeHealth.UP
                    && observed.heartbeatAgeNanos() >= NodeTracker.SILENCE_NANOS;
        }
        return (node != null && node.health() != NodeHealth.UP)
                || peers.isAccused(target.nodeId)
                || target.outage.isRunning()
                || heartbeats.getPingHistory(target.nodeId).isPortBlocked();
    }

    /** One ping of a node from each sampled observer. */
    private final class Round {
        private final Target target;
        private final long generation;
        private final boolean wasAccused;
        private final boolean wasUp;
        private final long startNanos = loop.readNanos();
        private final List<NodeInfo> reporters = new ArrayList<>();
        private final List<NodeInfo> failedReporters = new ArrayList<>();
        private long servingCount;
        private int senderCount;
        private int pendingCount;
        private boolean isComplete;
        private boolean isWide;

        /** 0 for an observer outside of the sample, in which its side already has its share. */
        private int ownVoteCount;

        Round(Target target) {
            this.target = target;
            generation = target.generation;
            wasAccused = peers.isAccused(target.nodeId);
            wasUp = ledger.getMap().getNode(target.nodeId).health() == NodeHealth.UP;
        }

        void sendPings(List<NodeInfo> sample) {
            // One failed ping says nothing about the time for which the first round was then queued.
            if (target.outage.isRunning()
                    && !target.isFailing()
                    && startNanos - target.dueNanos > ReachabilityProbe.INTERVAL_NANOS) {
                target.outage.resetTimer();
                target.outage.startTimer(startNanos);
            }
            List<NodeInfo> senders = sample.stream()
                    .filter(observer -> observer.id() != target.nodeId)
                    .toList();
            servingCount = senders.stream()
                    .filter(sender -> peers.getObservation(sender.id()).isServing())
                    .count();
            senderCount = senders.size();
            pingDebt += senderCount;
            isWide = sample.size()
                    >= Math.min(WIDE_SAMPLE_SIZE, peers.listObservers().size());
            boolean isObserver = peers.listObservers().stream().anyMatch(observer -> observer.id() == target.nodeId);
            ownVoteCount = isObserver && senderCount == sample.size() ? 0 : 1;
            pendingCount = senderCount;
            target.isInFlight = true;
            for (NodeInfo sender : senders) {
                transport.sendRequest(
                        sender.endpoint(),
                        Lane.INTERACTIVE,
                        new Request.PingPeer(target.nodeId),
                        ReachabilityProbe.TIMEOUT_NANOS,
                        response -> recordResponse(sender, response));
            }
            completeIfDecided();
        }

        private void recordResponse(NodeInfo sender, Response response) {
            pendingCount--;
            if (response instanceof Response.PeerPinged pinged) {
                Response.Failure failure = pinged.failure();
                if (failure == null) {
                    reporters.add(sender);
                    // A sender without a stable lease cannot blame the node, but a node needs its lease to become UP.
                    if (pinged.isLeaseLost() && !wasUp) {
                        failedReporters.add(sender);
                    }
                } else if (failure.code() != ErrorCode.OVERLOADED && failure.code() != ErrorCode.STARTING) {
                    // An OVERLOADED ping has not left the sender, and STARTING ends by itself.
                    reporters.add(sender);
                    failedReporters.add(sender);
                }
            }
            completeIfDecided();
            if (pendingCount == 0) {
                updateDispute();
            }
        }

        /** Failures are mostly timeouts, which arrive after the successes have decided the round. */
        private void updateDispute() {
            int failureCount = failedReporters.size();
            if (failureCount >= MIN_DISPUTING_FAILURES && failureCount < reporters.size()) {
                disputeEndNanos = loop.readNanos() + DISPUTE_NANOS;
                if (!isWide) {
                    recordPingFailure(target.nodeId, startNanos);
                }
            }
        }

        private void completeIfDecided() {
            boolean canFail = hasFailed(failedReporters.size() + pendingCount, reporters.size() + pendingCount);
            if (isComplete || generation != target.generation || (pendingCount > 0 && canFail)) {
                return;
            }
            isComplete = true;
            target.isInFlight = false;
            target.result = computeResult();
            updateOutage();
            boolean isRetry = target.isFailing() && !target.isOutageConfirmed && !wasAccused;
            target.dueNanos =
                    loop.readNanos() + (isRetry ? ReachabilityProbe.RETRY_NANOS : ReachabilityProbe.INTERVAL_NANOS);
        }

        /**
         * Whether all pings have failed, or most of them with the node counted on its own side. A third confirms gossip,
         * which has the reports of all observers and not those of a sample.
         */
        private boolean hasFailed(int failureCount, int reportCount) {
            return failureCount == reportCount || (wasAccused ? 3 : 2) * failureCount > reportCount + ownVoteCount;
        }

        private Result computeResult() {
            if (reporters.isEmpty()) {
                return senderCount == 0 ? Result.NO_OBSERVERS : Result.UNKNOWN;
            }
            if (!hasFailed(failedReporters.size(), reporters.size())) {
                return Result.REACHED;
            }
            // Under overload most requests time out, and the few reports that remain are no majority.
            if (2L * reporters.size() <= servingCount) {
                return Result.UNKNOWN;
            }
            return PeerEvidence.countCorroboratingRacks(filterHealthy(failedReporters))
                            >= PeerEvidence.countRequiredRacks(filterHealthy(reporters))
                    ? Result.CORROBORATED
                    : Result.FAILED;
        }

        /** Leaves no observer after a split without a majority, so that no node is {@code DOWN} then. */
        private List<NodeInfo> filterHealthy(List<NodeInfo> observers) {
            return observers.stream()
                    .filter(observer -> peers.isAccused(observer.id())
                            ? isReached(observer.id())
                            : !testTarget(observer.id(), Target::isFailing))
                    .toList();
        }

        private void updateOutage() {
            PingHistory history = heartbeats.getPingHistory(target.nodeId);
            if (target.result == Result.REACHED) {
                history.recordPortOpen();
            }
            if (!target.isFailing() || wasAccused || peers.isAccused(target.nodeId)) {
                target.endOutage();
                return;
            }

            long timeoutNanos =
                    Math.max(ledger.getMap().settings().getValue(Setting.DOWN_TIMEOUT), PingHistory.MIN_OUTAGE_NANOS);
            target.outage.startTimer(startNanos);
            target.isOutageConfirmed = target.outage.hasHeldFor(true, timeoutNanos, loop.readNanos())
                    && target.result == Result.CORROBORATED
                    && (isWide || target.isOutageConfirmed);
            if (target.isOutageConfirmed) {
                history.recordPortBlocked();
            }
        }
    }
}
