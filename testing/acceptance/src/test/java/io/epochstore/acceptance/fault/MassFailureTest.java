package io.epochstore.acceptance.fault;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.CopyAudit;
import io.epochstore.acceptance.fixture.LedgerObserver;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.acceptance.fixture.LoopDisk;
import io.epochstore.acceptance.fixture.SavedBlob;
import io.epochstore.client.BlobNotFoundException;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OperationFailedException;
import io.epochstore.common.Polling;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.OperationType;
import io.epochstore.launcher.ClusterOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Many processes fail at once. */
class MassFailureTest {
    private static final Duration REPAIR_DELAY = Duration.ofSeconds(8);

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void copiesNoStoredBlobWhileARackIsDownBeyondTheRepairDelay() {
        LoadedCluster cluster =
                LoadedCluster.start(fixture, createOptions().setNodeCount(8).setLedgerCount(1));
        cluster.load().saveBlobs(1000, 32 << 10);
        cluster.load().stop();
        cluster.verifyRecovery();
        List<SavedBlob> oldBlobs = cluster.load().listSavedBlobs();
        // An existence check whose holder is slow writes the blob again (P3), which would look like a migration.
        cluster.load().forgetBlobs(oldBlobs);
        cluster.load().start();
        ClusterMap oldMap = cluster.observer().getCurrentMap();
        Map<SavedBlob, Set<String>> oldHolders = CopyAudit.findHolders(cluster.observer(), oldMap, oldBlobs);
        long oldMovedBytes = cluster.admin().getStatus().bytesMoved();

        List<String> rack = List.of("node-1", "node-5");
        rack.forEach(cluster.processes()::killProcess);
        cluster.waitForHealthCheck("MASS_FAILURE");
        Polling.sleep(REPAIR_DELAY.multipliedBy(3).dividedBy(2));
        cluster.load().waitForWrites(100);
        assertThat(rack).allMatch(name -> cluster.getNode(name).health() == NodeHealth.DOWN);
        cluster.load().assertReadable(oldBlobs);
        CopyAudit.findHolders(cluster.observer(), oldMap, oldBlobs)
                .forEach((blob, holders) ->
                        assertThat(holders).as("holders of %s", blob).isSubsetOf(oldHolders.get(blob)));

        // The first node to return ends the mass failure, and a slow start of the second must not count as its loss.
        cluster.admin().updateSettings(Map.of("repair_delay", "10m"));
        cluster.processes().startProcesses(rack);
        rack.forEach(name -> cluster.waitForHealth(name, NodeHealth.UP));
        cluster.admin().waitUntil("the rack to have its partitions again", TIMEOUT, () -> {
            ClusterMap map = cluster.observer().getCurrentMap();
            return IntStream.range(0, map.getPartitionCount())
                    .allMatch(partition -> map.getAssignment(partition)
                            .current()
                            .listNodeIds()
                            .equals(oldMap.getAssignment(partition).current().listNodeIds()));
        });
        cluster.verifyRecovery();

        // A newer blob is copied at most to its substitute and to the node that returns.
        long newBytes = cluster.load().listSavedBlobs().stream()
                .mapToLong(blob -> blob.content().size())
                .sum();
        long movedBytes = cluster.admin().getStatus().bytesMoved() - oldMovedBytes;
        System.out.printf(
                "rack outage: moved_bytes=%d new_bytes=%d %s%n",
                movedBytes, newBytes, cluster.load().formatSummary());
        assertThat(movedBytes).isLessThanOrEqualTo(2 * newBytes);
        CopyAudit.assertIntactCopies(cluster.observer(), oldBlobs);
    }

    @Test
    void recoversWithoutAnOperatorFromAPowerLossAfterAMachineHasDied() throws IOException {
        checkPowerLoss(
                cluster -> {
                    cluster.processes().killProcess("node-1");
                    cluster.admin()
                            .waitUntil(
                                    "the peers of node-1 to sync",
                                    Duration.ofSeconds(12),
                                    () -> havePeersSynced(cluster.observer().getCurrentMap(), "node-1"));
                },
                _ -> {});
    }

