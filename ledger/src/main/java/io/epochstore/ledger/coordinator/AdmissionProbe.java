package io.epochstore.ledger.coordinator;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.state.AdmissionEvidence;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.OperationRequest;
import io.epochstore.ledger.state.Outcome;
import io.epochstore.ledger.state.SafetyCheck;
import io.epochstore.ledger.state.StateMachine;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gathers the evidence for one operator request (P8), by probing nodes after the request has arrived. */
final class AdmissionProbe {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** At this interval, a request that the responders so far would admit stops waiting for the others. */
    private static final long EARLY_DECISION_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private final EventLoop loop;
    private final LocalLedger ledger;
    private final HeartbeatTable heartbeats;
    private final OperationRequest request;
    private final Consumer<Command> callback;
    private final NavigableMap<Integer, Long> responders = new TreeMap<>();
    private int pendingCount;
    private boolean isFinished;

    /** {@code callback} gets the request's command, with the evidence in it. */
    AdmissionProbe(
            EventLoop loop,
            LocalLedger ledger,
            HeartbeatTable heartbeats,
            OperationRequest request,
            Consumer<Command> callback) {
        this.loop = loop;
        this.ledger = ledger;
        this.heartbeats = heartbeats;
        this.request = request;
        this.callback = callback;
    }

    void probeNodes(Transport transport) {
        List<NodeInfo> nodes = listProbedNodes();
        pendingCount = nodes.size();
        for (NodeInfo node : nodes) {
            transport.sendRequest(node.endpoint(), Lane.INTERACTIVE, new Request.Ping(), TIMEOUT_NANOS, response -> {
                if (response instanceof Response.Pong pong) {
                    responders.put(node.id(), pong.incarnation());
                } else if (request.type() == OperationType.DECLARE_LOSS && isRunning(node, response)) {
                    responders.put(node.id(), node.incarnation());
                }
                if (--pendingCount == 0) {
                    finishProbe(createCommand());
                }
            });
        }
        if (nodes.isEmpty()) {
            finishProbe(createCommand());
        } else if (request.type().isRemoval()) {
            loop.schedule(EARLY_DECISION_NANOS, this::finishIfAdmitted);
        }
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
            // A node in maintenance is no live copy, but it can be part of the cover that a retire needs.
            boolean isCandidate = node.isLive()
                    || (request.type() == OperationType.RETIRE && node.state().isMaintenance());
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
        Set<String> names = new HashSet<>(request.nodeNames());
        Set<Integer> nodeIds = map.nodes().stream()
                .filter(node -> names.contains(node.name()))
                .map(NodeInfo::id)
                .collect(Collectors.toSet());
        Set<Integer> peerIds = new HashSet<>();
        for (int partition : SafetyCheck.listAffectedPartitions(ledger.getState(), nodeIds)) {
            peerIds.addAll(map.getAssignment(partition).listAssignedNodeIds());
        }
        return nodes.filter(node -> peerIds.contains(node.id())).toList();
    }

    private void finishIfAdmitted() {
        if (isFinished) {
            return;
        }
        LedgerState state = ledger.getState();
        Command command = createCommand();
        loop.offload(() -> StateMachine.applyCommand(state, command).outcome(), outcome -> {
            if (outcome instanceof Outcome.Decided(Operation operation)
                    && operation.state() != OperationState.REFUSED) {
                finishProbe(createCommand());
            } else {
                loop.schedule(EARLY_DECISION_NANOS, this::finishIfAdmitted);
            }
        });
    }

    private void finishProbe(Command command) {
        if (!isFinished) {
            isFinished = true;
            callback.accept(command);
        }
    }

    private Command createCommand() {
        AdmissionEvidence evidence = heartbeats.observeCluster().createEvidence(request, responders);
        return new Command.SubmitOperation(loop.readWallClockMillis(), request, evidence);
    }
}
