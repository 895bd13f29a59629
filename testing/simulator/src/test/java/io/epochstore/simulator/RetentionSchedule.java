package io.epochstore.simulator;

import io.epochstore.client.Evidence;
import io.epochstore.client.GetResult;
import io.epochstore.client.PutResult;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.codec.NestedValue;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.NamespaceArguments;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterShape;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.Invariant;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.simulator.driver.Client;
import io.epochstore.testkit.SimulatedLoop;
import io.epochstore.testkit.SimulatedNetwork;
import io.epochstore.testkit.SimulatedTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The races of retention that random runs rarely reach. The members of partition 0 are called A, B and C here. */
final class RetentionSchedule {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final String NAMESPACE = "x";

    /** A write of such a blob begins with a commit. */
    private static final int LARGE_BLOB_BYTES = Limits.MAX_INLINE_BYTES + 1;

    static final Map<String, Consumer<RetentionSchedule>> SCHEDULES = new TreeMap<>(Map.ofEntries(
            Map.entry(
                    "a member syncs while its peers verify a copy for a new claim",
                    RetentionSchedule::syncDuringVerification),
            Map.entry(
                    "the last claim of a copy ends while another is pending", RetentionSchedule::endClaimDuringAppend),
            Map.entry("a former member releases a claim that a member lacks", RetentionSchedule::releaseLackingClaim),
            Map.entry("two members miss a new generation", RetentionSchedule::missGeneration),
            Map.entry(
                    "a member pulls the claims of a namespace that its map lacks",
                    RetentionSchedule::pullUnknownNamespace),
            Map.entry("the claim of a damaged copy ends", RetentionSchedule::endDamagedCopy),
            Map.entry("one of two copies is damaged in an expiring namespace", RetentionSchedule::checkTwoCopies),
            Map.entry("a member misses a renewal", RetentionSchedule::missRenewal),
            Map.entry("a recovery forgets a cutoff", RetentionSchedule::forgetCutoff),
            Map.entry("a recovery forgets a purge", RetentionSchedule::forgetPurge),
            Map.entry("a recovery forgets a longer retention", RetentionSchedule::forgetLongerRetention),
            Map.entry("a recovery forgets a namespace", RetentionSchedule::forgetNamespace),
            Map.entry("a peer sends a false cutoff", RetentionSchedule::sendFalseCutoff)));

    private final Environment environment;
    private final Simulation simulation;
    private final Cluster cluster;
    private final Client client;
    private final StorageMachine memberA;
    private final StorageMachine memberB;
    private final StorageMachine memberC;
    private final List<Runnable> filterRemovals = new ArrayList<>();

    private RetentionSchedule(Environment environment) {
        this.environment = environment;
        Settings settings = Settings.DEFAULTS
                .withValue("retention_tick", "200ms")
                .withValue("undo_period", "400ms")
                .withValue("scrub_rate", "0");
        simulation = new Simulation(environment, new ClusterShape(4, 0, 4, 3, 1, settings));
        cluster = simulation.cluster;
        client = new Client(cluster, simulation.checkers, "client");
        ReplicaSet members = cluster.getMap().getAssignment(0).current();
        memberA = cluster.getMachine(members.getNodeId(0));
        memberB = cluster.getMachine(members.getNodeId(1));
        memberC = cluster.getMachine(members.getNodeId(2));
        changeNamespace(OperationType.CREATE_NAMESPACE, NamespaceArguments.of(NAMESPACE));
    }

    static RunResult runSchedule(String name) {
        return RunResult.runScript(1, null, environment -> {
            var schedule = new RetentionSchedule(environment);
            SCHEDULES.get(name).accept(schedule);
            schedule.removeFilters();
            schedule.cluster.listMachines().forEach(StorageMachine::resetDiskLatency);
            schedule.simulation.recoverAndAudit(schedule.client::isIdle);
        });
    }

    private void syncDuringVerification() {
        Digest digest = saveBlob(Namespace.DEFAULT_NAME, LARGE_BLOB_BYTES);
        memberA.setDiskLatency(800, 800);
        memberB.setDiskLatency(800, 800);
        dropMessages(BlobRequest.Write.class, memberC);
        client.putBlob(NAMESPACE, digest, _ -> {});
        runMillis(20);
        memberC.restart();
        runMillis(500);
        dropPullsOfMemberC();
        runMillis(5000);
    }

