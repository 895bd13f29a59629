package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.HealthCheck;
import io.epochstore.client.Evidence;
import io.epochstore.client.ExistenceResult;
import io.epochstore.client.GetResult;
import io.epochstore.client.PutResult;
import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.state.NamespaceArguments;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterShape;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.simulator.driver.Client;
import io.epochstore.store.index.CopyState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R7: a blob that a client keeps checking must outlast outages and full disks, and all others must still end. */
class RenewalOutageTest {
    private static final Duration RETENTION = Duration.ofSeconds(40);
    private static final Duration UNDO_PERIOD = Duration.ofSeconds(20);
    private static final Duration DETECTION_TIME = Duration.ofSeconds(5);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final String NAMESPACE = "x";
    private static final int BLOB_BYTES = 60_000;
    private static final int RESERVE_BYTES = 4096;

    private final Environment environment = new Environment(1, null);
    private final Simulation simulation = new Simulation(
            environment,
            new ClusterShape(
                    6,
                    0,
                    3,
                    3,
                    1,
                    Settings.DEFAULTS
                            .withValue("retention_tick", "1s")
                            .withValue("undo_period", UNDO_PERIOD.toSeconds() + "s")));
    private final Cluster cluster = simulation.cluster;
    private final Client client = new Client(cluster, simulation.checkers, "client");
    private final List<StorageMachine> homes = listMembers();
    private final List<StorageMachine> others = cluster.listMachines().stream()
            .filter(machine -> !homes.contains(machine))
            .toList();

    @Test
    void outageOfAllReplicasExpiresNoCheckedBlob() {
        createNamespace(RETENTION);
        Digest digest = saveBlob();
        Digest unusedDigest = saveBlob();
        stopMachines(homes);
        checkFor(RETENTION.multipliedBy(2), digest);
        assertThat(listCheckCodes()).contains("EXPIRY_HELD");

        homes.forEach(StorageMachine::start);
        checkFor(RETENTION.multipliedBy(2), digest);
        assertThat(listCheckCodes()).doesNotContain("EXPIRY_HELD");
        assertThat(readBlob(digest)).isInstanceOf(GetResult.Found.class);
        assertThat(readBlob(unusedDigest)).isInstanceOf(GetResult.NotFound.class);
    }

    @Test
    void outageOfTheOnlyTwoHoldersExpiresNoCheckedBlob() {
        createNamespace(RETENTION);
        StorageMachine pausedHome = homes.getFirst();
        List<StorageMachine> holders = homes.subList(1, 3);
        Digest digest =
                environment.createBlob(BLOB_BYTES, candidate -> cluster.getMap().getPartition(candidate) == 0);
        environment.network.isolate(pausedHome.getEndpoint());
        assertThat(this.<PutResult>awaitResult(callback -> client.putBlob(NAMESPACE, digest, callback)))
                .isInstanceOf(PutResult.Saved.class);
        stopMachines(holders);
        environment.network.reconnect(pausedHome.getEndpoint());
        checkFor(RETENTION.multipliedBy(2), digest);
        assertThat(pausedHome.holdsCopy(digest)).isFalse();
        assertThat(listCheckCodes()).contains("EXPIRY_HELD");

        holders.forEach(StorageMachine::start);
        checkFor(RETENTION, digest);
        assertThat(listCheckCodes()).doesNotContain("EXPIRY_HELD");
        assertThat(readBlob(digest)).isInstanceOf(GetResult.Found.class);
    }

    @Test
    void declaredLossOfTwoReplicasEndsTheHold() {
        createNamespace(RETENTION);
        Digest digest = saveBlob();
        List<StorageMachine> lostHomes = homes.subList(0, 2);
        stopMachines(lostHomes);
        environment.scheduler.runFor(RETENTION);
        assertThat(listCheckCodes()).contains("EXPIRY_HELD");

        simulation.operator.submitOperation(
                cluster.log.findLeader(),
                OperationType.DECLARE_LOSS,
                lostHomes.stream().map(StorageMachine::getName).toList(),
                _ -> {});
        environment.scheduler.runFor(RETENTION.multipliedBy(2));
        assertThat(listCheckCodes()).doesNotContain("EXPIRY_HELD");
        assertThat(readBlob(digest)).isInstanceOf(GetResult.NotFound.class);
    }

