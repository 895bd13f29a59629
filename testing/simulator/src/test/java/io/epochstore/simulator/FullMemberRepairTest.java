package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.admin.api.HealthCheck;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.Move;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterShape;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.simulator.cluster.Violation;
import io.epochstore.simulator.driver.Client;
import io.epochstore.simulator.driver.RepairAudit;
import io.epochstore.testkit.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Homes of partition 0 are full or failed, and the only other node can replace just one of them. */
class FullMemberRepairTest {
    private static final Duration DETECTION_TIME = Duration.ofSeconds(30);
    private static final int BLOB_BYTES = 60_000;

    private final Environment environment = new Environment(1, null);
    private final Simulation simulation =
            new Simulation(environment, new ClusterShape(4, 0, 3, 3, 1, Settings.DEFAULTS));
    private final Cluster cluster = simulation.cluster;
    private final Client client = new Client(cluster, simulation.checkers, "client");
    private final List<StorageMachine> homes = listMembers();
    private final StorageMachine substitute = cluster.listMachines().stream()
            .filter(machine -> !homes.contains(machine))
            .findFirst()
            .orElseThrow();

    /** The substitute shares the rack of the third home, so no rebalance moves their slots to it. */
    private final List<StorageMachine> fullHomes = homes.stream()
            .filter(home -> !home.getRack().equals(substitute.getRack()))
            .toList();

    @Test
    void substituteCopiesTheWriteThatAFullMemberRefused() {
        fillDisk(substitute);
        fillDisk(fullHomes.getLast());
        Digest digest = saveBlob();
        replaceFirstHome();

        awaitCopies();
        assertThat(cluster.listIntactHolders(digest)).hasSize(3).contains(substitute);
    }

    @Test
    void substituteDoesNotBackfillIfTheFullMemberHasRefusedNoWrite() {
        Digest digest = saveBlob();
        fillDisk(substitute);
        fillDisk(fullHomes.getLast());
        replaceFirstHome();

        assertThat(getAssignment().deferredNodeIds()).hasSize(1);
        assertThat(cluster.listIntactHolders(digest)).containsExactlyInAnyOrderElementsOf(homes);
    }

    @Test
    void substituteBackfillsAThirdCopyThatFits() {
        Digest digest = saveBlob();
        fillDisk(fullHomes.getFirst());
        setFreeBytes(substitute, 4 * BLOB_BYTES);
        failLastHome();

        awaitCopies();
        assertThat(cluster.listIntactHolders(digest)).hasSize(3).contains(substitute);
    }

    /** No move that copies data is applied, as with a planner that orders no backfill. */
    @ParameterizedTest(name = "hasFullHolder={0}")
    @ValueSource(booleans = {true, false})
    void auditRequiresAThirdCopyExactlyIfItsBackfillFits(boolean hasFullHolder) {
        saveBlob();
        if (hasFullHolder) {
            fillDisk(fullHomes.getFirst());
        }
        cluster.log.setCommandFilter(command -> command instanceof Command.ApplyMoves moves
                ? new Command.ApplyMoves(
                        moves.timeMillis(),
                        moves.moves().stream()
                                .filter(move -> !hasFullHolder && move.kind() == Move.Kind.SUBSTITUTE)
                                .toList(),
                        moves.adoptedEpochs())
                : command);
        failLastHome();
        assertThat(getAssignment().deferredNodeIds()).hasSize(1);

        setFreeBytes(substitute, BLOB_BYTES - 1);
        awaitCopies();

        setFreeBytes(substitute, BLOB_BYTES);
        assertThatThrownBy(this::awaitCopies).isInstanceOf(Violation.class).hasMessageStartingWith("REPAIR: ");
    }

    @Test
    void substituteOfAFailedHomeKeepsItsSpaceForWritesUntilThePartitionFits() {
        List<Digest> oldDigests = saveBlobs(4);
        setFreeBytes(substitute, 3 * BLOB_BYTES);
        failLastHome();

        awaitCopies();
        assertThat(oldDigests)
                .allSatisfy(
                        digest -> assertThat(cluster.listIntactHolders(digest)).hasSize(2));
        assertThat(cluster.listIntactHolders(saveBlob())).hasSize(3).contains(substitute);
        assertThat(simulation.operator.fetchClusterStatus().orElseThrow().checks())
                .extracting(HealthCheck::code)
                .contains("REDUCED_REDUNDANCY");

        substitute.getDisk().setCapacityBytes(Long.MAX_VALUE);
        awaitCopies();
        assertThat(oldDigests)
                .allSatisfy(
                        digest -> assertThat(cluster.listIntactHolders(digest)).hasSize(3));
    }

    @Test
    void substituteIsBackfilledOnceDeletionsHaveMadeThePartitionFit() {
        List<Digest> digests = saveBlobs(4);
        setFreeBytes(substitute, 3 * BLOB_BYTES);
        failLastHome();

        digests.subList(0, 3).forEach(simulation.operator::purgeDigest);
        awaitCopies();
        environment.scheduler.runFor(DETECTION_TIME.multipliedBy(3));

        assertThat(cluster.listIntactHolders(digests.getLast())).hasSize(3).contains(substitute);
    }

