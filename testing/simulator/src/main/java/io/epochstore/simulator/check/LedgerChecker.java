package io.epochstore.simulator.check;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.OperationRequest;
import io.epochstore.ledger.state.SafetyCheck;
import io.epochstore.ledger.state.Transition;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterListener;
import io.epochstore.simulator.cluster.Invariant;
import io.epochstore.simulator.cluster.StorageMachine;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks the ledger's decisions: one history, one replacement at a time, and the admission of removals. */
public final class LedgerChecker implements ClusterListener {
    private final Cluster cluster;
    private final Map<String, Long> adoptedEpochs = new HashMap<>();

    /** For each partition, the set that its last replacement superseded. */
    private final Map<Integer, ReplicaSet> replacedSets = new HashMap<>();

    /** The gates that a declaration has opened. They stay open if a member returns, since its lease has expired. */
    private final Set<ReplicaSet> declaredGates = new HashSet<>();

    private final Map<OperationRequest, Long> requestNanos = new HashMap<>();
    private final Set<OperationRequest> acceptedRequests = new HashSet<>();
    private final Set<OperationRequest> refusedRequests = new HashSet<>();

    LedgerChecker(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Records that an operator sends {@code request}, which differs from every earlier one. */
    public void recordRequest(OperationRequest request) {
        requestNanos.put(request, cluster.environment.readNanos());
    }

    /** Returns when an operator sent {@code request}, or null if a script has injected it into the log. */
    @Nullable
    Long findRequestNanos(OperationRequest request) {
        return requestNanos.get(request);
    }

    /** Records the answer that {@code request} has had no effect. */
    public void recordRefusal(OperationRequest request) {
        refusedRequests.add(request);
        checkRefusal(request);
    }

    @Override
    public void observeAdoption(StorageMachine machine, ClusterMap map) {
        Invariant.ORDERED_HISTORY.require(
                map.epoch() <= cluster.getMap().epoch() && map.equals(cluster.log.getMapAt(map.epoch())),
                () -> "%s adopted a map of epoch=%d that the ledger did not commit".formatted(machine, map.epoch()));
        adoptedEpochs.merge(machine.getName(), map.epoch(), Math::max);
    }

    @Override
    public void observeCommit(LedgerState oldState, Command command, Transition transition) {
        ClusterMap oldMap = oldState.map();
        ClusterMap map = transition.state().map();
        MapDelta delta = transition.delta();
        Invariant.ORDERED_HISTORY.require(
                delta == null ? map.equals(oldMap) : map.epoch() == oldMap.epoch() + 1,
                () -> "%s changed the map without the next epoch".formatted(command));

        if (command instanceof Command.OpenGates) {
            replacedSets.values().stream()
                    .filter(gate -> mayOpenByDeclaration(map, gate))
                    .forEach(declaredGates::add);
        }
        if (delta != null && oldMap.hasPlacement()) {
            delta.changes().forEach(change -> checkReplacement(oldMap, map, change.partition()));
            checkRemovedNodes(map);
            checkVersions(transition.state());
            if (command instanceof Command.RegisterNodes && oldMap.hasVersion4Rules()) {
                checkLabels(oldMap, map);
            }
        }
    }

    private static void checkLabels(ClusterMap oldMap, ClusterMap map) {
        for (NodeInfo node : oldMap.nodes()) {
            Invariant.APPROVED_LABELS.require(
                    node.state() == NodeState.PENDING
                            || map.getNode(node.id())
                                    .profile()
                                    .getLabels()
                                    .equals(node.profile().getLabels()),
                    () -> "a registration changed %s to %s"
                            .formatted(node.profile(), map.getNode(node.id()).profile()));
        }
    }

    @Override
    public void observeAcceptance(LedgerState oldState, Operation operation) {
        ClusterMap oldMap = oldState.map();
        OperationRequest request = operation.request();
        acceptedRequests.add(request);
        checkRefusal(request);
        Long startNanos = requestNanos.get(request);
        for (int partition = 0; partition < oldMap.assignments().size(); partition++) {
            boolean isAffected = operation.nodeIds().stream().anyMatch(oldMap.getAssignment(partition)::isAssignedTo);
            if (request.type().isRemoval() && startNanos != null && isAffected) {
                checkAdmission(oldMap, partition, operation, startNanos);
            }
        }
    }

    private void checkAdmission(ClusterMap map, int partition, Operation operation, long startNanos) {
        boolean isMaintenance = operation.getType() == OperationType.MAINTENANCE;
        long copyCount = map.getAssignment(partition).syncedEpochs().stream()
                .map(entry -> map.getNode(entry.nodeId()))
                .filter(node ->
                        node.isLive() && !(isMaintenance && operation.nodeIds().contains(node.id())))
                .filter(node -> cluster.getRegisteredMachine(node).hasRunSince(startNanos))
                .count();
        Invariant.SAFE_REMOVAL.require(
                copyCount >= SafetyCheck.MIN_LIVE_COPIES,
                () -> "%s was accepted with copyCount=%d in %s"
                        .formatted(operation.request(), copyCount, Traces.formatAssignment(map, partition)));
    }

    private void checkRefusal(OperationRequest request) {
        Invariant.SAFE_REMOVAL.require(
                !(refusedRequests.contains(request) && acceptedRequests.contains(request)),
                () -> request + " was refused, and took effect");
    }

    private void checkReplacement(ClusterMap oldMap, ClusterMap map, int partition) {
        ReplicaSet oldSet = oldMap.getAssignment(partition).current();
        long replacedCount = map.getAssignment(partition).current().listNodeIds().stream()
                .filter(id -> !oldSet.contains(id))
                .count();
        if (replacedCount == 0) {
            return;
        }
        ReplicaSet gate = replacedSets.put(
                partition, new ReplicaSet(oldSet.nodeId0(), oldSet.nodeId1(), oldSet.nodeId2(), 0, map.epoch(), 0));
        Invariant.REPLACEMENT_GATE.require(
                replacedCount == 1 && (gate == null || passGate(map, gate)),
                () -> "replacedCount=%d after gate=%s in %s"
                        .formatted(replacedCount, gate, Traces.formatAssignment(map, partition)));
    }

    /** All members must be gone, one of them declared lost, and every lease on an epoch of the set expired. */
    private boolean mayOpenByDeclaration(ClusterMap map, ReplicaSet gate) {
        List<NodeInfo> members = gate.listNodeIds().stream().map(map::getNode).toList();
        return members.stream()
                        .allMatch(node -> node.health() == NodeHealth.FAILED || node.state() == NodeState.RETIRED)
                && members.stream().anyMatch(NodeInfo::isLossDeclared)
                && cluster.environment.readNanos() - cluster.log.getCommitNanos(gate.endEpoch())
                        > MessageChecker.MAX_LEASE_NANOS;
    }

    private boolean passGate(ClusterMap map, ReplicaSet gate) {
        List<NodeInfo> members = gate.listNodeIds().stream().map(map::getNode).toList();
        if (members.stream().anyMatch(node -> adoptedEpochs.getOrDefault(node.name(), 0L) >= gate.endEpoch())) {
            return true;
        }
        cluster.environment.countPath("ledger.gate_bypassed");
        return declaredGates.contains(gate);
    }

    private void checkVersions(LedgerState state) {
        cluster.streamNodes().forEach(node -> {
            ProcessVersion version =
                    Objects.requireNonNull(state.getNodeRecord(node.id()).version());
            Invariant.COMPATIBLE_VERSION.require(
                    version.supportsVersion(state.map().clusterVersion()),
                    () -> version.describeMismatch(node.name(), state.map().clusterVersion()));
        });
    }

    private static void checkRemovedNodes(ClusterMap map) {
        for (NodeInfo node : map.nodes()) {
            if (node.state() == NodeState.DRAINED || node.state() == NodeState.RETIRED) {
                Invariant.SAFE_REMOVAL.require(
                        map.assignments().stream().noneMatch(assignment -> assignment.isAssignedTo(node.id())),
                        () -> "a set of epoch=%d names %s in state=%s"
                                .formatted(map.epoch(), node.name(), node.state()));
            }
        }
    }
}