    private void endClaimDuringAppend() {
        Digest digest = saveBlob(NAMESPACE, LARGE_BLOB_BYTES);
        changeNamespace(OperationType.DELETE_NAMESPACE, NamespaceArguments.of(NAMESPACE));
        runMillis(2000);
        memberA.setDiskLatency(3000, 3000);
        client.putBlob(digest, _ -> {});
        waitForDeletion();
        runMillis(10_000);
    }

    /** Only C stores the first write of the claim. It is saved on A and B once C has left. */
    private void releaseLackingClaim() {
        Digest digest = saveBlob(Namespace.DEFAULT_NAME, 16);
        // They put the two claims into different pages of the release.
        IntStream.range(0, 300).forEach(_ -> client.putBlob(createBlob(8), _ -> {}));
        waitForClient();
        dropMessages(BlobRequest.Write.class, memberA);
        dropMessages(BlobRequest.Write.class, memberB);
        dropMessages(BlobRequest.Forward.class, memberC);
        dropMessages(SyncRequest.PullLogs.class, memberC);
        client.putBlob(NAMESPACE, digest, _ -> {});
        waitForClient();
        drainMemberC();
        removeFilters();

        StorageMachine newMember = cluster.listMachines().stream()
                .filter(machine -> !List.of(memberA, memberB, memberC).contains(machine))
                .findFirst()
                .orElseThrow();
        dropMessages(BlobRequest.Write.class, newMember);
        addFilter((source, _, message) ->
                source.equals(newMember.getEndpoint()) && message instanceof SyncRequest.PullLogs);
        Runnable deliverLastPage = environment.addFilter((_, _, message) -> message
                        instanceof SyncRequest.ConfirmHeld confirm
                && confirm.entries().stream().anyMatch(entry -> !entry.claim().isDefault()));
        client.putBlob(NAMESPACE, digest, _ -> {});
        simulation.operator.submitOperation(
                cluster.log.findLeader(), OperationType.RETIRE, List.of(memberC.getName()), _ -> {});
        runMillis(8000);
        deliverLastPage.run();
        simulation.waitUntil("the release", TIMEOUT, () -> !memberC.holdsCopy(digest));
    }

    /** A and B are first cut off with the client. Then their probes are answered, before the new map is overdue. */
    private void missGeneration() {
        Digest digest = saveBlob(NAMESPACE, 16);
        List<Endpoint> staleNodes = List.of(memberA.getEndpoint(), memberB.getEndpoint());
        addFilter((_, target, message) -> message instanceof Response.MapUpdate
                && (staleNodes.contains(target) || target.equals(client.getEndpoint())));
        Set<Endpoint> minority = Set.of(memberA.getEndpoint(), memberB.getEndpoint(), client.getEndpoint());
        Runnable reconnect = environment.network.blockLinks(
                (source, target) -> minority.contains(source) != minority.contains(target));
        dropMessages(BlobRequest.class, memberC);
        changeNamespace(OperationType.OPEN_GENERATION, NamespaceArguments.of(NAMESPACE));
        simulation.waitUntil(
                "the fence",
                TIMEOUT,
                () -> cluster.log.getState().retention().fencedEpoch()
                        >= cluster.getMap().namespaces().getFenceEpoch());
        runMillis(10);
        client.findMissing(NAMESPACE, List.of(digest), Evidence.INDEX);
        runMillis(2000);
        reconnect.run();
        for (int count = 0; count < 30; count++) {
            client.putBlob(NAMESPACE, digest, _ -> {});
            runMillis(100);
        }
    }

    private void pullUnknownNamespace() {
        addFilter(
                (_, target, message) -> message instanceof Response.MapUpdate && target.equals(memberC.getEndpoint()));
        dropMessages(BlobRequest.Write.class, memberC);
        changeNamespace(OperationType.CREATE_NAMESPACE, NamespaceArguments.of("y"));
        saveBlob("y", 16);
        removeFilters();
        restartMemberA();
    }

    private void endDamagedCopy() {
        Digest digest = saveBlob(NAMESPACE, 16);
        List.of(memberA, memberB, memberC)
                .forEach(member -> member.getDirectory().corruptCopy(digest));
        client.getBlob(digest, _ -> {});
        changeNamespace(OperationType.DELETE_NAMESPACE, NamespaceArguments.of(NAMESPACE));
        waitForDeletion();
        runMillis(1000);
    }

