package io.epochstore.acceptance.fault;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.CopyAudit;
import io.epochstore.acceptance.fixture.DataDirectory;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.acceptance.fixture.LoopDisk;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OperationFailedException;
import io.epochstore.common.Polling;
import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.launcher.ClusterOptions;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A full cluster refuses writes with a clear error, keeps serving, and takes writes again once it has space. */
class FullDiskTest {
    private static final int BLOB_SIZE = 32 << 10;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private LoadedCluster cluster;

    @Test
    void resumesWritesOnceNodesAreAddedToAClusterAtCapacity() throws Exception {
        startCluster(createOptions().setNodeCapacityBytes(24 << 20));
        fillCluster();
        cluster.waitForHealthCheck("NODE_FULL");
        verifyFullCluster();

        verifyThatNewNodesFreeSpace();
    }

    /** Another program takes the last block of two of the three disks, and never gives it back. */
    @Test
    void resumesWritesOnceNodesAreAddedToFullFileSystems() throws Exception {
        assumeTrue(LoopDisk.isSupported(fixture), LoopDisk.REQUIREMENTS);
        startCluster(createOptions().setNodeCapacityBytes(LoopDisk.NODE_CAPACITY_BYTES));
        cluster.load().saveBlobs(256, BLOB_SIZE);
        List<LoopDisk> disks =
                List.of(LoopDisk.moveNodeToDisk(fixture, "node-1"), LoopDisk.moveNodeToDisk(fixture, "node-2"));
        cluster.verifyRecovery();
        for (LoopDisk disk : disks) {
            disk.fillFileSystem();
            assertThat(disk.getFreeBytes()).isZero();
        }
        cluster.waitForHealthCheck("NODE_FULL");
        fillCluster();
        verifyFullCluster();

        verifyThatNewNodesFreeSpace();
    }

    private void verifyThatNewNodesFreeSpace() throws Exception {
        var directory = new DataDirectory(fixture, "node-1");
        long fullBytes = directory.countAllocatedBytes();
        addNodes();
        Polling.waitUntil("node-1 to free space", TIMEOUT, () -> directory.countAllocatedBytes() < fullBytes * 3 / 4);
        verifyWrites();
    }

    private static ClusterOptions createOptions() {
        return LoadedCluster.createOptions().setNodeCount(3).setRackCount(3).setLedgerCount(1);
    }

    private void startCluster(ClusterOptions options) {
        cluster = LoadedCluster.start(fixture, options);
    }

    /** Writes until one write is refused. The client repeats a refused write until its timeout, so that is short. */
    private void fillCluster() {
        EpochstoreClient client = fixture.createClient(builder -> builder.timeout(Duration.ofSeconds(2)));
        Polling.waitUntil("a write to fail with NO_SPACE", TIMEOUT, () -> {
            List<CompletableFuture<Boolean>> refusals = Stream.generate(() -> cluster.load()
                            .saveBlob(client, BLOB_SIZE)
                            .handle((_, error) -> error != null
                                    && error.getCause() instanceof OperationFailedException failure
                                    && failure.getCode() == ErrorCode.NO_SPACE))
                    .limit(32)
                    .toList();
            return refusals.stream().map(CompletableFuture::join).toList().contains(true);
        });
    }

    private void verifyFullCluster() throws Exception {
        cluster.processes().killProcess("node-1");
        cluster.startProcess("node-1");
        assertThat(putThroughGateway()).isEqualTo(507);
        CopyAudit.assertIntactCopy(
                cluster.observer(), "node-1", cluster.load().listSavedBlobs().getFirst());
        cluster.load().assertAllReadable();
    }

    private void addNodes() {
        cluster.runOperation(
                OperationType.ADD, cluster.processes().spawnNodes(3).toArray(String[]::new));
    }

    private void verifyWrites() throws Exception {
        cluster.admin().waitUntilSettled(TIMEOUT);
        cluster.load().restartWithoutFailures();
        cluster.load().waitForWrites(300);
        assertThat(putThroughGateway()).isEqualTo(201);
        cluster.verifyRecovery();
        CopyAudit.assertIntactCopies(cluster.observer(), cluster.load().listSavedBlobs());
    }

    private int putThroughGateway() throws Exception {
        byte[] content = new byte[2 * BLOB_SIZE];
        ThreadLocalRandom.current().nextBytes(content);
        return fixture.sendRequest(fixture.createRequest("node-1", "/cas/" + Digest.compute(content))
                        .PUT(HttpRequest.BodyPublishers.ofByteArray(content)))
                .statusCode();
    }
}
