package io.epochstore.simulator;

import io.epochstore.client.PutResult;
import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.state.AdmissionEvidence;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.Move;
import io.epochstore.ledger.state.OperationRequest;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterShape;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.Invariant;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.simulator.driver.Client;
import io.epochstore.simulator.driver.RepairAudit;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Faults that last, after each of which the production planner and sync must restore the copies. {@link RepairAudit} checks that. */
final class RepairSchedule {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration DETECTION_TIME = Duration.ofSeconds(20);
    private static final int BLOB_COUNT = 8;

    /** The schedules by name. Each concerns partition 0. */
    static final Map<String, Consumer<RepairSchedule>> SCHEDULES = new TreeMap<>(Map.of(
            "the substitutes of two full homes fail in turn",
            schedule -> schedule.destroySubstitutes(2),
            "the substitute of a full home fails",
            schedule -> schedule.destroySubstitutes(1),
            "a substitute without space for a backfill gets an empty disk after its sources have restarted",
            RepairSchedule::wipeSubstitute,
            "a substitute of three full homes misses writes",
            RepairSchedule::missWritesOfSubstitutes,
            "a draining node restarts and a peer crashes",
            RepairSchedule::restartDrainingNode,
            "a home returns while all members of the superseded set are dead",
            RepairSchedule::returnHomeBehindClosedGate,
            "a substitute of two full homes enters maintenance",
            schedule -> schedule.maintainSubstitute(true),
            "a substitute enters maintenance while no node has space for a backfill",
            schedule -> schedule.maintainSubstitute(false),
            "a copy is damaged on a home whose file system is full",
            RepairSchedule::corruptFullHome,
            "a digest is declared lost while a home is in maintenance",
            RepairSchedule::declareLossInMaintenance));

    private final Environment environment;
    private final Simulation simulation;
    private final Cluster cluster;
    private final Client client;
    private final List<StorageMachine> homes;

    private RepairSchedule(Environment environment) {
        this.environment = environment;
        simulation = new Simulation(environment, new ClusterShape(3, 5, 3, 3, 1, Settings.DEFAULTS));
        cluster = simulation.cluster;
        client = new Client(cluster, simulation.checkers, "client");
        homes = getAssignment().current().listNodeIds().stream()
                .map(cluster::getMachine)
                .toList();
        // As if the racks permitted no other homes, and the waves of a drain had not reached the partition.
        cluster.log.setCommandFilter(command -> command instanceof Command.ApplyMoves moves
                ? new Command.ApplyMoves(
                        moves.timeMillis(),
                        moves.moves().stream()
                                .filter(move -> move.kind() != Move.Kind.REBALANCE && move.kind() != Move.Kind.EVACUATE)
                                .toList(),
                        moves.adoptedEpochs())
                : command);
        submitOperation(OperationType.ADD, listSpares());
        cluster.log
                .getState()
                .listActiveOperations()
                .forEach(add -> cluster.log
                        .findLeader()
                        .callAdmin(admin -> admin.cancelOperation(add.id(), "test", null, _ -> {})));
        writeBlobs(20_000);
        environment.scheduler.runFor(DETECTION_TIME);
    }

    static RunResult runSchedule(String name) {
        return RunResult.runScript(1, null, environment -> SCHEDULES.get(name).accept(new RepairSchedule(environment)));
    }

    private void destroySubstitutes(int fullHomeCount) {
        fillHomes(fullHomeCount);
        for (StorageMachine substitute : listSubstitutes()) {
            substitute.destroy();
            environment.scheduler.runFor(Duration.ofNanos(Settings.DEFAULTS.getValue(Setting.REPAIR_DELAY)));
            auditRepair();
        }
    }

    private void wipeSubstitute() {
        listSpares().forEach(RepairSchedule::limitSpace);
        fillHomes(2);
        StorageMachine substitute = listSubstitutes().getFirst();
        for (StorageMachine source : List.of(homes.getLast(), listSubstitutes().getLast())) {
            source.restart();
            auditRepair();
        }
        substitute.wipeDisk();
        limitSpace(substitute);
        substitute.start();
        auditRepair();
    }

    private void missWritesOfSubstitutes() {
        listSpares().forEach(RepairSchedule::limitSpace);
        fillHomes(3);
        Endpoint substitute = listSubstitutes().getFirst().getEndpoint();
        Runnable removeFilter = environment.addFilter(
                (source, target, message) -> (message instanceof BlobRequest && target.equals(substitute))
                        || (message instanceof SyncRequest.FetchBlobs && source.equals(substitute)));
        writeBlobs(16);
        environment.scheduler.runFor(TIMEOUT);
        removeFilter.run();
        auditRepair();
    }

