package io.epochstore.simulator.driver;

import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.ReadDisturbances;
import io.epochstore.simulator.cluster.StorageMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Begins faults, which may overlap, and ends each after its duration. */
public final class FaultInjector {
    private record ActiveFault(Fault fault, Runnable endAction) {}

    private final Cluster cluster;
    private final Environment environment;
    private final Target target;
    private final List<Client> clients;
    private final ProcessFaults processes;
    private final NetworkFaults network;
    private final DiskFaults disks;
    private final List<ActiveFault> activeFaults = new ArrayList<>();
    private boolean areDurationsIgnored;

    public FaultInjector(Cluster cluster, Target target, List<Client> clients) {
        this.cluster = cluster;
        this.environment = cluster.environment;
        this.target = target;
        this.clients = clients;
        processes = new ProcessFaults(cluster);
        network = new NetworkFaults(
                cluster, clients.stream().map(Client::getEndpoint).toList());
        disks = new DiskFaults(cluster);
    }

    /** Injects {@code fault} for {@code durationNanos}. A fault that concerns one storage node hits {@code victim}. */
    public void injectFault(Fault fault, StorageMachine victim, long durationNanos) {
        environment.countPath("fault." + fault);
        environment.trace(
                () -> "fault %s, victim=%s, durationMillis=%d".formatted(fault, victim, durationNanos / 1_000_000));
        Runnable endDisturbance = fault.disturbsRequests() ? cluster.beginDisturbance() : () -> {};
        Runnable endReadDisturbance = beginReadDisturbance(fault, victim);
        Runnable endAction = beginFault(fault, victim);
        ActiveFault active = new ActiveFault(fault, () -> {
            environment.trace(() -> "end of %s, victim=%s".formatted(fault, victim));
            endAction.run();
            endDisturbance.run();
            endReadDisturbance.run();
        });
        activeFaults.add(active);
        environment.scheduler.schedule(durationNanos, () -> {
            if (!areDurationsIgnored) {
                endFault(active);
            }
        });
    }

    public boolean hasActiveFault() {
        return !activeFaults.isEmpty();
    }

    /** Ends the faults that {@code filter} selects. The others last until a later call ends them. */
    public void endFaults(Predicate<Fault> filter) {
        areDurationsIgnored = true;
        List.copyOf(activeFaults).stream()
                .filter(active -> filter.test(active.fault))
                .forEach(this::endFault);
    }

    /** Whether no steady fault blocks the requests to {@code machine}. */
    public boolean isReachable(StorageMachine machine) {
        return network.isReachable(machine);
    }

    private void endFault(ActiveFault active) {
        if (activeFaults.remove(active)) {
            active.endAction.run();
        }
    }

    /** Omits the faults that choose their own links or client, and record those. */
    private Runnable beginReadDisturbance(Fault fault, StorageMachine victim) {
        ReadDisturbances disturbances = cluster.readDisturbances;
        BiPredicate<Endpoint, Endpoint> isVictim = (_, node) -> node.equals(victim.getEndpoint());
        return switch (fault) {
            case PAUSE_NODE, BLOCK_RPC_PORT, DROP_CLIENT_TRAFFIC, FAILED_READS, FAILED_OPENS ->
                disturbances.beginDisturbance(isVictim, Duration.ZERO);
            case SLOW_DISK -> disturbances.beginDisturbance(isVictim, Duration.ofMillis(DiskFaults.MAX_LATENCY_MILLIS));
            case UNRELIABLE_NETWORK ->
                disturbances.beginDisturbance((_, _) -> true, Duration.ofMillis(NetworkFaults.MAX_DELAY_MILLIS));
            default -> () -> {};
        };
    }

    private Runnable pauseClient(Client client) {
        Runnable endDisturbance = cluster.readDisturbances.beginDisturbance(
                (reader, _) -> reader.equals(client.getEndpoint()), Duration.ZERO);
        Runnable resume = ProcessFaults.pauseLoop(client.getLoop());
        return () -> {
            resume.run();
            endDisturbance.run();
        };
    }

