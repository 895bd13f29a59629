package io.epochstore.acceptance.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.acceptance.fixture.SavedBlob;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.Limits;
import io.epochstore.core.map.OperationType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Large content travels in reference-counted buffers and file ranges. Netty's leak detector tracks every buffer here. */
class BufferLeakTest {
    private static final int BLOB_COUNT = 8;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void releasesEveryBufferOfCompletedAndInterruptedTransfers() {
        LoadedCluster cluster =
                LoadedCluster.start(fixture, LoadedCluster.createOptions().setLedgerCount(1));
        List<SavedBlob> blobs = new ArrayList<>(cluster.load().saveBlobs(BLOB_COUNT, 3 * Limits.CHUNK_BYTES + 1));
        blobs.addAll(cluster.load().saveBlobs(BLOB_COUNT, Limits.CHUNK_BYTES / 2));

        // Writes and the first read bypass the page cache, so only the third read is sent from it by sendfile.
        cluster.load().assertReadable(blobs);
        cluster.load().assertReadable(blobs);
        cluster.load().assertReadable(blobs);
        disconnectDuringReads(blobs);
        cluster.runOperation(OperationType.DRAIN, "node-4");
        cluster.verifyRecovery();

        // The detector reports a collected buffer when it tracks the next one.
        cluster.listNodeNames()
                .forEach(name -> assertThat(fixture.runJcmd(name, "GC.run")).contains("success"));
        cluster.runOperation(OperationType.RESUME, "node-4");
        cluster.verifyRecovery();
        for (String name : cluster.listNodeNames()) {
            assertThat(cluster.processes().getLogFile(name)).content().doesNotContain("LEAK", "ReferenceCount");
        }
    }

    private void disconnectDuringReads(List<SavedBlob> blobs) {
        try (EpochstoreClient client = fixture.createClient(builder -> builder.timeout(ClusterFixture.TIMEOUT))) {
            CompletableFuture.anyOf(blobs.stream()
                            .map(blob -> client.getAsync(blob.digest()))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        }
    }
}