    private void restartDrainingNode() {
        submitOperation(OperationType.DRAIN, homes.subList(0, 1));
        homes.getFirst().stop(StorageMachine.StopKind.KILL);
        writeBlobs(16);
        environment.scheduler.runFor(DETECTION_TIME);
        homes.getFirst().start();
        environment.scheduler.runFor(DETECTION_TIME);
        homes.getLast().stop(StorageMachine.StopKind.KILL);
        environment.scheduler.runFor(DETECTION_TIME);
        createAudit().awaitCopies();
    }

    /** No member of the superseded set adopts the second substitution, so P4 keeps the only live holder out of its slot. */
    private void returnHomeBehindClosedGate() {
        homes.getLast().stop(StorageMachine.StopKind.KILL);
        environment.scheduler.runFor(DETECTION_TIME);
        List<Integer> memberIds = getAssignment().current().listNodeIds();
        memberIds.forEach(id -> cluster.getMachine(id).stop(StorageMachine.StopKind.KILL));
        simulation.waitUntil(
                "the substitute is replaced",
                TIMEOUT,
                () -> !getAssignment().current().contains(memberIds.getLast()));
        homes.getLast().start();
        auditRepair();
    }

    private void maintainSubstitute(boolean hasSpace) {
        if (!hasSpace) {
            listSpares().forEach(RepairSchedule::limitSpace);
        }
        fillHomes(2);
        StorageMachine substitute = listSubstitutes().getFirst();
        submitOperation(OperationType.MAINTENANCE, List.of(substitute));
        auditRepair();
        NodeState state = cluster.getMap().findNode(substitute.getName()).state();
        Invariant.OPERATION_PROGRESS.require(
                (state == NodeState.MAINTENANCE) == hasSpace,
                () -> "%s has state=%s with hasSpace=%s".formatted(substitute, state, hasSpace));
    }

    private void corruptFullHome() {
        Digest digest = writeBlobs(16).getFirst();
        environment.scheduler.runFor(DETECTION_TIME);
        fillHomes(1);
        homes.getFirst().getDirectory().corruptCopy(digest);
        homes.getFirst().getStore().verifyBlob(digest, _ -> {});
        auditRepair();
    }

    private void declareLossInMaintenance() {
        submitOperation(OperationType.MAINTENANCE, homes.subList(0, 1));
        List<Digest> digests = List.of(new Digest(0, 0, 0, 0));
        cluster.log.injectCommand(new Command.SubmitOperation(
                0,
                new OperationRequest(OperationType.DECLARE_LOSS, List.of(), digests, "test", "", null, null),
                new AdmissionEvidence(new TreeMap<>(), new TreeMap<>(), digests)));
        auditRepair();
    }

    /** Writes blobs that each home refuses, and then blobs that only the substitutes are sent. */
    private void fillHomes(int homeCount) {
        for (StorageMachine home : homes.subList(0, homeCount)) {
            int oldCount = listSubstitutes().size();
            home.getDisk().setCapacityBytes(home.getDisk().getAllocatedBytes());
            writeBlobs(16);
            simulation.waitUntil(
                    home + " has a substitute", TIMEOUT, () -> listSubstitutes().size() > oldCount);
        }
        writeBlobs(16);
        auditRepair();
        Invariant.LIVENESS.require(
                listSubstitutes().size() == homeCount, () -> "full homes alone have caused a backfill");
    }

    /** Leaves space for the small blobs, but not for the partition. */
    private static void limitSpace(StorageMachine machine) {
        machine.getDisk().setCapacityBytes(machine.getDisk().getAllocatedBytes() + 100_000);
    }

    private List<Digest> writeBlobs(int size) {
        List<Digest> digests = Stream.generate(() ->
                        environment.createBlob(size, digest -> cluster.getMap().getPartition(digest) == 0))
                .limit(BLOB_COUNT)
                .toList();
        digests.forEach(digest -> client.putBlob(
                digest, result -> Invariant.LIVENESS.require(result instanceof PutResult.Saved, result::toString)));
        simulation.waitUntil("the writes end", TIMEOUT, client::isIdle);
        return digests;
    }

    private void submitOperation(OperationType type, List<StorageMachine> machines) {
        simulation.operator.submitOperation(
                cluster.log.findLeader(),
                type,
                machines.stream().map(StorageMachine::getName).toList(),
                _ -> {});
        environment.scheduler.runFor(Duration.ofSeconds(3));
    }

    private void auditRepair() {
        environment.scheduler.runFor(DETECTION_TIME);
        createAudit().awaitRepair();
    }

    private RepairAudit createAudit() {
        return new RepairAudit(cluster, simulation.checkers, simulation.operator, _ -> true);
    }

    private List<StorageMachine> listSpares() {
        return cluster.listMachines().stream()
                .filter(machine -> !homes.contains(machine))
                .toList();
    }

    private List<StorageMachine> listSubstitutes() {
        return getAssignment().deferredNodeIds().stream()
                .map(cluster::getMachine)
                .toList();
    }

    private Assignment getAssignment() {
        return cluster.getMap().getAssignment(0);
    }
}
