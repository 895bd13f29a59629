package io.epochstore.simulator;

import io.epochstore.simulator.cluster.ClusterShape;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.simulator.driver.Fault;
import io.epochstore.simulator.driver.FaultInjector;
import io.epochstore.simulator.driver.Workload;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * The run of one seed: a random cluster under random traffic, operator requests and faults. Each seed enables only some
 * kinds of fault (swarm testing), since a mix of all of them rarely lets any one develop.
 */
final class RandomRun {
    /** Which faults a seed may use. */
    private enum Mode {
        /** One storage node is down at a time, so every read of a saved blob must succeed. */
        SINGLE_CRASH,
        NO_DISK_LOSS,
        DISK_LOSS,
        /** Bits flip on one machine. */
        CORRUPTION
    }

    private static final List<Integer> FAULT_PHASE_SECONDS = List.of(6, 8, 12, 24);
    private static final List<Mode> WEIGHTED_MODES = List.of(
            Mode.SINGLE_CRASH,
            Mode.CORRUPTION,
            Mode.NO_DISK_LOSS,
            Mode.NO_DISK_LOSS,
            Mode.NO_DISK_LOSS,
            Mode.DISK_LOSS,
            Mode.DISK_LOSS,
            Mode.DISK_LOSS);

    private final Environment environment;
    private final Mode mode;
    private final Simulation simulation;
    private final Workload workload;
    private final FaultInjector injector;
    private final List<Fault> enabledFaults;
    private boolean isFaultPhase = true;

    private RandomRun(Environment environment) {
        this.environment = environment;
        mode = environment.pickElement(WEIGHTED_MODES);
        enabledFaults = drawFaults();
        environment.countPath("mode." + mode);
        environment.trace(() -> "mode=%s, faults=%s".formatted(mode, enabledFaults));
        environment.network.setEncodingEnabled(environment.drawChance(0.1));
        simulation = new Simulation(environment, ClusterShape.drawShape(environment));
        workload = new Workload(simulation.cluster, simulation.checkers, mode == Mode.SINGLE_CRASH);
        injector = new FaultInjector(simulation.cluster, workload.listClients());
    }

    static void runSeed(Environment environment) {
        new RandomRun(environment).runPhases();
    }

    private void runPhases() {
        Duration faultPhase = Duration.ofSeconds(environment.pickElement(FAULT_PHASE_SECONDS));
        workload.start();
        workload.startBurst(12, 200);
        repeatRandomly(environment.pickElement(List.of(1500, 4000, 8000)), this::injectFault);
        repeatRandomly(environment.pickElement(List.of(1500, 4000, 20_000)), simulation.operator::actRandomly);
        if (mode == Mode.DISK_LOSS) {
            repeatRandomly(2000, () -> pickVictim().takeBackup());
        }
        if (mode == Mode.DISK_LOSS || mode == Mode.CORRUPTION) {
            for (int remaining = environment.random.nextInt(1, 5); remaining > 0; remaining--) {
                environment.scheduler.schedule(environment.random.nextLong(faultPhase.toNanos()), this::destroyCopies);
            }
        }
        environment.scheduler.runFor(faultPhase);
        isFaultPhase = false;
        workload.stop();
        injector.endAllFaults();
        simulation.recoverAndAudit(workload::isIdle);
    }

    private List<Fault> drawFaults() {
        if (mode == Mode.SINGLE_CRASH) {
            return List.of(Fault.KILL_NODE, Fault.POWER_LOSS, Fault.PAUSE_NODE, Fault.CRASH_INSIDE_DISK_TASK);
        }
        List<Fault> faults = Arrays.stream(Fault.values())
                .filter(fault -> !fault.isDestructive())
                .toList();
        return environment.pickElements(faults, environment.random.nextInt(2, 12));
    }

    private void repeatRandomly(double maxIntervalMillis, Runnable action) {
        environment.scheduler.schedule(environment.drawNanos(maxIntervalMillis / 30, maxIntervalMillis), () -> {
            if (isFaultPhase) {
                action.run();
                repeatRandomly(maxIntervalMillis, action);
            }
        });
    }

    private void injectFault() {
        if (mode != Mode.SINGLE_CRASH || !injector.hasActiveFault()) {
            injectAmidTraffic(environment.pickElement(enabledFaults), pickVictim());
        }
    }

    private void destroyCopies() {
        if (mode == Mode.CORRUPTION) {
            injectAmidTraffic(Fault.FLIP_BIT, simulation.cluster.listMachines().getFirst());
        } else {
            List<Fault> faults =
                    List.of(Fault.OLD_DISK, Fault.OLD_DISK, Fault.EMPTY_DISK, Fault.EMPTY_DISK, Fault.DESTROY_MACHINE);
            injectAmidTraffic(environment.pickElement(faults), pickVictim());
        }
    }

    /** Starts requests, and injects the fault while they are in flight. */
    private void injectAmidTraffic(Fault fault, StorageMachine victim) {
        workload.startBurst(2, 2);
        environment.scheduler.schedule(environment.drawNanos(0.5, 8), () -> {
            if (isFaultPhase) {
                injector.injectFault(fault, victim, environment.drawNanos(100, 15_000));
            }
        });
    }

    private StorageMachine pickVictim() {
        return environment.pickElement(simulation.cluster.listMachines());
    }
}