    /** Returns the action that ends the fault. */
    private Runnable beginFault(Fault fault, StorageMachine victim) {
        return switch (fault) {
            case KILL_NODE -> processes.stopMachines(List.of(victim), StorageMachine.StopKind.KILL);
            case KILL_REPLICA_SET -> processes.stopMachines(target.listCurrentMembers(), StorageMachine.StopKind.KILL);
            case POWER_LOSS -> processes.stopMachines(List.of(victim), StorageMachine.StopKind.POWER_LOSS);
            case CRASH_INSIDE_DISK_TASK -> beginIf(victim.isRunning(), () -> disks.haltDisk(victim));
            case CRASH_DURING_RECOVERY -> beginIf(!victim.isDestroyed(), () -> disks.haltRecovery(victim));
            case TOTAL_POWER_LOSS -> processes.cutAllPower();
            case STOP_SAFE_NODE -> processes.stopSafeNodes();
            case START_RETIRED_NODE -> runOnce(processes::startRetiredNodes);
            case CHANGE_RELEASE -> processes.changeRelease(victim);
            case PAUSE_NODE -> beginIf(victim.isRunning(), () -> ProcessFaults.pauseLoop(victim.getLoop()));
            case PAUSE_CLIENT -> pauseClient(environment.pickElement(clients));
            case ISOLATE_NODE -> network.isolateMachine(victim);
            case ISOLATE_REPLICA_SET -> network.isolateWithClient(target.listCurrentMembers());
            case PARTITION -> network.partitionRandomly(false);
            case ONE_WAY_PARTITION -> network.partitionRandomly(true);
            case BLOCK_RPC_PORT -> network.blockRpcPort(victim);
            case CUT_LEDGER_LINKS -> network.cutLedgerLinks(target.listCurrentMembers());
            case CUT_CLIENT_LINKS -> network.cutClientLinks(target.listCurrentMembers());
            case DROP_PROBE_DATAGRAMS -> network.dropProbeDatagrams();
            case REPLAY_PROBE_DATAGRAMS -> network.replayProbeDatagrams();
            case UNRELIABLE_NETWORK -> network.degradeNetwork();
            case HOLD_OLD_MAP -> network.holdOldMaps();
            case DROP_SYNC -> network.dropSyncRequests(victim);
            case DROP_CLIENT_TRAFFIC -> network.dropInbound(victim, BlobRequest.class);
            case DROP_REPLICATION -> network.dropReplication(victim);
            case SLOW_DISK -> disks.slowDisk(victim);
            // No process can format a directory without space.
            case FULL_DISK -> beginIf(victim.isRunning(), () -> DiskFaults.fillDisk(victim));
            case FAILED_FSYNC -> beginIf(victim.isRunning(), () -> DiskFaults.failFsync(victim));
            case FAILED_READS -> disks.failReads(victim, target.pickDigest());
            case FAILED_OPENS -> disks.failOpens(victim);
            case CLOCK_JUMP -> runOnce(() -> processes.shiftClocks(victim));
            case KILL_LEDGER_MEMBER -> ProcessFaults.killMembers(List.of(processes.pickMember()));
            case KILL_LEDGER ->
                ProcessFaults.killMembers(
                        environment.pickElements(cluster.log.listMembers(), environment.random.nextInt(2, 6)));
            case PAUSE_LEDGER_LEADER -> processes.pauseMember();
            case ELECTION -> runOnce(cluster.log::electLeader);
            case REPLACE_LEDGER_MEMBER -> runOnce(() -> cluster.log.replaceMember(processes.pickMember()));
            case EMPTY_DISK -> startAfter(victim, victim::wipeDisk);
            case OLD_DISK -> startAfter(victim, victim::restoreBackup);
            case DESTROY_MACHINE -> runOnce(victim::destroy);
            case DUPLICATE_PROCESS -> processes.duplicateProcess(victim);
            case CORRUPT_SUMMARY -> runOnce(() -> victim.getDisk().flipRandomBit(name -> name.endsWith(".summary")));
            case CORRUPT_COPIES -> runOnce(() -> disks.corruptCopies(target.pickDigest()));
            case CORRUPT_ALL_COPIES ->
                runOnce(() -> cluster.listMachines()
                        .forEach(machine -> machine.getDirectory().corruptCopy(target.getDigest())));
            case DROP_RECORDS -> disks.dropRecords(target.pickDigest());
        };
    }

    private static Runnable beginIf(boolean isApplicable, Supplier<Runnable> beginAction) {
        return isApplicable ? beginAction.get() : () -> {};
    }

    private static Runnable runOnce(Runnable action) {
        action.run();
        return () -> {};
    }

    private static Runnable startAfter(StorageMachine victim, Runnable stopAction) {
        stopAction.run();
        return victim::start;
    }
}