    /** A backfill fetches every blob that the holders list, also one that no client was told is saved. */
    @Test
    void auditCountsUnsavedBlobsInTheSizeOfABackfill() {
        Digest savedDigest = saveBlob();
        Digest unsavedDigest = environment.createBlob(
                4 * BLOB_BYTES, candidate -> cluster.getMap().getPartition(candidate) == 0);
        homes.getFirst()
                .getStore()
                .appendBlob(unsavedDigest, new Payload(environment.getContent(unsavedDigest)), _ -> {});
        setFreeBytes(substitute, 3 * BLOB_BYTES);
        failLastHome();

        awaitCopies();
        assertThat(cluster.listIntactHolders(savedDigest)).hasSize(2);

        substitute.getDisk().setCapacityBytes(Long.MAX_VALUE);
        awaitCopies();
        assertThat(cluster.listIntactHolders(savedDigest)).hasSize(3);
    }

    /** The filter acts as a full home that does not forward the writes that it has refused. */
    @Test
    void auditRequiresARefusedWriteOnASubstituteWithoutSpaceForThePartition() {
        saveBlobs(4);
        // The substitute joins only once two members are known to hold the write, so that no tail lists it.
        fillDisk(substitute);
        Runnable removeFilter = environment.addFilter((_, _, message) -> message instanceof SyncRequest.ConfirmHeld);
        SimulatedDisk homeDisk = fullHomes.getFirst().getDisk();
        homeDisk.setCapacityBytes(homeDisk.getAllocatedBytes());
        Digest refusedDigest = saveBlob();
        setFreeBytes(substitute, 3 * BLOB_BYTES);

        assertThatThrownBy(this::awaitCopies).isInstanceOf(Violation.class).hasMessageStartingWith("REPAIR: ");

        removeFilter.run();
        awaitCopies();
        assertThat(cluster.listIntactHolders(refusedDigest)).hasSize(3).contains(substitute);
    }

    @Test
    void auditAcceptsOneCopyOfALargeBlobThatFitsOnNoOtherNode() {
        Digest digest = saveBlob(Limits.CHUNK_BYTES + 1000);
        setFreeBytes(substitute, Limits.CHUNK_BYTES - 10_000);
        fullHomes.getFirst().destroy();
        failLastHome();

        awaitCopies();
        assertThat(getFreeBytes(substitute)).isPositive();
        assertThat(cluster.listIntactHolders(digest)).doesNotContain(substitute);
    }

    /** No move is applied, so the substitute never tries to store the blob. */
    @ParameterizedTest(name = "blobBytes={0}, freeBytes={1}")
    @CsvSource({"60000, 59999", "1049576, 1050576"})
    void auditRequiresASecondCopyOfASmallBlobOrALargeOneThatFits(int blobBytes, long freeBytes) {
        saveBlob(blobBytes);
        setFreeBytes(substitute, freeBytes);
        cluster.log.setCommandFilter(command -> command instanceof Command.ApplyMoves moves
                ? new Command.ApplyMoves(moves.timeMillis(), List.of(), moves.adoptedEpochs())
                : command);
        fullHomes.getFirst().destroy();
        failLastHome();

        assertThatThrownBy(this::awaitCopies).isInstanceOf(Violation.class).hasMessageStartingWith("REPAIR: ");
    }

    private void awaitCopies() {
        new RepairAudit(cluster, simulation.checkers, simulation.operator, _ -> true).awaitCopies();
    }

    private void failLastHome() {
        fullHomes.getLast().destroy();
        environment.scheduler.runFor(DETECTION_TIME.plusNanos(Settings.DEFAULTS.getValue(Setting.REPAIR_DELAY)));
    }

    private void setFreeBytes(StorageMachine machine, long freeBytes) {
        long capacityBytes = machine.getDisk().getAllocatedBytes() + (1 << 30);
        machine.getDisk().setCapacityBytes(capacityBytes);
        environment.scheduler.runFor(DETECTION_TIME);
        machine.getDisk().setCapacityBytes(capacityBytes + freeBytes - getFreeBytes(machine));
        environment.scheduler.runFor(DETECTION_TIME);
        assertThat(getFreeBytes(machine)).isEqualTo(freeBytes);
    }

    private static long getFreeBytes(StorageMachine machine) {
        return machine.getStore().getStatus().freeBytes();
    }

    private void replaceFirstHome() {
        fillDisk(fullHomes.getFirst());
        substitute.getDisk().setCapacityBytes(Long.MAX_VALUE);
        environment.scheduler.runFor(DETECTION_TIME.multipliedBy(3));
        assertThat(listMembers()).contains(substitute, fullHomes.getLast()).doesNotContain(fullHomes.getFirst());
    }

    private void fillDisk(StorageMachine machine) {
        machine.getDisk().setCapacityBytes(machine.getDisk().getAllocatedBytes());
        environment.scheduler.runFor(DETECTION_TIME);
    }

    private List<Digest> saveBlobs(int blobCount) {
        return Stream.generate(this::saveBlob).limit(blobCount).toList();
    }

    private Digest saveBlob() {
        return saveBlob(BLOB_BYTES);
    }

    private Digest saveBlob(int blobBytes) {
        Digest digest =
                environment.createBlob(blobBytes, candidate -> cluster.getMap().getPartition(candidate) == 0);
        client.putBlob(digest, _ -> {});
        environment.scheduler.runFor(DETECTION_TIME);
        return digest;
    }

    private Assignment getAssignment() {
        return cluster.getMap().getAssignment(0);
    }

    private List<StorageMachine> listMembers() {
        return getAssignment().current().listNodeIds().stream()
                .map(cluster::getMachine)
                .toList();
    }
}
