package io.epochstore.simulator.driver;

import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Transition;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterListener;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.StorageMachine;
import java.time.Duration;
import java.util.List;

/**
 * Decides when faults begin and when the operator acts: at random intervals, shortly after another fault, and shortly
 * after the target partition has got a new replica set. Some faults hit all holders of one blob together.
 */
public final class FaultSchedule implements ClusterListener {
    private static final List<Integer> DURATION_SECONDS = List.of(6, 10, 16, 28);

    private static final Duration DRAIN_TIME = Duration.ofMillis(1500);

    private final Cluster cluster;
    private final Environment environment;
    private final Mode mode;
    private final Target target;
    private final Workload workload;
    private final FaultInjector injector;
    private final RandomOperator operator;
    private final List<Fault> transientFaults;
    private final List<Fault> destructiveFaults;
    private final double followUpProbability;
    private final double minFaultMillis;
    private int remainingDestructiveCount;
    private boolean isRunning;

    public FaultSchedule(
            Cluster cluster, Mode mode, Target target, Workload workload, FaultInjector injector, Operator operator) {
        this.cluster = cluster;
        this.environment = cluster.environment;
        this.mode = mode;
        this.target = target;
        this.workload = workload;
        this.injector = injector;
        this.operator = new RandomOperator(cluster, target, operator);
        List<Fault> faults = mode.drawFaults(environment);
        environment.trace(() -> "faults=" + faults);
        transientFaults =
                faults.stream().filter(fault -> !fault.isDestructive()).toList();
        destructiveFaults = faults.stream().filter(Fault::isDestructive).toList();
        followUpProbability = environment.pickElement(List.of(0.0, 0.2, 0.4));
        minFaultMillis = environment.pickElement(List.of(100, 3000));
        remainingDestructiveCount =
                destructiveFaults.isEmpty() ? 0 : environment.random.nextInt(1, mode == Mode.CORRUPTION ? 13 : 5);
    }

    /** Returns after a random time, with the last faults still active. */
    public void runFaults() {
        Duration duration = Duration.ofSeconds(environment.pickElement(DURATION_SECONDS));
        isRunning = true;
        beginMode();
        cluster.addListener(this);
        repeatRandomly(environment.pickElement(List.of(1500, 4000, 8000)), this::injectTransientFault);
        repeatRandomly(environment.pickElement(List.of(1500, 4000, 20_000)), operator::actRandomly);
        if (destructiveFaults.contains(Fault.OLD_DISK)) {
            repeatRandomly(2000, () -> target.pickMachine().getDirectory().takeBackup());
        }
        if (environment.drawChance(mode == Mode.CORRUPTION ? 0.7 : 0.1)) {
            repeatRandomly(2000, operator::followAdvice);
        }
        if (environment.drawChance(mode == Mode.SPLIT_BRAIN ? 0.5 : 0.05)) {
            repeatRandomly(2000, operator::declareAbsentNodesLost);
        }
        for (int index = 0; index < remainingDestructiveCount; index++) {
            environment.scheduler.schedule(
                    environment.random.nextLong(duration.toNanos()),
                    environment.drawChance(mode == Mode.TWO_COPIES ? 0.9 : 0.2)
                            ? this::injectOnEveryHolder
                            : this::injectDestructiveFault);
        }
        environment.scheduler.runFor(duration);
        isRunning = false;
    }

    @Override
    public void observeCommit(LedgerState oldState, Command command, Transition transition) {
        if (isRunning
                && transition.delta() != null
                && target.getAssignment().current().startEpoch()
                        == cluster.getMap().epoch()) {
            scheduleFollowUp();
        }
    }

    /** Opens the window that the mode's faults are aimed at. */
    private void beginMode() {
        long durationNanos = environment.drawNanos(8000, 30_000);
        StorageMachine member = environment.pickElement(target.listCurrentMembers());
        switch (mode) {
            case TWO_COPIES -> {
                injector.injectFault(Fault.DROP_REPLICATION, member, durationNanos);
                workload.startBurst(8, 100);
            }
            case OLD_DISK_AND_OUTAGE -> disableBothHolders(member, durationNanos);
            case SPLIT_BRAIN -> injector.injectFault(Fault.ISOLATE_REPLICA_SET, member, durationNanos);
            case FORMER_HOLDER -> createFormerHolder(member, durationNanos);
            case FULL_HOMES -> fillHomes();
            default -> {}
        }
    }