    @Test
    void outageHoldsASweepAndAShorterRetentionButNoDeletionOrPurge() {
        createNamespace(Duration.ofHours(1));
        submitOperation(OperationType.CREATE_NAMESPACE, NamespaceArguments.of("y"));
        Digest digest = saveBlob();
        submitSweep();
        submitOperation(
                OperationType.UPDATE_NAMESPACE, NamespaceArguments.of(NAMESPACE).withRetention(RETENTION.toNanos()));
        submitOperation(OperationType.DELETE_NAMESPACE, NamespaceArguments.of("y"));
        stopMachines(homes);
        Digest purgedDigest = environment.createBlob(16);
        simulation.operator.purgeDigest(purgedDigest);
        environment.scheduler.runFor(UNDO_PERIOD.multipliedBy(2));

        assertThat(cluster.getMap().namespaces().findByName("y")).isNull();
        assertThat(cluster.getMap().namespaces().isPurged(purgedDigest)).isTrue();
        assertThat(simulation.operator.fetchClusterStatus().orElseThrow().operations())
                .filteredOn(operation -> !operation.typeName().equals("purge"))
                .hasSize(2)
                .allMatch(operation -> operation.state() == OperationState.BLOCKED);

        // The rest of the undo period remains, for a root that could not be renewed.
        homes.forEach(StorageMachine::start);
        checkFor(DETECTION_TIME, digest);
        waitForOperations();
        assertThat(readBlob(digest)).isInstanceOf(GetResult.Found.class);
    }

    @ParameterizedTest(name = "restartsPeer={0}")
    @ValueSource(booleans = {false, true})
    void oneAbsentNodeOrAMissingCoverHoldsNothing(boolean restartsPeer) {
        createNamespace(RETENTION);
        Digest digest = saveBlob();
        stopMachines(homes.subList(0, 1));
        if (restartsPeer) {
            homes.get(1).restart();
        }
        environment.scheduler.runFor(RETENTION.multipliedBy(9).dividedBy(8).plus(DETECTION_TIME));
        assertThat(listCheckCodes().contains("NO_COVER")).isEqualTo(restartsPeer);
        assertThat(homes.get(2).getStore().getCopyState(digest)).isEqualTo(CopyState.ABSENT);
    }

    @Test
    void fullClusterRenewsTheBlobsOfHomesAndOfSubstitutesAndExpiresOthers() {
        createNamespace(RETENTION);
        Digest oldDigest = saveBlob();
        Digest unusedDigest = saveBlob();
        limitFreeSpace(others, 3 * BLOB_BYTES / 2);
        fillDisks(homes);
        assertThat(listMembers()).containsExactlyInAnyOrderElementsOf(others);
        Digest newDigest = saveBlob();
        fillDisks(others);

        checkFor(RETENTION.multipliedBy(2), oldDigest, newDigest);
        assertThat(readBlob(oldDigest)).isInstanceOf(GetResult.Found.class);
        assertThat(readBlob(newDigest)).isInstanceOf(GetResult.Found.class);
        assertThat(readBlob(unusedDigest)).isInstanceOf(GetResult.NotFound.class);
    }

    @Test
    void writeThatAFullClusterRefusesKeepsItsBlobFromExpiring() {
        createNamespace(RETENTION);
        Digest[] oldDigests = {saveBlob(), saveBlob()};
        limitFreeSpace(others, 3 * BLOB_BYTES / 2);
        fillDisks(homes);
        Digest digest = saveBlob();
        fillDisks(others);

        long endNanos = environment.readNanos() + 2 * RETENTION.toNanos();
        while (environment.readNanos() < endNanos) {
            assertThat(this.<PutResult>awaitResult(callback -> client.putBlob(NAMESPACE, digest, callback)))
                    .isNotInstanceOf(PutResult.Saved.class);
            checkFor(Duration.ofSeconds(1), oldDigests);
        }
        assertThat(cluster.listIntactHolders(digest)).containsExactlyInAnyOrderElementsOf(others);
    }