    /** The survivors cannot prove that their disks are current, so the dead machine may have the only copy of a blob. */
    @Test
    void recoversWithOneDeclarationFromAPowerLossThatOneMachineDoesNotSurvive() throws IOException {
        checkPowerLoss(_ -> {}, cluster -> {
            cluster.waitForHealthCheck("NO_COVER");
            cluster.load().saveBlobs(100, 1024);
            cluster.load().assertAllReadable();
            ClusterMap map = cluster.observer().getCurrentMap();
            int deadNodeId = map.findNode("node-1").id();
            Digest absentDigest = IntStream.range(1, 1000)
                    .mapToObj(size -> Digest.compute(new byte[size]))
                    .filter(digest ->
                            map.getAssignment(map.getPartition(digest)).isAssignedTo(deadNodeId))
                    .findFirst()
                    .orElseThrow();
            EpochstoreClient client = fixture.createClient(builder -> builder.timeout(Duration.ofSeconds(2)));
            assertThatThrownBy(() -> client.get(absentDigest)).isInstanceOf(OperationFailedException.class);

            cluster.runOperation(OperationType.DECLARE_LOSS, "node-1");

            assertThatThrownBy(() -> fixture.getClient().get(absentDigest)).isInstanceOf(BlobNotFoundException.class);
        });
    }

    private static boolean havePeersSynced(ClusterMap map, String nodeName) {
        int nodeId = map.findNode(nodeName).id();
        return !map.getNode(nodeId).isLive()
                && map.assignments().stream()
                        .allMatch(assignment -> assignment.previous().stream()
                                .filter(set -> set.contains(nodeId))
                                .allMatch(set -> set.listNodeIds().stream()
                                        .allMatch(id ->
                                                id == nodeId || assignment.getSyncedEpoch(id) >= set.endEpoch())));
    }

    /**
     * Kills all processes, and starts them again except for node-1 and the ledger's leader. Where the machine has loop
     * devices, all of them also lose what they had not synced.
     */
    private void checkPowerLoss(Consumer<LoadedCluster> beforePowerLoss, Consumer<LoadedCluster> afterNodeHasFailed)
            throws IOException {
        Optional<LoopDisk> disk = LoopDisk.isSupported(fixture)
                ? Optional.of(new LoopDisk(fixture, fixture.getClusterDirectory()))
                : Optional.empty();
        LoadedCluster cluster = LoadedCluster.start(fixture, createOptions());
        // Before the disk is unmounted, which hides the manifest with the PIDs from the fixture.
        fixture.addResource((AutoCloseable) cluster.processes()::killAll);
        disk.ifPresent(LoopDisk::syncFileSystem); // The launcher's own files are not under test.
        var ledger = new LedgerObserver(fixture);
        cluster.load().saveBlobs(4, 3 * Limits.CHUNK_BYTES);
        cluster.admin().updateSettings(Map.of("scrub_rate", "4MiB"));
        cluster.load().waitForWrites(300);
        beforePowerLoss.accept(cluster);
        String leader = cluster.processes().waitForLeader();
        List<String> survivors = new ArrayList<>(cluster.processes().listRunningNames());
        survivors.removeAll(List.of(leader, "node-1"));

        cluster.processes().killAll();
        disk.ifPresent(LoopDisk::losePower);
        cluster.processes().startProcesses(survivors);
        cluster.processes().waitUntilReady(survivors);
        cluster.load().assertAllReadable();
        cluster.waitForHealth("node-1", NodeHealth.FAILED);
        afterNodeHasFailed.accept(cluster);
        cluster.admin().waitUntilSettled(TIMEOUT);

        cluster.load().restartWithoutFailures();
        cluster.load().waitForWrites(100);
        cluster.verifyRecovery();
        CopyAudit.assertIntactCopies(cluster.observer(), cluster.load().listSavedBlobs());
        ledger.assertOneOrderedHistory(
                survivors.stream().filter(name -> name.startsWith("ledger")).toList());
        assumeTrue(disk.isPresent(), "only SIGKILL was tested, since a power loss " + LoopDisk.REQUIREMENTS);
    }

    private static ClusterOptions createOptions() {
        return LoadedCluster.createOptions()
                .putSetting("down_timeout", "5s")
                .putSetting("repair_delay", REPAIR_DELAY.toSeconds() + "s");
    }
}
