package io.epochstore.simulator.driver;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.simulator.check.Checkers;
import io.epochstore.simulator.check.SavedBlob;
import io.epochstore.simulator.check.SavedBlobs;
import io.epochstore.simulator.check.Traces;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.Invariant;
import io.epochstore.simulator.cluster.LedgerMember;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.store.CopyState;
import io.epochstore.testkit.NetworkObserver;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * I5: once the faults have stopped, does what the runbooks ask of an operator and nothing else, and waits until the
 * cluster has converged.
 */
public final class Recovery implements NetworkObserver {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final int QUIET_POLL_COUNT = 3;

    private final Cluster cluster;
    private final SavedBlobs savedBlobs;
    private final Operator operator;
    private final Set<Digest> unavailableDigests = new TreeSet<>();

    public Recovery(Cluster cluster, Checkers checkers, Operator operator) {
        this.cluster = cluster;
        this.savedBlobs = checkers.savedBlobs();
        this.operator = operator;
        cluster.environment.network.addObserver(this);
    }

    @Override
    public void observeRequest(Endpoint client, Endpoint server, Request request) {
        if (request instanceof LedgerRequest.Heartbeat heartbeat) {
            unavailableDigests.addAll(heartbeat.unavailableDigests());
        }
    }

    /** Runs until the cluster has converged, {@code isIdle} holds, and no epoch has been made for a while. */
    public void awaitConvergence(BooleanSupplier isIdle) {
        Environment environment = cluster.environment;
        environment.trace(() -> "recovery");
        long deadlineNanos = environment.readNanos() + TIMEOUT.toNanos();
        for (int quietCount = 0; quietCount < QUIET_POLL_COUNT; ) {
            long oldEpoch = cluster.getMap().epoch();
            startMachines();
            submitRequests();
            environment.scheduler.runFor(POLL_INTERVAL);
            Optional<String> obstacle = findObstacle()
                    .or(() ->
                            isIdle.getAsBoolean() ? Optional.empty() : Optional.of("a client operation has not ended"));
            quietCount = obstacle.isEmpty() && cluster.getMap().epoch() == oldEpoch ? quietCount + 1 : 0;
            Invariant.LIVENESS.require(
                    environment.readNanos() < deadlineNanos,
                    () -> obstacle.orElse("the ledger keeps making epochs") + "; nodes=" + describeNodes());
        }
    }

    private void startMachines() {
        cluster.log.listMembers().forEach(LedgerMember::start);
        int usableCount = 0;
        for (StorageMachine machine : cluster.listMachines()) {
            NodeInfo node = cluster.getMap().findNode(machine.getName());
            if (!machine.isDestroyed() && (node == null || node.state() != NodeState.RETIRED)) {
                machine.start();
                usableCount += node == null || !isLeaving(node) ? 1 : 0;
            }
        }
        for (; usableCount < ReplicaSet.SIZE; usableCount++) {
            cluster.addMachine();
        }
    }

    private void submitRequests() {
        submitIfAny(OperationType.ADD, node -> !isDestroyed(node) && node.state() == NodeState.PENDING);
        submitIfAny(
                OperationType.RESUME, node -> !isDestroyed(node) && node.state().isMaintenance());
        submitIfAny(
                OperationType.RETIRE,
                node -> isDestroyed(node) && node.health() != NodeHealth.UP && !isBeingRetired(node));
        Set<Integer> lostIds = findUncoveredLosses();
        submitIfAny(OperationType.DECLARE_LOSS, node -> lostIds.contains(node.id()));
        // Sync also waits for the damaged only copy of a write that was never saved.
        unavailableDigests.removeIf(digest -> !mayDeclareLost(digest));
        if (!unavailableDigests.isEmpty()) {
            cluster.environment.countPath("blob.declared_lost");
            operator.declareLostDigests(List.copyOf(unavailableDigests));
            unavailableDigests.clear();
        }
    }

    private boolean mayDeclareLost(Digest digest) {
        SavedBlob saved = savedBlobs.findSaved(digest);
        return (saved == null || saved.isLost())
                && cluster.listMachines().stream()
                        .anyMatch(machine -> machine.hasFlippedBits() && machine.holdsCopy(digest));
    }

    private void submitIfAny(OperationType type, Predicate<NodeInfo> filter) {
        List<String> names = streamNodes().filter(filter).map(NodeInfo::name).toList();
        if (!names.isEmpty()) {
            operator.submitOperation(type, names);
        }
    }

