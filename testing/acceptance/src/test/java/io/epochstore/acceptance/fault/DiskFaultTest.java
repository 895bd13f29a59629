package io.epochstore.acceptance.fault;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochstore.acceptance.fixture.CopyAudit;
import io.epochstore.acceptance.fixture.DataDirectory;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.acceptance.fixture.LoopDisk;
import io.epochstore.acceptance.fixture.SavedBlob;
import io.epochstore.common.Polling;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** One cluster under load takes each fault of a storage node's disk in turn. */
class DiskFaultTest extends SharedClusterTestBase {

    @BeforeAll
    void startCluster() {
        cluster = LoadedCluster.start(
                fixture,
                LoadedCluster.createOptions()
                        .setNodeCapacityBytes(LoopDisk.NODE_CAPACITY_BYTES)
                        .putSetting("down_timeout", "4s")
                        .putSetting("scrub_rate", "0"));
        cluster.load().saveBlobs(4, 3 * Limits.CHUNK_BYTES);
    }

    @Override
    void verifyRecovery() {
        cluster.verifyRecovery();
        CopyAudit.assertIntactCopies(cluster.observer(), cluster.load().listSavedBlobs());
    }

    @Test
    void refillsAnEmptyDisk() {
        cluster.processes().wipeProcess("node-1");
        cluster.load().waitForWrites(50);
        cluster.startProcess("node-1");
        cluster.load().assertAllReadable();
    }

    /** The node registers with the old disk while a peer that has the newer blobs is paused. */
    @Test
    void catchesUpFromAnOlderCopyOfTheDisk() throws IOException {
        var directory = new DataDirectory(fixture, "node-2");
        cluster.processes().stopProcess("node-2");
        directory.saveCopy();
        cluster.startProcess("node-2");
        cluster.verifyRecovery();
        SavedBlob newerBlob = saveBlobOn("node-2", 2000);
        cluster.load().waitForWrites(200);

        cluster.processes().killProcess("node-2");
        directory.restoreCopy();
        assertThat(directory.hasIntactBytes(newerBlob)).isFalse();
        cluster.processes().pauseProcess("node-1");
        try {
            cluster.startProcess("node-2");
        } finally {
            cluster.processes().resumeProcess("node-1");
        }
        cluster.load().assertAllReadable();
    }

    /** The cut also takes records that the node had acknowledged, as a device does that ignores flushes. */
    @Test
    void dropsATornTailAndCopiesItsBlobsAgain() throws IOException {
        SavedBlob firstLostBlob = saveBlobOn("node-3", 2000);
        cluster.load().waitForWrites(100);
        cluster.processes().killProcess("node-3");
        var directory = new DataDirectory(fixture, "node-3");
        directory.tearSegment(firstLostBlob);
        assertThat(directory.hasIntactBytes(firstLostBlob)).isFalse();
        cluster.startProcess("node-3");
    }

    @Test
    void repairsTwoDamagedCopiesWhenTheyAreRead() throws IOException {
        for (int size : List.of(2000, 2 * Limits.CHUNK_BYTES)) {
            SavedBlob blob = saveBlobOn("node-1", size);
            List<String> damagedNames = listReplicaNames(blob.digest()).subList(0, 2);
            for (String name : damagedNames) {
                new DataDirectory(fixture, name).flipBit(blob);
            }
            assertThat(fixture.getClient().get(blob.digest())).isEqualTo(blob.generateBytes());
            for (String name : damagedNames) {
                // The client may have asked the intact replica first.
                Response response = CopyAudit.readRange(
                        cluster.observer(), name, new BlobRequest.Read(0, blob.digest(), size - 64, 64));
                if (response instanceof Response.Content content) {
                    assertThat(blob.content().matchesBytes(size - 64, content.bytes()))
                            .isTrue();
                } else {
                    assertThat(((Failure) response).code()).isEqualTo(ErrorCode.DAMAGED_COPY);
                }
                waitForIntactBytes(name, blob);
            }
        }
    }

