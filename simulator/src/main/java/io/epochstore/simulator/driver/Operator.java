package io.epochstore.simulator.driver;

import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.coordinator.AdminResult;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.OperationRequest;
import io.epochstore.ledger.state.OperationState;
import io.epochstore.ledger.state.RejectionCode;
import io.epochstore.ledger.view.OperationView;
import io.epochstore.simulator.check.Checkers;
import io.epochstore.simulator.check.LedgerChecker;
import io.epochstore.simulator.check.Traces;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.LedgerMember;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Sends requests to the ledger's admin interface, and stops the nodes that it may stop. */
public final class Operator {
    private final Cluster cluster;
    private final Environment environment;
    private final LedgerChecker checker;
    private int requestCount;

    public Operator(Cluster cluster, Checkers checkers) {
        this.cluster = cluster;
        this.environment = cluster.environment;
        this.checker = checkers.ledger();
    }

    public void submitOperation(OperationType type, List<String> nodeNames) {
        submitOperation(pickMember(), type, nodeNames, _ -> {});
    }

    /** Sends a request through {@code member}. {@code callback} never runs if that process is or gets stopped. */
    public void submitOperation(
            LedgerMember member,
            OperationType type,
            List<String> nodeNames,
            Consumer<AdminResult<OperationView>> callback) {
        OperationRequest request = createRequest(type, nodeNames);
        environment.trace(() -> "operator asks %s for %s of %s".formatted(member, type, nodeNames));
        checker.recordRequest(request);
        member.callAdmin(admin -> admin.submitOperation(request, false, result -> {
            String answer = switch (result) {
                case AdminResult.Success(OperationView view) ->
                    view.state() == OperationState.REFUSED ? "REFUSED" : "ACCEPTED";
                case AdminResult.Failure(RejectionCode code, String _) -> code.name();
            };
            environment.countPath("operator." + answer);
            environment.trace(() -> "operator gets %s for %s of %s".formatted(answer, type, nodeNames));
            if (!answer.equals("ACCEPTED") && !answer.equals(RejectionCode.OUTCOME_UNKNOWN.name())) {
                checker.recordRefusal(request);
            }
            callback.accept(result);
        }));
    }

    public void declareLostDigests(List<Digest> digests) {
        environment.trace(() -> "operator declares the loss of " + Traces.formatMessage(digests));
        OperationRequest request =
                new OperationRequest(OperationType.DECLARE_LOSS, List.of(), digests, "simulator", "", null, null);
        pickMember().callAdmin(admin -> admin.submitOperation(request, false, _ -> {}));
    }

    public void cancelOperation(long operationId) {
        environment.trace(() -> "operator cancels operation " + operationId);
        pickMember().callAdmin(admin -> admin.cancelOperation(operationId, "simulator", _ -> {}));
    }

    /** Does one random thing that an operator can do, sensible or not. */
    public void actRandomly() {
        List<Operation> active = cluster.log.getState().listActiveOperations();
        int choice = environment.random.nextInt(100);
        if (choice < 22) {
            submitToRandomNodes(OperationType.DRAIN, state -> state == NodeState.ACTIVE);
        } else if (choice < 42) {
            submitToRandomNodes(OperationType.MAINTENANCE, state -> state == NodeState.ACTIVE);
        } else if (choice < 68) {
            submitToRandomNodes(OperationType.RESUME, state -> state != NodeState.ACTIVE && state != NodeState.PENDING);
        } else if (choice < 78) {
            submitToRandomNodes(OperationType.ADD, state -> state == NodeState.PENDING);
        } else if (choice < 84) {
            submitToRandomNodes(OperationType.RETIRE, _ -> true);
        } else if (choice < 88) {
            declareAbsentNodesLost();
        } else if (choice < 94 && !active.isEmpty()) {
            cancelOperation(environment.pickElement(active).id());
        } else {
            readViews();
        }
    }

    /** Returns the leader, and sometimes another member. */
    public LedgerMember pickMember() {
        LedgerMember leader = cluster.log.findLeader();
        return leader == null || environment.drawChance(0.1)
                ? environment.pickElement(cluster.log.listMembers())
                : leader;
    }

    private void submitToRandomNodes(OperationType type, Predicate<NodeState> isSuitable) {
        boolean isMistake = environment.drawChance(0.05);
        List<String> names = cluster.getMap().nodes().stream()
                .filter(node -> isMistake || (node.state() != NodeState.RETIRED && isSuitable.test(node.state())))
                .map(NodeInfo::name)
                .toList();
        if (!names.isEmpty()) {
            submitOperation(type, environment.pickElements(names, environment.drawChance(0.75) ? 1 : 2));
        }
    }

    /** The operator may be wrong: such a node can return with its data. */
    private void declareAbsentNodesLost() {
        List<String> names = cluster.getMap().nodes().stream()
                .filter(node -> node.health() != NodeHealth.UP && node.state() != NodeState.RETIRED)
                .map(NodeInfo::name)
                .toList();
        if (!names.isEmpty()) {
            submitOperation(OperationType.DECLARE_LOSS, names);
        }
    }

    /** The views and a dry run must work in any state, and change nothing. */
    private void readViews() {
        OperationRequest request = createRequest(
                OperationType.DRAIN,
                List.of(environment.pickElement(cluster.listMachines()).getName()));
        checker.recordRefusal(request);
        pickMember().callAdmin(admin -> {
            admin.describeCluster(_ -> {});
            admin.listNodes(_ -> {});
            admin.listOperations(_ -> {});
            admin.selectMaintenanceBatch(List.of(), 2, _ -> {});
            admin.submitOperation(request, true, _ -> {});
        });
    }

    private OperationRequest createRequest(OperationType type, List<String> nodeNames) {
        String key = "request" + ++requestCount;
        return new OperationRequest(type, List.copyOf(nodeNames), List.of(), "simulator", "", null, key);
    }
}