    /**
     * Returns the members of the sets that have lost more than one member for good. A destroyed machine that has left a
     * partition with one copy is declared lost too, since its retirement is refused.
     */
    private Set<Integer> findUncoveredLosses() {
        ClusterMap map = cluster.getMap();
        Set<Integer> lostIds = new TreeSet<>();
        for (Assignment assignment : map.assignments()) {
            Stream.concat(assignment.previous().stream(), Stream.of(assignment.current()))
                    .forEach(set -> {
                        List<Integer> goneIds = set.listNodeIds().stream()
                                .filter(id -> isDestroyed(map.getNode(id))
                                        || map.getNode(id).storeIncarnation() > set.startEpoch())
                                .toList();
                        if (goneIds.size() > 1
                                && !goneIds.stream()
                                        .allMatch(id -> map.getNode(id).isDeclaredLostTo(set))) {
                            lostIds.addAll(goneIds);
                        }
                    });
        }
        streamNodes()
                .filter(node ->
                        isDestroyed(node) && node.health() == NodeHealth.DOWN && node.state() != NodeState.PENDING)
                .forEach(node -> lostIds.add(node.id()));
        return lostIds;
    }

    private Optional<String> findObstacle() {
        ClusterMap map = cluster.getMap();
        return streamNodes()
                .filter(node -> !isServing(node))
                .map(node -> node.name() + " has not reached a final state")
                .findFirst()
                .or(() -> IntStream.range(0, map.getPartitionCount())
                        .filter(partition -> !isComplete(map.getAssignment(partition)))
                        .mapToObj(partition -> "not settled: " + Traces.formatAssignment(map, partition))
                        .findFirst())
                .or(() -> cluster.log.getState().listActiveOperations().stream()
                        .map(operation -> operation + " has not finished")
                        .findFirst())
                .or(this::findMissingCopy)
                .or(this::findUnreleasedCopy);
    }

    private boolean isServing(NodeInfo node) {
        StorageMachine machine = cluster.getMachine(node.name());
        return node.isLive()
                && (node.state() == NodeState.ACTIVE || node.state() == NodeState.DRAINED)
                && machine.isRunning()
                && machine.getNode().getReportedEpoch() == cluster.getMap().epoch()
                && machine.getStore().getStatus().stallNanos() < POLL_INTERVAL.toNanos();
    }

    private static boolean isComplete(Assignment assignment) {
        return assignment.isSettled() && assignment.deferredNodeIds().isEmpty();
    }

    private Optional<String> findMissingCopy() {
        ClusterMap map = cluster.getMap();
        for (SavedBlob blob : savedBlobs.listGuaranteed()) {
            for (int nodeId : map.getAssignment(map.getPartition(blob.getDigest()))
                    .current()
                    .listNodeIds()) {
                StorageMachine machine = cluster.getMachine(nodeId);
                if (!machine.isRunning() || machine.getStore().getCopyState(blob.getDigest()) != CopyState.DURABLE) {
                    return Optional.of("%s lacks an intact copy of %s".formatted(machine, blob));
                }
            }
        }
        return Optional.empty();
    }

    private Optional<String> findUnreleasedCopy() {
        return streamNodes()
                .filter(node -> node.state() == NodeState.ACTIVE
                        && cluster.getMachine(node.name()).isRunning())
                .flatMap(node -> cluster.getMachine(node.name()).getStore().listPartitionUsage().stream()
                        .filter(usage -> !cluster.getMap()
                                .getAssignment(usage.partition())
                                .namesNode(node.id()))
                        .map(usage -> "%s has not released %s".formatted(node.name(), usage)))
                .findFirst();
    }

    private Stream<NodeInfo> streamNodes() {
        return cluster.getMap().nodes().stream().filter(node -> node.state() != NodeState.RETIRED);
    }

    private boolean isDestroyed(NodeInfo node) {
        return cluster.getMachine(node.name()).isDestroyed();
    }

    private static boolean isLeaving(NodeInfo node) {
        return node.state() == NodeState.DRAINING || node.state() == NodeState.DRAINED;
    }

    private boolean isBeingRetired(NodeInfo node) {
        return cluster.log.getState().listActiveOperations().stream()
                .anyMatch(operation -> operation.getType() == OperationType.RETIRE
                        && operation.nodeIds().contains(node.id()));
    }

    private List<String> describeNodes() {
        return streamNodes()
                .map(node -> "%s:%s/%s%s"
                        .formatted(node.name(), node.state(), node.health(), isDestroyed(node) ? "/destroyed" : ""))
                .toList();
    }
}