    private void checkTwoCopies() {
        changeNamespace(
                OperationType.CREATE_NAMESPACE,
                NamespaceArguments.of("y").withRetention(Duration.ofHours(1).toNanos()));
        dropMessages(BlobRequest.Write.class, memberC);
        addFilter((source, _, message) ->
                source.equals(memberC.getEndpoint()) && message instanceof SyncRequest.FetchBlobs);
        Digest digest = saveBlob("y", 16);
        memberB.getDirectory().corruptCopy(digest);
        runMillis(1);
        client.findMissing("y", List.of(digest), Evidence.CONTENT);
        waitForClient();
    }

    /** C pulls the renewal only after a further generation has closed it. */
    private void missRenewal() {
        Digest digest = saveBlob(NAMESPACE, 16);
        changeNamespace(OperationType.OPEN_GENERATION, NamespaceArguments.of(NAMESPACE));
        dropMessages(BlobRequest.class, memberC);
        dropPullsOfMemberC();
        client.findMissing(NAMESPACE, List.of(digest), Evidence.INDEX);
        waitForClient();
        changeNamespace(OperationType.OPEN_GENERATION, NamespaceArguments.of(NAMESPACE));
        removeFilters();
        restartMemberA();
    }

    /** The stores keep a cutoff that is two generations ahead of the backup. */
    private void forgetCutoff() {
        LedgerState backup = cluster.log.getState();
        Digest digest = saveBlob(NAMESPACE, 16);
        changeNamespace(OperationType.OPEN_GENERATION, NamespaceArguments.of(NAMESPACE));
        changeNamespace(OperationType.OPEN_GENERATION, NamespaceArguments.of(NAMESPACE));
        runMillis(4000);
        long generation = cluster.getMap().namespaces().findByName(NAMESPACE).openGeneration();
        changeNamespace(OperationType.SWEEP, NamespaceArguments.of(NAMESPACE).withGeneration(generation));
        recoverAndWrite(backup, digest);
    }

    private void forgetPurge() {
        LedgerState backup = cluster.log.getState();
        Digest digest = saveBlob(NAMESPACE, 16);
        simulation.operator.purgeDigest(digest);
        simulation.waitUntil(
                "the purge", TIMEOUT, () -> cluster.getMap().namespaces().isPurged(digest));
        recoverAndWrite(backup, digest);
    }

    /** The operator takes several of the backup's retentions to repeat the change. */
    private void forgetLongerRetention() {
        NamespaceArguments arguments = NamespaceArguments.of("y");
        changeNamespace(
                OperationType.CREATE_NAMESPACE,
                arguments.withRetention(Duration.ofSeconds(2).toNanos()));
        LedgerState backup = cluster.log.getState();
        NamespaceArguments extension =
                arguments.withRetention(Duration.ofHours(1).toNanos());
        changeNamespace(OperationType.UPDATE_NAMESPACE, extension);
        Digest digest = saveBlob("y", 16);
        cluster.log.recoverFromBackup(backup);
        runMillis(20_000);
        changeNamespace(OperationType.UPDATE_NAMESPACE, extension);
        simulation.operator.changeSetting(Setting.DELETION_PAUSED, "0");
        runMillis(20_000);
        client.getBlob(
                digest,
                result -> Invariant.RETENTION_PERIOD.require(
                        result instanceof GetResult.Found, () -> "a read within the retention has " + result));
    }

    /** The final audit reads the blob, whose claim a drain has moved while no map had its namespace. */
    private void forgetNamespace() {
        LedgerState backup = cluster.log.getState();
        changeNamespace(OperationType.CREATE_NAMESPACE, NamespaceArguments.of("y"));
        saveBlob("y", 16);
        cluster.log.recoverFromBackup(backup);
        runMillis(5000);
        drainMemberC();
    }

