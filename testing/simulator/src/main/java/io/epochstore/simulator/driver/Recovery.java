package io.epochstore.simulator.driver;

import io.epochstore.admin.api.AdvisedRequest;
import io.epochstore.admin.api.ClusterStatus;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.settings.Setting;
import io.epochstore.ledger.state.NamespaceArguments;
import io.epochstore.simulator.check.Checkers;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.Invariant;
import io.epochstore.simulator.cluster.LedgerMember;
import io.epochstore.simulator.cluster.StorageMachine;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Once the faults have stopped, starts and resumes the nodes, retires the destroyed ones, follows the ledger's advice,
 * and waits until the cluster has converged. It declares a loss only where that is advised.
 */
public final class Recovery {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final int QUIET_POLL_COUNT = 3;

    /** Advice may be outdated for as long as nodes take to register and report. */
    private static final int MAX_ADVICE_POLL_COUNT = 60;

    private final Cluster cluster;
    private final Checkers checkers;
    private final Operator operator;
    private final boolean mayDeclareLoss;

    /** In how many consecutive polls each command has been advised. */
    private final Map<AdvisedRequest, Integer> advicePollCounts = new HashMap<>();

    /** The retired directories that were started to hand their blobs over. */
    private final Set<StorageMachine> startedRetired = new HashSet<>();

    /** Even with {@code mayDeclareLoss}, a cluster in which no copy was destroyed must converge without a declaration. */
    public Recovery(Cluster cluster, Checkers checkers, Operator operator, boolean mayDeclareLoss) {
        this.cluster = cluster;
        this.checkers = checkers;
        this.operator = operator;
        this.mayDeclareLoss = mayDeclareLoss;
    }

    /** Runs until the cluster has converged, {@code isIdle} holds, and no epoch has been made for a while. */
    public void awaitConvergence(BooleanSupplier isIdle) {
        Environment environment = cluster.environment;
        environment.trace(() -> "recovery");
        Convergence convergence = new Convergence(cluster, checkers.savedBlobs());
        long deadlineNanos = environment.readNanos() + TIMEOUT.toNanos();
        for (int quietCount = 0; quietCount < QUIET_POLL_COUNT; ) {
            long oldEpoch = cluster.getMap().epoch();
            startMachines();
            submitRequests();
            operator.fetchClusterStatus().ifPresent(this::followAdvice);
            environment.scheduler.runFor(POLL_INTERVAL);
            Optional<String> obstacle = convergence
                    .findObstacle()
                    .or(() ->
                            isIdle.getAsBoolean() ? Optional.empty() : Optional.of("a client operation has not ended"));
            quietCount = obstacle.isEmpty() && cluster.getMap().epoch() == oldEpoch ? quietCount + 1 : 0;
            Invariant.LIVENESS.require(
                    environment.readNanos() < deadlineNanos,
                    () -> obstacle.orElse("the ledger keeps making epochs") + "; " + describeCluster());
        }
    }

    private void startMachines() {
        cluster.log.listMembers().forEach(LedgerMember::start);
        int usableCount = 0;
        for (StorageMachine machine : cluster.listMachines()) {
            NodeInfo node = cluster.getMap().findNode(machine.getName());
            if (!cluster.isRetired(machine)) {
                machine.start();
                usableCount += !machine.isDestroyed() && (node == null || !isLeaving(node)) ? 1 : 0;
            } else if (node != null && node.state() != NodeState.RETIRED) {
                // The name has joined again and got its retired directory back.
                machine.wipeDisk();
            } else if (startedRetired.add(machine)) {
                machine.restart();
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
        for (Namespace namespace : cluster.getMap().namespaces().listNamespaces()) {
            // A retention would make epochs for ever.
            if (!namespace.isClosed() && (namespace.hasRetention() || namespace.quotaBytes() != 0)) {
                operator.submitNamespaceOperation(
                        OperationType.UPDATE_NAMESPACE,
                        NamespaceArguments.of(namespace.name()).withRetention(0).withQuota(0));
            }
        }
        if (cluster.getMap().settings().getValue(Setting.DELETION_PAUSED) != 0) {
            operator.changeSetting(Setting.DELETION_PAUSED, "0");
        }
        if (cluster.getMap().settings().getValue(Setting.SCRUB_RATE) == 0) {
            operator.changeSetting(Setting.SCRUB_RATE, "8MiB");
        }
    }

    private void followAdvice(ClusterStatus view) {
        List<AdvisedRequest> allAdvice = Operator.listAdvice(view);
        advicePollCounts.keySet().retainAll(allAdvice);
        for (AdvisedRequest advice : allAdvice) {
            boolean isForbidden = !mayDeclareLoss && advice.type() == OperationType.DECLARE_LOSS;
            // A node that has been started needs no retirement.
            boolean isOutdated = checkers.status().abandonsReachableData(advice, _ -> true)
                    || (advice.type() == OperationType.RETIRE
                            && advice.nodes().stream()
                                    .anyMatch(name -> cluster.getMachine(name).isRunning()));
            (isForbidden ? Invariant.UNATTENDED : Invariant.TRUE_ADVICE)
                    .require(
                            advicePollCounts.merge(advice, 1, Integer::sum) <= MAX_ADVICE_POLL_COUNT,
                            () -> "%s is still advised, isOutdated=%s; %s"
                                    .formatted(advice, isOutdated, describeCluster()));
            if (!isForbidden && !isOutdated) {
                operator.submitAdvice(advice);
            }
        }
    }

    private void submitIfAny(OperationType type, Predicate<NodeInfo> filter) {
        List<String> names =
                cluster.streamNodes().filter(filter).map(NodeInfo::name).toList();
        if (!names.isEmpty()) {
            operator.submitOperation(type, names);
        }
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

    private String describeCluster() {
        List<String> nodes = cluster.streamNodes()
                .map(node -> "%s:%s/%s%s"
                        .formatted(node.name(), node.state(), node.health(), isDestroyed(node) ? "/destroyed" : ""))
                .toList();
        List<String> checks = operator.fetchClusterStatus().stream()
                .flatMap(view -> view.checks().stream())
                .map(check -> check.code() + check.nodes())
                .toList();
        return "nodes=%s, checks=%s".formatted(nodes, checks);
    }
}
