package io.epochstore.ledger.coordinator;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.state.AdmissionEvidence;
import io.epochstore.ledger.state.AdmissionEvidence.SyncResult;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.OperationRequest;
import io.epochstore.ledger.state.Outcome;
import io.epochstore.ledger.state.RemovalAdmission;
import io.epochstore.ledger.state.StateMachine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the evidence for one operator request (P8), by probing nodes after the request has arrived. Each node has to answer once, and not all
 * at one time, which a large cluster under load rarely does. See {@code journal/operations-under-load.md}.
 */
final class AdmissionProbe {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** At this interval, a request that the responders so far would admit stops waiting for the others. */
    private static final long EARLY_DECISION_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** Replaces that interval after the first timeout. */
    private static final long LATE_DECISION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** After this time no further node is asked to sync, although the map may keep changing. */
    private static final long SYNC_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** No probe outlasts this, so that the answer arrives within the timeouts of the admin API's clients. */
    private static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(9);

    /** A node whose ping has timed out gets another while its last heartbeat is younger than this. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private enum Outlook {
        ADMITTED,
        /** The pending pings, and syncs, could get the request admitted, or leave a missing cover as its only blocker. */
        AWAITS_PROBES,
        /** It also needs the report of a member that is catching up, as a home does for a moment after its return. */
        AWAITS_CATCH_UP,
        UNSAFE
    }

    /** The command for the evidence so far, and the partitions for which that shows too few copies. */
    private record Evaluation(Command command, Outlook outlook, List<Integer> shortPartitions) {}

    /** What an evaluation depends on. The free space changes with every heartbeat, and no probe waits for it. */
    private record EvaluationInput(long appliedIndex, AdmissionEvidence evidence, AdmissionEvidence bestEvidence) {}

    private final EventLoop loop;
    private final Transport transport;
    private final LocalLedger ledger;
    private final HeartbeatTable heartbeats;
    private final OperationRequest request;
    private final Consumer<Command> callback;
    private final long startNanos;
    private final NavigableMap<Integer, Long> responders = new TreeMap<>();
    private final Map<Integer, Set<Integer>> requestedPartitionsByNodeId = new TreeMap<>();
    private final Map<Integer, Set<Integer>> syncedPartitionsByNodeId = new TreeMap<>();

    /** By node and partition, the epoch in which a full node outside the current set has confirmed for its substitute. */
    private final Map<Integer, Map<Integer, Long>> forwardingEpochsByNodeId = new TreeMap<>();

    /** The incarnation of each node whose ping is pending. */
    private final Map<Integer, Long> pendingPings = new TreeMap<>();

    private final Set<Integer> pingedNodeIds = new HashSet<>();
    private long pingedEpoch;
    private int pendingCount;

    private boolean isFinished;
    private @Nullable EvaluationInput lastInput;
    private @Nullable Evaluation lastEvaluation;

    /** Null while an evaluation runs, and once the probe has finished. */
    private EventLoop.@Nullable Timer evaluationTimer;

    /** {@code callback} gets the request's command, with the evidence in it. */
    AdmissionProbe(
            EventLoop loop,
            Transport transport,
            LocalLedger ledger,
            HeartbeatTable heartbeats,
            OperationRequest request,
            Consumer<Command> callback) {
        this.loop = loop;
        this.transport = transport;
        this.ledger = ledger;
        this.heartbeats = heartbeats;
        this.request = request;
        this.callback = callback;
        this.startNanos = loop.readNanos();
    }

    void probeNodes() {
        pingNewNodes();
        scheduleEvaluation();
    }

    /** A later map may add nodes to the request's partitions. */
    private void pingNewNodes() {
        pingedEpoch = ledger.getMap().epoch();
        for (NodeInfo node : listProbedNodes()) {
            if (pingedNodeIds.add(node.id())) {
                sendPing(node, TIMEOUT_NANOS);
            }
        }
    }

    private void sendPing(NodeInfo node, long timeoutNanos) {
        pendingPings.put(node.id(), node.incarnation());
        sendProbe(node, new Request.Ping(), timeoutNanos, response -> {
            pendingPings.remove(node.id());
            if (response instanceof Response.Pong pong) {
                responders.put(node.id(), pong.incarnation());
            } else if (request.type() == OperationType.DECLARE_LOSS && isRunning(node, response)) {
                responders.put(node.id(), node.incarnation());
            } else if (request.type().isRemoval() && !isFinished && mayBeSlow(node, response)) {
                sendPing(node, 2 * TIMEOUT_NANOS);
            }
        });
    }

    private boolean mayBeSlow(NodeInfo node, Response response) {
        return response instanceof Response.Failure failure
                && failure.code() == ErrorCode.TIMEOUT
                && getElapsedNanos() < SYNC_WINDOW_NANOS
                && heartbeats.observeNode(node.id()).heartbeatAgeNanos() < MAX_PAUSE_NANOS;
    }

    private long getElapsedNanos() {
        return loop.readNanos() - startNanos;
    }

    private void sendProbe(NodeInfo node, Request probe, long timeoutNanos, Consumer<Response> handler) {
        pendingCount++;
        long remainingNanos = Math.max(TIMEOUT_NANOS, MAX_DURATION_NANOS - getElapsedNanos());
        transport.sendRequest(
                node.endpoint(), Lane.INTERACTIVE, probe, Math.min(timeoutNanos, remainingNanos), response -> {
                    handler.accept(response);
                    if (--pendingCount == 0 && evaluationTimer != null) {
                        evaluationTimer.cancel();
                        evaluateEvidence();
                    }
                });
    }

    /** Whether a node that did not answer the probe with a pong runs all the same, and so may still have its data. */
    private boolean isRunning(NodeInfo node, Response response) {
        NodeObservation observed = heartbeats.observeNode(node.id());
        boolean hasRefused = response instanceof Response.Failure failure && PingHistory.isRefusal(failure);
        return (hasRefused || observed.isResponsive()) && !observed.hasDiskFault();
    }

    /** A removal needs holders and targets anywhere in the cluster. A declared loss needs the named nodes to be silent. */
    private boolean needsProbe(NodeInfo node) {
        if (request.type().isRemoval()) {
            // A node in maintenance is no live copy, but it can be part of the cover that a drain or retire needs.
            boolean isCandidate = node.isLive()
                    || (request.type() != OperationType.MAINTENANCE
                            && node.state().isMaintenance());
            return isCandidate && node.state() != NodeState.PENDING;
        }
        return request.type() == OperationType.DECLARE_LOSS
                && request.nodeNames().contains(node.name());
    }

    /** Returns the nodes that need a probe. Maintenance needs no targets, and so only the peers of its nodes. */
    private List<NodeInfo> listProbedNodes() {
        ClusterMap map = ledger.getMap();
        Stream<NodeInfo> nodes = map.nodes().stream().filter(this::needsProbe);
        if (request.type() != OperationType.MAINTENANCE) {
            return nodes.toList();
        }
        Set<Integer> peerIds = new HashSet<>();
        for (int partition : RemovalAdmission.forRequest(ledger.getState(), request, createEvidence())
                .listPartitions()) {
            peerIds.addAll(map.getAssignment(partition).listAssignedNodeIds());
        }
        return nodes.filter(node -> peerIds.contains(node.id())).toList();
    }

    private void scheduleEvaluation() {
        if (pendingCount == 0) {
            evaluateEvidence();
        } else {
            evaluationTimer = loop.schedule(
                    getElapsedNanos() < TIMEOUT_NANOS ? EARLY_DECISION_NANOS : LATE_DECISION_NANOS,
                    this::evaluateEvidence);
        }
    }

    private void evaluateEvidence() {
        evaluationTimer = null;
        if (request.type().isRemoval()
                && pingedEpoch != ledger.getMap().epoch()
                && getElapsedNanos() < SYNC_WINDOW_NANOS) {
            pingNewNodes();
        }
        boolean hasAllResponses = pendingCount == 0;
        if (!request.type().isRemoval() && !hasAllResponses) {
            scheduleEvaluation();
            return;
        }
        discardOutdatedForwardings();
        LedgerState state = ledger.getState();
        AdmissionEvidence evidence = createEvidence();
        long timeMillis = loop.readWallClockMillis();
        if (!request.type().isRemoval()) {
            callback.accept(new Command.SubmitOperation(timeMillis, request, evidence));
            return;
        }
        // Until the first timeout, a refusal waits for the pings, so that it names only the nodes that cause it.
        boolean isLate = hasAllResponses || getElapsedNanos() > TIMEOUT_NANOS;
        AdmissionEvidence bestEvidence = isLate ? predictBestEvidence() : evidence;
        var input = new EvaluationInput(ledger.getAppliedIndex(), evidence.withoutSpace(), bestEvidence.withoutSpace());
        // An evaluation visits all of the request's partitions, so a wait for one slow node must not repeat it.
        Evaluation unchanged = input.equals(lastInput) ? lastEvaluation : null;
        Supplier<Evaluation> task =
                () -> unchanged != null ? unchanged : evaluateRemoval(state, evidence, bestEvidence, timeMillis);
        loop.offload(task, evaluation -> {
            lastInput = input;
            lastEvaluation = evaluation;
            boolean isAwaitingProbes =
                    (unchanged == null && requestSyncs(evaluation.shortPartitions())) || !hasAllResponses;
            isFinished = switch (evaluation.outlook()) {
                case ADMITTED -> true;
                case AWAITS_PROBES -> !isAwaitingProbes;
                case AWAITS_CATCH_UP -> getElapsedNanos() > MAX_DURATION_NANOS - TIMEOUT_NANOS;
                case UNSAFE -> isLate;
            };
            if (isFinished) {
                callback.accept(evaluation.command());
            } else if (isAwaitingProbes) {
                scheduleEvaluation();
            } else {
                evaluationTimer = loop.schedule(LATE_DECISION_NANOS, this::evaluateEvidence);
            }
        });
    }

    private Evaluation evaluateRemoval(
            LedgerState state, AdmissionEvidence evidence, AdmissionEvidence bestEvidence, long timeMillis) {
        Command command = new Command.SubmitOperation(timeMillis, request, evidence);
        boolean isAdmitted =
                StateMachine.applyCommand(state, command).outcome() instanceof Outcome.Decided(Operation operation)
                        && operation.state() != OperationState.REFUSED;
        if (isAdmitted) {
            return new Evaluation(command, Outlook.ADMITTED, List.of());
        }
        RemovalAdmission bestCase = RemovalAdmission.forRequest(state, request, bestEvidence);
        boolean isSafeIfUpToDate = bestCase.isSafeIfUpToDate();
        RemovalAdmission admission = RemovalAdmission.forRequest(state, request, evidence);
        // Nodes that are only slow or lagging must not hide that the remedy is a declared loss.
        if (!isSafeIfUpToDate && bestCase.lacksOnlyCover() && !admission.lacksOnlyCover()) {
            return new Evaluation(command, Outlook.AWAITS_PROBES, admission.listPartitionsWithoutEnoughHolders());
        }
        if (!isSafeIfUpToDate && !bestCase.awaitsCatchUp()) {
            return new Evaluation(command, Outlook.UNSAFE, List.of());
        }
        return new Evaluation(
                command,
                isSafeIfUpToDate ? Outlook.AWAITS_PROBES : Outlook.AWAITS_CATCH_UP,
                admission.listShortPartitions());
    }

    /** Asks the responders of {@code partitions} that were not asked yet to sync them, and returns whether there are any. */
    private boolean requestSyncs(List<Integer> partitions) {
        if (getElapsedNanos() > SYNC_WINDOW_NANOS && !requestedPartitionsByNodeId.isEmpty()) {
            return false;
        }
        ClusterMap map = ledger.getMap();
        Map<Integer, List<Integer>> partitionsByNodeId = new TreeMap<>();
        for (int partition : partitions) {
            for (int nodeId : map.getAssignment(partition).listAssignedNodeIds()) {
                if (responders.containsKey(nodeId)
                        && requestedPartitionsByNodeId
                                .computeIfAbsent(nodeId, _ -> new HashSet<>())
                                .add(partition)) {
                    partitionsByNodeId
                            .computeIfAbsent(nodeId, _ -> new ArrayList<>())
                            .add(partition);
                }
            }
        }
        partitionsByNodeId.forEach((nodeId, nodePartitions) -> sendProbe(
                map.getNode(nodeId),
                new SyncRequest.SyncPartitions(map.epoch(), nodePartitions),
                SyncRequest.SyncPartitions.SYNC_TIMEOUT_NANOS + TIMEOUT_NANOS,
                response -> recordSync(map, nodeId, response)));
        return !partitionsByNodeId.isEmpty();
    }

    /** If a later incarnation than the pong's has answered, the state machine does not count the node at all. */
    private void recordSync(ClusterMap requestMap, int nodeId, Response response) {
        if (!(response instanceof Response.Inventory inventory)) {
            return;
        }
        Set<Integer> syncedPartitions = syncedPartitionsByNodeId.computeIfAbsent(nodeId, _ -> new TreeSet<>());
        for (int partition : inventory.partitions()) {
            if (requestedPartitionsByNodeId.getOrDefault(nodeId, Set.of()).contains(partition)
                    && syncedPartitions.add(partition)
                    && requestMap.getNode(nodeId).isFull()
                    && !requestMap.getAssignment(partition).current().contains(nodeId)) {
                forwardingEpochsByNodeId
                        .computeIfAbsent(nodeId, _ -> new TreeMap<>())
                        .put(partition, requestMap.epoch());
            }
        }
    }

    /** Discards the confirmations of nodes that are no longer full or may have another substitute, so that those are asked again. */
    private void discardOutdatedForwardings() {
        ClusterMap map = ledger.getMap();
        forwardingEpochsByNodeId.forEach((nodeId, epochsByPartition) -> {
            List<Integer> outdatedPartitions = epochsByPartition.entrySet().stream()
                    .filter(entry -> !SyncResult.isForwardingCurrent(map, nodeId, entry.getKey(), entry.getValue()))
                    .map(Map.Entry::getKey)
                    .toList();
            for (Integer partition : outdatedPartitions) {
                epochsByPartition.remove(partition);
                Objects.requireNonNull(syncedPartitionsByNodeId.get(nodeId)).remove(partition);
                Objects.requireNonNull(requestedPartitionsByNodeId.get(nodeId)).remove(partition);
            }
        });
    }

    private AdmissionEvidence createEvidence() {
        AdmissionEvidence evidence = createEvidence(
                responders,
                (nodeId, partition) ->
                        syncedPartitionsByNodeId.getOrDefault(nodeId, Set.of()).contains(partition));
        NavigableMap<Integer, List<Integer>> syncedPartitions = new TreeMap<>();
        syncedPartitionsByNodeId.forEach((nodeId, partitions) -> syncedPartitions.put(nodeId, List.copyOf(partitions)));
        NavigableMap<Integer, List<Integer>> forwardedPartitions = new TreeMap<>();
        forwardingEpochsByNodeId.forEach((nodeId, epochsByPartition) ->
                forwardedPartitions.put(nodeId, List.copyOf(epochsByPartition.keySet())));
        // The epoch of the request would not do: a later set can absorb an earlier one with the same members, and its
        // writes.
        return evidence.withSync(new SyncResult(ledger.getMap().epoch(), syncedPartitions, forwardedPartitions));
    }

    /** Returns the evidence if every pending ping were answered, and every lagging node synced. */
    private AdmissionEvidence predictBestEvidence() {
        Map<Integer, Long> expectedResponders = new TreeMap<>(pendingPings);
        expectedResponders.putAll(responders);
        return createEvidence(expectedResponders, (_, _) -> true);
    }

    /** A node's lag does not count where it has synced since the request, since it then holds every saved blob. Its damage does. */
    private AdmissionEvidence createEvidence(Map<Integer, Long> incarnations, BiPredicate<Integer, Integer> hasSynced) {
        ClusterObservation observation = heartbeats.observeCluster();
        AdmissionEvidence evidence = observation.createEvidence(ledger.getState(), request, incarnations);
        NavigableMap<Integer, List<Integer>> deficientPartitions = new TreeMap<>(evidence.deficientPartitions());
        deficientPartitions.replaceAll((nodeId, partitions) -> partitions.stream()
                .filter(partition -> !hasSynced.test(nodeId, partition)
                        || observation
                                .getNode(nodeId)
                                .contents()
                                .damagedPartitions()
                                .contains(partition))
                .toList());
        return new AdmissionEvidence(
                evidence.responders(),
                evidence.spaceByNodeId(),
                evidence.unavailableDigests(),
                deficientPartitions,
                null);
    }
}