    private void disableBothHolders(StorageMachine omittedMember, long outageNanos) {
        cluster.listMachines().forEach(machine -> machine.getDirectory().takeBackup());
        injector.injectFault(Fault.DROP_REPLICATION, omittedMember, outageNanos);
        workload.startBurst(8, 100);
        environment.scheduler.runFor(DRAIN_TIME);
        List<StorageMachine> holders =
                environment.pickElements(target.listHoldersOfRarestBlob(), ReplicaSet.WRITE_QUORUM);
        if (!holders.isEmpty()) {
            injector.injectFault(Fault.OLD_DISK, holders.getFirst(), environment.drawNanos(100, 1000));
            injector.injectFault(Fault.KILL_NODE, holders.getLast(), outageNanos);
        }
    }

    /** The partitions of a single full node move to other nodes of its rack. Those of a full rack keep their substitutes. */
    private void fillHomes() {
        environment.scheduler.runFor(DRAIN_TIME);
        List<StorageMachine> homes =
                environment.pickElements(target.listCurrentMembers(), environment.pickElement(List.of(1, 1, 2, 3)));
        boolean fillsRack = environment.drawChance(0.7);
        cluster.listMachines().stream()
                .filter(machine -> homes.contains(machine)
                        || (fillsRack
                                && machine.getRack().equals(homes.getFirst().getRack())))
                .forEach(machine -> injector.injectFault(
                        Fault.FULL_DISK, machine, Duration.ofHours(1).toNanos()));
        workload.startBurst(8, 3000);
    }

    private void createFormerHolder(StorageMachine member, long outageNanos) {
        environment.scheduler.runFor(DRAIN_TIME);
        operator.drainNode(member);
        environment.scheduler.runFor(DRAIN_TIME);
        if (environment.drawChance(0.5)) {
            injector.injectFault(Fault.KILL_REPLICA_SET, member, outageNanos);
            workload.startBurst(8, 100);
        } else {
            injector.injectFault(Fault.CORRUPT_COPIES, member, 0);
        }
        repeatRandomly(environment.pickElement(List.of(1000, 12_000)), operator::retireOrResumeDrainedNodes);
    }

    private void scheduleFollowUp() {
        if (environment.drawChance(followUpProbability)) {
            scheduleAction(
                    environment.drawNanos(1, 3000),
                    environment.pickElement(
                            List.of(this::injectTransientFault, this::injectDestructiveFault, operator::actRandomly)));
        }
    }

    private void repeatRandomly(double maxIntervalMillis, Runnable action) {
        scheduleAction(environment.drawNanos(maxIntervalMillis / 30, maxIntervalMillis), () -> {
            action.run();
            repeatRandomly(maxIntervalMillis, action);
        });
    }

    private void injectTransientFault() {
        injectAmidTraffic(transientFaults, target.pickMachine(), drawFaultNanos());
    }

    private void injectDestructiveFault() {
        injectAmidTraffic(destructiveFaults, target.pickMachine(), drawFaultNanos());
    }

    /** One holder gets a destructive fault, and returns while each of the others still has a transient one. */
    private void injectOnEveryHolder() {
        List<StorageMachine> holders = environment.pickElements(target.listHoldersOfRarestBlob(), ReplicaSet.SIZE);
        holders.stream()
                .limit(1)
                .forEach(holder -> injectAmidTraffic(destructiveFaults, holder, environment.drawNanos(100, 1000)));
        holders.stream()
                .skip(1)
                .forEach(holder -> injectAmidTraffic(transientFaults, holder, environment.drawNanos(3000, 15_000)));
    }

    /** Starts requests, and injects one of {@code faults} while they are in flight. */
    private void injectAmidTraffic(List<Fault> faults, StorageMachine victim, long durationNanos) {
        if (faults.isEmpty()) {
            return;
        }
        Fault fault = environment.pickElement(faults);
        if (fault.isDestructive() && remainingDestructiveCount-- <= 0) {
            return;
        }
        workload.startBurst(2, 2);
        scheduleAction(environment.drawNanos(0.5, 8), () -> {
            if (mode != Mode.SINGLE_CRASH || !injector.hasActiveFault()) {
                injector.injectFault(fault, victim, durationNanos);
                scheduleFollowUp();
            }
        });
    }

    private long drawFaultNanos() {
        return environment.drawNanos(minFaultMillis, 15_000);
    }

    private void scheduleAction(long delayNanos, Runnable action) {
        environment.scheduler.schedule(delayNanos, () -> {
            if (isRunning) {
                action.run();
            }
        });
    }
}