    @Test
    void scrubRepairsCopiesThatNobodyReads() throws IOException {
        cluster.load().stop();
        List<SavedBlob> blobs = List.of(saveBlobOn("node-2", 2000), saveBlobOn("node-2", 2 * Limits.CHUNK_BYTES));
        cluster.load().forgetBlobs(blobs);
        cluster.load().start();
        var directory = new DataDirectory(fixture, "node-2");
        for (SavedBlob blob : blobs) {
            directory.flipBit(blob);
        }
        cluster.load().waitForWrites(100);
        assertThat(blobs).noneMatch(directory::hasIntactBytes);

        cluster.admin().updateSettings(Map.of("scrub_rate", "64MiB"));
        blobs.forEach(blob -> waitForIntactBytes("node-2", blob));
        cluster.admin().updateSettings(Map.of("scrub_rate", "0"));
        CopyAudit.assertIntactCopies(cluster.observer(), blobs);
    }

    /** The kernel marks the pages clean after the failure, so a later fsync can succeed although they are not on the device. */
    @Test
    void acknowledgesNothingAfterAFailedFsync() throws Exception {
        LoopDisk disk = moveNodeToDisk("node-4");
        try (var _ = disk.failWriteback()) {
            waitForDiskFault("node-4");
        }
        cluster.load().waitForWrites(200);
        assertThat(cluster.getNode("node-4").health()).isEqualTo(NodeHealth.DOWN);
        assertServesOldBlob("node-4");

        cluster.processes().killProcess("node-4");
        disk.losePower();
        cluster.startProcess("node-4");
    }

    @Test
    void substitutesANodeWhoseDiskStalls() throws Exception {
        LoopDisk disk = moveNodeToDisk("node-3");
        try (var _ = disk.stallWrites()) {
            waitForDiskFault("node-3");
            assertThat(fixture.sendRequest(fixture.createRequest("node-3", "/healthz"))
                            .statusCode())
                    .isEqualTo(200);
            assertThat(fixture.sendRequest(fixture.createRequest("node-3", "/readyz"))
                            .statusCode())
                    .isEqualTo(503);
            assertServesOldBlob("node-3");
            cluster.load().waitForWrites(200);
        }
        cluster.waitForHealth("node-3", NodeHealth.UP);
    }

    private LoopDisk moveNodeToDisk(String nodeName) throws IOException {
        assumeTrue(LoopDisk.isSupported(fixture), LoopDisk.REQUIREMENTS);
        LoopDisk disk = LoopDisk.moveNodeToDisk(fixture, nodeName);
        cluster.verifyRecovery();
        return disk;
    }

    private void waitForDiskFault(String nodeName) {
        cluster.waitForHealth(nodeName, NodeHealth.DOWN);
        cluster.waitForHealthCheck("DISK_FAULT");
    }

    private void assertServesOldBlob(String nodeName) {
        var directory = new DataDirectory(fixture, nodeName);
        SavedBlob blob = cluster.load().listSavedBlobs().stream()
                .filter(directory::hasIntactBytes)
                .findFirst()
                .orElseThrow();
        CopyAudit.assertIntactCopy(cluster.observer(), nodeName, blob);
    }

    private void waitForIntactBytes(String nodeName, SavedBlob blob) {
        var directory = new DataDirectory(fixture, nodeName);
        Polling.waitUntil(
                "the repair of %s on %s".formatted(blob, nodeName), TIMEOUT, () -> directory.hasIntactBytes(blob));
    }

    /** Saves blobs until one belongs to the node, and returns it once its three replicas hold it. */
    private SavedBlob saveBlobOn(String nodeName, int size) {
        SavedBlob blob = Stream.generate(() -> cluster.load().saveBlobs(1, size).getFirst())
                .filter(candidate -> listReplicaNames(candidate.digest()).contains(nodeName))
                .findFirst()
                .orElseThrow();
        CopyAudit.waitForThreeCopies(cluster.observer(), List.of(blob));
        return blob;
    }

    private List<String> listReplicaNames(Digest digest) {
        return CopyAudit.listReplicaNames(cluster.observer().getLatestMap(), digest);
    }
}
