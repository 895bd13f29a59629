package io.epochstore.simulator.driver;

import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.state.HolderFilter;
import io.epochstore.ledger.state.SafetyCheck;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.LedgerMember;
import io.epochstore.simulator.cluster.Releases;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.testkit.SimulatedLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Faults of processes. A method begins one and, if the fault lasts, returns the action that ends it. */
final class ProcessFaults {
    private static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);

    private final Cluster cluster;
    private final Environment environment;
    private final List<StorageMachine> stoppedMachines = new ArrayList<>();

    ProcessFaults(Cluster cluster) {
        this.cluster = cluster;
        this.environment = cluster.environment;
    }

    /** A machine starts again when the last of the overlapping stops has ended. */
    Runnable stopMachines(List<StorageMachine> machines, StorageMachine.StopKind kind) {
        machines.forEach(machine -> machine.stop(kind));
        stoppedMachines.addAll(machines);
        return () -> {
            machines.forEach(stoppedMachines::remove);
            machines.stream()
                    .filter(machine -> !stoppedMachines.contains(machine))
                    .forEach(StorageMachine::start);
        };
    }

    static Runnable killMembers(List<LedgerMember> members) {
        members.forEach(LedgerMember::stop);
        return () -> members.forEach(LedgerMember::start);
    }

    static Runnable pauseLoop(SimulatedLoop loop) {
        loop.pause();
        return loop::resume;
    }

    Runnable cutAllPower() {
        Runnable startMachines = stopMachines(cluster.listMachines(), StorageMachine.StopKind.POWER_LOSS);
        Runnable startMembers = killMembers(cluster.log.listMembers());
        return () -> {
            startMachines.run();
            startMembers.run();
        };
    }

    Runnable stopSafeNodes() {
        Set<Integer> safeIds = SafetyCheck.listSafeToStop(cluster.log.getState(), HolderFilter.ALL);
        return stopMachines(safeIds.stream().map(cluster::getMachine).toList(), StorageMachine.StopKind.KILL);
    }

    void startRetiredNodes() {
        cluster.listMachines().stream().filter(cluster::isRetired).forEach(StorageMachine::restart);
    }

    /** Runs any release, and in the end a compatible one. */
    Runnable changeRelease(StorageMachine victim) {
        victim.installRelease(environment.pickElement(List.of(Releases.NEXT, Releases.INCOMPATIBLE)));
        victim.start();
        return () -> {
            victim.installRelease(environment.pickElement(List.of(Releases.NEXT, ProcessVersion.CURRENT)));
            victim.start();
        };
    }

    /** In the end the operator keeps either one of the two machines. */
    Runnable duplicateProcess(StorageMachine original) {
        if (cluster.isDuplicated(original)) {
            return () -> {};
        }
        StorageMachine duplicate = cluster.duplicateMachine(original, environment.drawChance(0.5));
        return () -> {
            cluster.removeDuplicate(environment.pickElement(List.of(original, duplicate)));
            cluster.getMachine(original.getName()).start();
        };
    }

    Runnable pauseMember() {
        LedgerMember member = pickMember();
        return member.isRunning() ? pauseLoop(member.getLoop()) : () -> {};
    }

    void shiftClocks(StorageMachine victim) {
        victim.shiftWallClock(environment.random.nextLong(-HOUR_MILLIS, HOUR_MILLIS));
        pickMember().shiftWallClock(environment.random.nextLong(-HOUR_MILLIS, HOUR_MILLIS));
    }

    /** Returns the leader more often than the others. */
    LedgerMember pickMember() {
        LedgerMember leader = cluster.log.findLeader();
        return leader != null && environment.drawChance(0.6)
                ? leader
                : environment.pickElement(cluster.log.listMembers());
    }
}
