package io.epochstore.simulator;

import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Setting;
import io.epochstore.ledger.state.HolderFilter;
import io.epochstore.ledger.state.SafetyCheck;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.Invariant;
import io.epochstore.simulator.cluster.Releases;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.simulator.driver.Fault;
import io.epochstore.simulator.driver.FaultInjector;
import io.epochstore.simulator.driver.Recovery;
import io.epochstore.simulator.driver.Target;
import io.epochstore.simulator.driver.Workload;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** Events that need no declaration of loss. Each begins in a converged cluster, and must end in one. */
final class RoutineWork {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** How long after {@code down_timeout} the survivors of a dead node have synced, and so may crash. */
    private static final Duration SYNC_TIME = Duration.ofSeconds(4);

    private final Simulation simulation;
    private final Cluster cluster;
    private final Environment environment;
    private final Target target;
    private final Workload workload;
    private final FaultInjector injector;

    RoutineWork(Simulation simulation, Target target, Workload workload, FaultInjector injector) {
        this.simulation = simulation;
        this.cluster = simulation.cluster;
        this.environment = simulation.environment;
        this.target = target;
        this.workload = workload;
        this.injector = injector;
    }

    void runSteps() {
        List<Runnable> steps = List.of(this::restartMachines, this::patchNodes, this::retireDeadNode);
        environment.scheduler.runFor(Duration.ofSeconds(1));
        for (Runnable step : environment.pickElements(steps, environment.random.nextInt(1, 3))) {
            workload.startBurst(4, 2);
            step.run();
            new Recovery(cluster, simulation.checkers, simulation.operator, false).awaitConvergence(() -> true);
        }
    }

    private void restartMachines() {
        Fault fault = environment.pickElement(
                List.of(Fault.KILL_NODE, Fault.POWER_LOSS, Fault.KILL_REPLICA_SET, Fault.TOTAL_POWER_LOSS));
        long durationNanos = environment.drawNanos(100, 15_000);
        injector.injectFault(fault, target.pickMachine(), durationNanos);
        environment.scheduler.runFor(Duration.ofNanos(durationNanos));
    }

    private void patchNodes() {
        environment.countPath("routine.rolling_patch");
        for (StorageMachine machine : environment.pickElements(cluster.listMachines(), 4)) {
            NodeInfo node = cluster.getMap().findNode(machine.getName());
            if (node != null && node.state() == NodeState.ACTIVE) {
                submitUntilState(OperationType.MAINTENANCE, node, NodeState::isMaintenance);
                simulation.waitUntil(
                        machine + " is safe to stop",
                        TIMEOUT,
                        () -> cluster.getMap().getNode(node.id()).state() == NodeState.MAINTENANCE
                                && SafetyCheck.listSafeToStop(cluster.log.getState(), HolderFilter.ALL)
                                        .contains(node.id()));
                machine.stop(environment.pickElement(List.of(StorageMachine.StopKind.values())));
                environment.scheduler.runFor(Duration.ofNanos(environment.drawNanos(100, 5000)));
                machine.installRelease(Releases.NEXT);
                machine.start();
                submitUntilState(OperationType.RESUME, node, state -> state == NodeState.ACTIVE);
            }
        }
    }

    /** {@link Recovery} submits the retirement. */
    private void retireDeadNode() {
        environment.countPath("routine.dead_node");
        injector.injectFault(Fault.DESTROY_MACHINE, target.pickMachine(), 0);
        if (environment.drawChance(0.7)) {
            environment.scheduler.runFor(
                    SYNC_TIME.plusNanos(cluster.getMap().settings().getValue(Setting.DOWN_TIMEOUT)));
            restartMachines();
        }
    }

    private void submitUntilState(OperationType type, NodeInfo node, Predicate<NodeState> isExpected) {
        long deadlineNanos = environment.readNanos() + TIMEOUT.toNanos();
        do {
            Invariant.UNATTENDED.require(
                    environment.readNanos() < deadlineNanos,
                    () -> "%s of %s is never accepted".formatted(type, node.name()));
            simulation.operator.submitOperation(type, List.of(node.name()));
        } while (!environment.scheduler.runUntil(
                () -> isExpected.test(cluster.getMap().getNode(node.id()).state()), Duration.ofSeconds(1)));
    }
}
