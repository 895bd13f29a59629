package io.epochstore.acceptance.fault;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochstore.acceptance.fixture.CommandResult;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.acceptance.fixture.CopyAudit;
import io.epochstore.acceptance.fixture.DataDirectory;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.acceptance.fixture.LoopDisk;
import io.epochstore.acceptance.fixture.SavedBlob;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.routing.Route;
import io.epochstore.common.Polling;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.runtime.Endpoint;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large blobs stay readable through faults of a node's disk and of the client's memory. */
class LargeReadFaultTest extends SharedClusterTestBase {
    /** Reads a blob into memory several times at once, and prints the state of each future. */
    private static final String READER_SOURCE = """
            import io.epochstore.client.*;
            import io.epochstore.core.Digest;

            void main(String[] arguments) {
                try (var client = EpochstoreClient.builder().seeds(arguments[0]).timeout(Duration.ofMinutes(1)).build()) {
                    var futures = Stream.generate(() -> client.getAsync(Digest.parse(arguments[1]))).limit(6).toList();
                    futures.forEach(future -> IO.println(future.handle((_, error) -> error == null ? "read" : error).join()));
                }
            }
            """;

    @BeforeAll
    void startCluster() {
        cluster = LoadedCluster.start(
                fixture,
                LoadedCluster.createOptions()
                        .setNodeCount(3)
                        .setRackCount(3)
                        .setLedgerCount(1)
                        .setNodeCapacityBytes(LoopDisk.NODE_CAPACITY_BYTES)
                        .putSetting("scrub_rate", "0"));
    }

    @ParameterizedTest
    @ValueSource(ints = {Limits.CHUNK_BYTES, 3 * Limits.CHUNK_BYTES})
    void readerOfADamagedCopyGetsTheBlobAndHasTheCopyRepaired(int size) throws IOException {
        // The load's reads, or a late request of the upload, could have the copy repaired before the peers are paused.
        cluster.load().stop();
        SavedBlob blob;
        try (EpochstoreClient writer = fixture.createClient(builder -> builder.timeout(TIMEOUT))) {
            blob = cluster.load().saveBlob(writer, size).join();
            CopyAudit.waitForThreeCopies(cluster.observer(), List.of(blob));
        }
        List<String> peerNames =
                new ArrayList<>(CopyAudit.listReplicaNames(cluster.observer().getLatestMap(), blob.digest()));
        String primaryName = peerNames.remove(Route.getPrimaryIndex(blob.digest()));
        EpochstoreClient client = fixture.getClient();
        client.get(saveBlob(1).digest());
        var directory = new DataDirectory(fixture, primaryName);
        CopyAudit.waitUntilLogsArePulled(cluster.observer(), blob.digest());
        directory.flipBit(blob);

        // A hedged read could reach a peer first, and then no one would read the damaged copy.
        peerNames.forEach(cluster.processes()::pauseProcess);
        CompletableFuture<byte[]> content;
        try {
            content = client.getAsync(blob.digest());
            Polling.waitUntil("the damage to be known on " + primaryName, TIMEOUT, () -> hasDamagedBlob(primaryName));
        } finally {
            peerNames.forEach(cluster.processes()::resumeProcess);
        }
        cluster.load().start();

        assertThat(Digest.compute(content.join())).isEqualTo(blob.digest());

        Polling.waitUntil("the repair on " + primaryName, TIMEOUT, () -> directory.hasIntactBytes(blob));
    }

    @Test
    void servesUnopenedFilesOfAFileSystemThatBecameReadOnly() throws IOException {
        assumeTrue(LoopDisk.isSupported(fixture), LoopDisk.REQUIREMENTS);
        List<SavedBlob> blobs = List.of(saveBlob(2000), saveBlob(Limits.CHUNK_BYTES), saveBlob(2 * Limits.CHUNK_BYTES));
        cluster.load().stop();
        LoopDisk disk = LoopDisk.moveNodeToDisk(fixture, "node-1");

        disk.remountReadOnly();

        cluster.load().start();
        cluster.waitForHealthCheck("DISK_FAULT");
        blobs.forEach(blob -> CopyAudit.assertIntactCopy(cluster.observer(), "node-1", blob));
        cluster.processes().killProcess("node-1");
        disk.losePower();
        cluster.startProcess("node-1");
    }

    @Test
    void completesEveryReadWhenTheirResultsExceedTheHeap() throws IOException {
        SavedBlob blob = saveBlob(20 * Limits.CHUNK_BYTES);
        Path program = Files.writeString(fixture.getScratchDirectory().resolve("Reader.java"), READER_SOURCE);
        Endpoint seed = cluster.processes().getManifest().listNodeEndpoints().getFirst();

        CommandResult result = Commands.runProcess(Commands.createProgram(
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "-Xmx96m",
                "-cp",
                System.getProperty("java.class.path"),
                program,
                seed.host() + ":" + seed.port(),
                blob.digest()));

        result.assertSuccess();
        assertThat(result.stdout().lines())
                .hasSize(6)
                .contains("read")
                .anyMatch(line -> line.contains("OperationFailedException"));
    }

    private boolean hasDamagedBlob(String nodeName) {
        try {
            byte[] metrics = fixture.sendRequest(fixture.createRequest(nodeName, "/metrics"))
                    .body();
            return new String(metrics, StandardCharsets.UTF_8)
                    .lines()
                    .anyMatch(line -> line.startsWith("epochstore_node_damaged_blobs{") && !line.endsWith(" 0.0"));
        } catch (IOException | InterruptedException e) {
            throw new AssertionError("cannot read the metrics of " + nodeName, e);
        }
    }

    private SavedBlob saveBlob(int size) {
        List<SavedBlob> blobs = cluster.load().saveBlobs(1, size);
        CopyAudit.waitForThreeCopies(cluster.observer(), blobs);
        return blobs.getFirst();
    }
}
