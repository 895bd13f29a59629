package io.epochstore.simulator.driver;

import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.ledger.state.HolderFilter;
import io.epochstore.ledger.state.SafetyCheck;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.LedgerMember;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.testkit.NetworkConditions;
import io.epochstore.testkit.SimulatedLoop;
import io.epochstore.testkit.SimulatedNetwork;
import io.epochstore.testkit.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** Starts faults on random victims, and ends each after a random time. */
public final class FaultInjector {

    private static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);

    private final Cluster cluster;
    private final Environment environment;
    private final SimulatedNetwork network;
    private final List<Client> clients;
    private final List<Runnable> repairs = new ArrayList<>();

    public FaultInjector(Cluster cluster, List<Client> clients) {
        this.cluster = cluster;
        this.environment = cluster.environment;
        this.network = environment.network;
        this.clients = clients;
    }

    /** Injects {@code fault} for {@code durationNanos}. A fault that concerns one storage node hits {@code victim}. */
    public void injectFault(Fault fault, StorageMachine victim, long durationNanos) {
        environment.countPath("fault." + fault);
        environment.trace(
                () -> "fault %s, victim=%s, durationMillis=%d".formatted(fault, victim, durationNanos / 1_000_000));
        Runnable repair = beginFault(fault, victim);
        Runnable tracedRepair = () -> {
            environment.trace(() -> "end of %s, victim=%s".formatted(fault, victim));
            repair.run();
        };
        repairs.add(tracedRepair);
        environment.scheduler.schedule(durationNanos, () -> {
            if (repairs.remove(tracedRepair)) {
                tracedRepair.run();
            }
        });
    }

    public boolean hasActiveFault() {
        return !repairs.isEmpty();
    }

    public void endAllFaults() {
        while (!repairs.isEmpty()) {
            repairs.removeFirst().run();
        }
    }

    /** Returns the action that ends the fault. */
    private Runnable beginFault(Fault fault, StorageMachine victim) {
        return switch (fault) {
            case KILL_NODE -> restartAfter(victim, () -> victim.stop(StorageMachine.StopKind.KILL));
            case POWER_LOSS -> restartAfter(victim, () -> victim.stop(StorageMachine.StopKind.POWER_LOSS));
            case CRASH_INSIDE_DISK_TASK -> haltDisk(victim);
            case CRASH_DURING_RECOVERY -> haltRecovery(victim);
            case TOTAL_POWER_LOSS -> cutAllPower();
            case STOP_SAFE_NODE -> stopSafeNodes();
            case PAUSE_NODE -> victim.isRunning() ? pauseLoop(victim.getLoop()) : FaultInjector::skipRepair;
            case PAUSE_CLIENT -> pauseLoop(environment.pickElement(clients).getLoop());
            case ISOLATE_NODE -> isolateEndpoint(victim.getEndpoint());
            case PARTITION -> partitionNetwork(network::partition);
            case ONE_WAY_PARTITION -> partitionNetwork(network::partitionOneWay);
            case UNRELIABLE_NETWORK -> degradeNetwork();
            case HOLD_OLD_MAP -> holdOldMaps();
            case DROP_SYNC -> dropSyncRequests(victim);
            case DROP_CLIENT_TRAFFIC ->
                environment.addFilter(
                        (_, target, message) -> message instanceof BlobRequest && target.equals(victim.getEndpoint()));
            case SLOW_DISK -> slowDisk(victim);
            case FULL_DISK -> fillDisk(victim);
            case FAILED_FSYNC -> failFsync(victim);
            case CLOCK_JUMP -> shiftClocks(victim);
            case KILL_LEDGER_MEMBER -> killMembers(List.of(pickMember()));
            case KILL_LEDGER ->
                killMembers(environment.pickElements(cluster.log.listMembers(), environment.random.nextInt(2, 6)));
            case PAUSE_LEDGER_LEADER -> pauseMember(pickMember());
            case ELECTION -> runOnce(cluster.log::electLeader);
            case REPLACE_LEDGER_MEMBER -> runOnce(() -> cluster.log.replaceMember(pickMember()));
            case EMPTY_DISK -> restartAfter(victim, victim::wipeDisk);
            case OLD_DISK -> restartAfter(victim, victim::restoreBackup);
            case DESTROY_MACHINE -> runOnce(victim::destroy);
            case FLIP_BIT -> runOnce(victim::flipRandomBit);
        };
    }

    private static void skipRepair() {}

    private static Runnable runOnce(Runnable action) {
        action.run();
        return FaultInjector::skipRepair;
    }

    private static Runnable restartAfter(StorageMachine victim, Runnable stopAction) {
        stopAction.run();
        return victim::start;
    }

    private Runnable haltDisk(StorageMachine victim) {
        if (!victim.isRunning()) {
            return FaultInjector::skipRepair;
        }
        victim.getDisk().haltAfter(environment.random.nextInt(8));
        return () -> restartProcess(victim);
    }

    private Runnable haltRecovery(StorageMachine victim) {
        if (victim.isDestroyed()) {
            return FaultInjector::skipRepair;
        }
        victim.stop(StorageMachine.StopKind.KILL);
        victim.getDisk().haltAfter(environment.random.nextInt(8));
        victim.start();
        return () -> restartProcess(victim);
    }

    private Runnable failFsync(StorageMachine victim) {
        if (!victim.isRunning()) {
            return FaultInjector::skipRepair;
        }
        victim.getDisk().failNextSyncs(1);
        return () -> restartProcess(victim);
    }

    private static void restartProcess(StorageMachine machine) {
        machine.stop(StorageMachine.StopKind.KILL);
        machine.start();
    }

    private Runnable cutAllPower() {
        List<StorageMachine> machines = cluster.listMachines();
        machines.forEach(machine -> machine.stop(StorageMachine.StopKind.POWER_LOSS));
        Runnable startMembers = killMembers(cluster.log.listMembers());
        return () -> {
            machines.forEach(StorageMachine::start);
            startMembers.run();
        };
    }

    private Runnable stopSafeNodes() {
        List<StorageMachine> machines = SafetyCheck.listSafeToStop(cluster.log.getState(), HolderFilter.ALL).stream()
                .map(cluster::getMachine)
                .toList();
        machines.forEach(machine -> machine.stop(StorageMachine.StopKind.KILL));
        return () -> machines.forEach(StorageMachine::start);
    }

    private static Runnable pauseLoop(SimulatedLoop loop) {
        loop.pause();
        return loop::resume;
    }

    private Runnable isolateEndpoint(Endpoint endpoint) {
        network.isolate(endpoint);
        return () -> network.reconnect(endpoint);
    }

    private Runnable partitionNetwork(BiConsumer<List<Endpoint>, List<Endpoint>> partitioner) {
        List<Endpoint> all = new ArrayList<>(cluster.listNodeEndpoints());
        all.addAll(cluster.log.listEndpoints());
        clients.forEach(client -> all.add(client.getEndpoint()));
        Collections.shuffle(all, environment.random);
        int splitIndex = environment.random.nextInt(1, all.size());
        environment.trace(() -> "first side: "
                + all.subList(0, splitIndex).stream().map(Endpoint::name).toList());
        partitioner.accept(all.subList(0, splitIndex), all.subList(splitIndex, all.size()));
        return network::healPartitions;
    }

    private Runnable degradeNetwork() {
        RandomGenerator random = environment.random;
        network.setConditions(NetworkConditions.RELIABLE
                .withLatency(Duration.ofNanos(50_000), Duration.ofNanos(environment.drawNanos(0.5, 50)))
                .withLoss(random.nextDouble(0.2))
                .withDuplication(random.nextDouble(0.3))
                .withDelays(random.nextDouble(0.2), Duration.ofNanos(environment.drawNanos(10, 8000))));
        return () -> network.setConditions(NetworkConditions.RELIABLE);
    }

    /** Some nodes get no new map while they still reach the ledger, so they keep working in an old epoch. */
    private Runnable holdOldMaps() {
        List<Endpoint> nodes = environment.pickElements(cluster.listNodeEndpoints(), environment.random.nextInt(1, 4));
        environment.trace(() -> "held: " + nodes.stream().map(Endpoint::name).toList());
        return environment.addFilter(
                (_, target, message) -> message instanceof Response.MapUpdate && nodes.contains(target));
    }

    /** Delays third copies and settling, which keeps open the windows in which two copies are all there is. */
    private Runnable dropSyncRequests(StorageMachine victim) {
        Class<?> type = environment.pickElement(List.of(SyncRequest.class, SyncRequest.FetchBlobs.class));
        int scope = environment.random.nextInt(3);
        return environment.addFilter((source, target, message) ->
                type.isInstance(message) && (scope == 0 || victim.getEndpoint().equals(scope == 1 ? source : target)));
    }

    private Runnable slowDisk(StorageMachine victim) {
        victim.setDiskLatency(1, environment.pickElement(List.of(300, 3000, 10_000)));
        return victim::resetDiskLatency;
    }

    /** A disk that is empty stays usable: no process can format a directory without space. */
    private static Runnable fillDisk(StorageMachine victim) {
        SimulatedDisk disk = victim.getDisk();
        if (victim.isRunning()) {
            disk.setCapacityBytes(disk.getAllocatedBytes());
        }
        return () -> disk.setCapacityBytes(Long.MAX_VALUE);
    }

    private Runnable shiftClocks(StorageMachine victim) {
        victim.shiftWallClock(environment.random.nextLong(-HOUR_MILLIS, HOUR_MILLIS));
        pickMember().shiftWallClock(environment.random.nextLong(-HOUR_MILLIS, HOUR_MILLIS));
        return FaultInjector::skipRepair;
    }

    private static Runnable killMembers(List<LedgerMember> members) {
        members.forEach(LedgerMember::stop);
        return () -> members.forEach(LedgerMember::start);
    }

    private static Runnable pauseMember(LedgerMember member) {
        return member.isRunning() ? pauseLoop(member.getLoop()) : FaultInjector::skipRepair;
    }

    /** Returns the leader more often than the others. */
    private LedgerMember pickMember() {
        LedgerMember leader = cluster.log.findLeader();
        return leader != null && environment.drawChance(0.6)
                ? leader
                : environment.pickElement(cluster.log.listMembers());
    }
}
