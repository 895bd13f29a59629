package io.epochstore.simulator.driver;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeLabels;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.state.Operation;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.StorageMachine;
import java.util.List;
import java.util.function.Predicate;

/** Does what an operator can do, sensible or not. */
final class RandomOperator {
    private final Cluster cluster;
    private final Environment environment;
    private final Target target;
    private final Operator operator;

    RandomOperator(Cluster cluster, Target target, Operator operator) {
        this.cluster = cluster;
        this.environment = cluster.environment;
        this.target = target;
        this.operator = operator;
    }

    void actRandomly() {
        List<Operation> active = cluster.log.getState().listActiveOperations();
        int choice = environment.random.nextInt(100);
        if (environment.drawChance(0.12)) {
            changeLabels();
        } else if (choice < 22) {
            submitToRandomNodes(OperationType.DRAIN, state -> state == NodeState.ACTIVE);
        } else if (choice < 38) {
            submitToRandomNodes(OperationType.MAINTENANCE, state -> state == NodeState.ACTIVE);
        } else if (choice < 58) {
            submitToRandomNodes(OperationType.RESUME, state -> state != NodeState.ACTIVE && state != NodeState.PENDING);
        } else if (choice < 68) {
            submitToRandomNodes(OperationType.ADD, state -> state == NodeState.PENDING);
        } else if (choice < 76) {
            submitToRandomNodes(OperationType.RETIRE, _ -> true);
        } else if (choice < 86) {
            retireOrResumeDrainedNodes();
        } else if (choice < 90) {
            declareAbsentNodesLost();
        } else if (choice < 95 && !active.isEmpty()) {
            operator.cancelOperation(environment.pickElement(active).id());
        } else {
            operator.readViews();
        }
    }

    /** Approves unapproved labels, or gives a node the rack or host of another, or a new rack. */
    private void changeLabels() {
        List<String> names = listNames(node -> node.unapprovedLabels() != null && node.state() != NodeState.RETIRED);
        if (!names.isEmpty() && environment.drawChance(0.7)) {
            operator.submitOperation(OperationType.RELABEL, names);
            return;
        }
        StorageMachine machine = target.pickMachine();
        StorageMachine other = environment.pickElement(cluster.listMachines());
        machine.setLabels(new NodeLabels(
                environment.drawChance(0.3) ? "new-rack" : other.getRack(),
                (environment.drawChance(0.3) ? other : machine).getEndpoint().host()));
        if (machine.isRunning()) {
            machine.restart();
        }
    }

    void drainNode(StorageMachine machine) {
        operator.submitOperation(OperationType.DRAIN, List.of(machine.getName()));
    }

    void retireOrResumeDrainedNodes() {
        submitToRandomNodes(
                environment.drawChance(0.7) ? OperationType.RETIRE : OperationType.RESUME,
                state -> state == NodeState.DRAINED);
    }

    /** The operator may be wrong: such a node can be running, or return with its data. */
    void declareAbsentNodesLost() {
        List<String> names = listNames(node -> node.health() != NodeHealth.UP && node.state() != NodeState.RETIRED);
        if (!names.isEmpty()) {
            operator.submitOperation(
                    OperationType.DECLARE_LOSS,
                    environment.drawChance(0.7) ? names : environment.pickElements(names, 1));
        }
    }

    /** Runs an advised command at once, without first trying to bring nodes back. */
    void followAdvice() {
        operator.pickMember()
                .callAdmin(admin -> admin.describeCluster(view ->
                        environment.pickElements(Operator.listAdvice(view), 1).forEach(operator::submitAdvice)));
    }

    private void submitToRandomNodes(OperationType type, Predicate<NodeState> isSuitable) {
        boolean isMistake = environment.drawChance(0.05);
        List<String> names =
                listNames(node -> isMistake || (node.state() != NodeState.RETIRED && isSuitable.test(node.state())));
        String targetName = target.pickMachine().getName();
        if (names.contains(targetName) && environment.drawChance(0.5)) {
            operator.submitOperation(type, List.of(targetName));
        } else if (!names.isEmpty()) {
            operator.submitOperation(type, environment.pickElements(names, environment.drawChance(0.6) ? 1 : 2));
        }
    }

    private List<String> listNames(Predicate<NodeInfo> filter) {
        return cluster.getMap().nodes().stream()
                .filter(filter)
                .map(NodeInfo::name)
                .toList();
    }
}