    /** C knows of a newer epoch when it loses the ledger, and only a faulty process at B's address answers with a map. */
    private void sendFalseCutoff() {
        saveBlob(NAMESPACE, 16);
        ClusterMap map = cluster.getMap();
        Endpoint victim = memberC.getEndpoint();
        addFilter((source, target, message) -> message instanceof Response.MapUpdate
                && target.equals(victim)
                && (memberB.isRunning() || !source.equals(memberB.getEndpoint())));
        simulation.operator.changeSetting(Setting.SCRUB_RATE, "1KiB");
        runMillis(1000);
        filterRemovals.add(environment.network.blockLinks((source, target) ->
                source.equals(victim) && cluster.log.listEndpoints().contains(target)));
        runMillis(3000);

        long epoch = map.epoch() + 1;
        Namespace swept =
                map.namespaces().findByName(NAMESPACE).withOpenGeneration(epoch).withCutoff(epoch);
        var delta =
                new MapDelta(epoch, List.of(), List.of(), List.of(), null, null, 0, List.of(swept), new TreeMap<>());
        var update = new Response.MapUpdate(epoch, NestedValue.EMPTY, List.of(MapDelta.CODEC.encode(delta)));
        memberB.stop(StorageMachine.StopKind.KILL);
        SimulatedLoop faultyLoop = environment.scheduler.createLoop();
        SimulatedTransport faultyPeer = environment.network.attach(memberB.getEndpoint(), faultyLoop);
        faultyPeer.setRequestHandler((request, responder) -> {
            if (request instanceof Request.GetMap) {
                responder.accept(update);
            }
        });
        var announcement = new Request.AnnounceMap(epoch, memberB.getEndpoint());
        faultyPeer.sendRequest(victim, Lane.INTERACTIVE, announcement, TIMEOUT.toNanos(), _ -> {});
        runMillis(10_000);
        faultyLoop.kill();
        memberB.start();
    }

    /** The nodes have the time to apply what the recovery then forgets. */
    private void recoverAndWrite(LedgerState backup, Digest digest) {
        runMillis(3000);
        cluster.log.recoverFromBackup(backup);
        runMillis(5000);
        writeBlob(NAMESPACE, digest);
        client.getBlob(digest, _ -> {});
    }

    private void drainMemberC() {
        int nodeId = cluster.getMap().findNode(memberC.getName()).id();
        simulation.operator.submitOperation(
                cluster.log.findLeader(), OperationType.DRAIN, List.of(memberC.getName()), _ -> {});
        simulation.waitUntil(
                "the drain", TIMEOUT, () -> cluster.getMap().getNode(nodeId).state() == NodeState.DRAINED);
    }

    /** Ends the current set, so that every member reports a synced epoch. */
    private void restartMemberA() {
        runMillis(3000);
        memberA.restart();
        runMillis(5000);
    }

    private Digest createBlob(int size) {
        return environment.createBlob(size, digest -> cluster.getMap().getPartition(digest) == 0);
    }

    private Digest saveBlob(String namespaceName, int size) {
        Digest digest = createBlob(size);
        writeBlob(namespaceName, digest);
        return digest;
    }

    /** Returns once the members have had the time to pull each other's logs. */
    private void writeBlob(String namespaceName, Digest digest) {
        client.putBlob(
                namespaceName,
                digest,
                result -> Invariant.LIVENESS.require(result instanceof PutResult.Saved, result::toString));
        runMillis(4000);
    }

    private void changeNamespace(OperationType type, NamespaceArguments arguments) {
        NamespaceTable oldTable = cluster.getMap().namespaces();
        simulation.operator.submitNamespaceOperation(cluster.log.findLeader(), type, arguments);
        simulation.waitUntil(
                type + " is applied",
                TIMEOUT,
                () -> !cluster.getMap().namespaces().equals(oldTable));
        runMillis(100);
    }

    private void waitForDeletion() {
        simulation.waitUntil(
                "the deletion", TIMEOUT, () -> cluster.getMap().namespaces().findByName(NAMESPACE) == null);
    }

    private void waitForClient() {
        simulation.waitUntil("the client is idle", TIMEOUT, client::isIdle);
    }

    private void dropMessages(Class<?> type, StorageMachine receiver) {
        addFilter((_, target, message) -> target.equals(receiver.getEndpoint()) && type.isInstance(message));
    }

    private void dropPullsOfMemberC() {
        addFilter((source, _, message) ->
                source.equals(memberC.getEndpoint()) && message instanceof SyncRequest.PullLogs);
    }

    private void addFilter(SimulatedNetwork.MessageFilter filter) {
        filterRemovals.add(environment.addFilter(filter));
    }

    private void removeFilters() {
        filterRemovals.forEach(Runnable::run);
        filterRemovals.clear();
    }

    private void runMillis(long millis) {
        environment.scheduler.runFor(Duration.ofMillis(millis));
    }
}