    @Test
    void fullClusterIsMarkedAndSwept() {
        createNamespace(Duration.ZERO);
        Digest digest = saveBlob();
        Digest unusedDigest = saveBlob();
        limitFreeSpace(others, 3 * BLOB_BYTES / 2);
        fillDisks(homes);
        fillDisks(others);

        submitSweep();
        assertThat(checkBlobs(digest)).isEqualTo(new ExistenceResult.Checked(List.of(), List.of()));
        waitForOperations();
        assertThat(readBlob(digest)).isInstanceOf(GetResult.Found.class);
        assertThat(readBlob(unusedDigest)).isInstanceOf(GetResult.NotFound.class);
    }

    private void createNamespace(Duration retention) {
        NamespaceArguments arguments = NamespaceArguments.of(NAMESPACE);
        submitOperation(
                OperationType.CREATE_NAMESPACE,
                retention.isZero() ? arguments : arguments.withRetention(retention.toNanos()));
    }

    private void submitSweep() {
        submitOperation(OperationType.OPEN_GENERATION, NamespaceArguments.of(NAMESPACE));
        waitForOperations();
        long generation = cluster.getMap().namespaces().findByName(NAMESPACE).openGeneration();
        submitOperation(OperationType.SWEEP, NamespaceArguments.of(NAMESPACE).withGeneration(generation));
    }

    private void submitOperation(OperationType type, NamespaceArguments arguments) {
        long lastId = cluster.log.getState().lastOperationId();
        simulation.operator.submitNamespaceOperation(cluster.log.findLeader(), type, arguments);
        simulation.waitUntil(
                type + " is accepted", TIMEOUT, () -> cluster.log.getState().lastOperationId() > lastId);
        environment.scheduler.runFor(Duration.ofMillis(100));
    }

    private void waitForOperations() {
        simulation.waitUntil(
                "the operations are done",
                TIMEOUT,
                () -> cluster.log.getState().listActiveOperations().isEmpty());
        environment.scheduler.runFor(Duration.ofSeconds(1));
    }

    private void stopMachines(List<StorageMachine> machines) {
        machines.forEach(machine -> machine.stop(StorageMachine.StopKind.KILL));
    }

    /** Also leaves the store's reserve, which renewals use. */
    private void limitFreeSpace(List<StorageMachine> machines, long freeBytes) {
        for (StorageMachine machine : machines) {
            machine.getDisk().setCapacityBytes(machine.getDisk().getAllocatedBytes() + RESERVE_BYTES + freeBytes);
        }
        environment.scheduler.runFor(DETECTION_TIME);
    }

    private void fillDisks(List<StorageMachine> machines) {
        limitFreeSpace(machines, 0);
        simulation.waitUntil(
                "the nodes are full",
                TIMEOUT,
                () -> machines.stream()
                        .allMatch(machine ->
                                cluster.getMap().findNode(machine.getName()).isFull()));
        environment.scheduler.runFor(DETECTION_TIME);
    }

    private Digest saveBlob() {
        Digest digest =
                environment.createBlob(BLOB_BYTES, candidate -> cluster.getMap().getPartition(candidate) == 0);
        assertThat(this.<PutResult>awaitResult(callback -> client.putBlob(NAMESPACE, digest, callback)))
                .isInstanceOf(PutResult.Saved.class);
        environment.scheduler.runFor(Duration.ofSeconds(1));
        return digest;
    }

    private void checkFor(Duration duration, Digest... digests) {
        long endNanos = environment.readNanos() + duration.toNanos();
        while (environment.readNanos() < endNanos) {
            checkBlobs(digests);
            environment.scheduler.runFor(Duration.ofSeconds(2));
        }
    }

    private ExistenceResult checkBlobs(Digest... digests) {
        return awaitResult(callback -> client.findMissing(NAMESPACE, List.of(digests), Evidence.INDEX, callback));
    }

    private GetResult readBlob(Digest digest) {
        return awaitResult(callback -> client.getBlob(digest, callback));
    }

    private <T> T awaitResult(Consumer<Consumer<T>> call) {
        AtomicReference<T> result = new AtomicReference<>();
        call.accept(result::set);
        simulation.waitUntil("the client has a result", TIMEOUT, () -> result.get() != null);
        return result.get();
    }

    private List<String> listCheckCodes() {
        return simulation.operator.fetchClusterStatus().orElseThrow().checks().stream()
                .map(HealthCheck::code)
                .toList();
    }

    private List<StorageMachine> listMembers() {
        return cluster.getMap().getAssignment(0).current().listNodeIds().stream()
                .map(cluster::getMachine)
                .toList();
    }
}
