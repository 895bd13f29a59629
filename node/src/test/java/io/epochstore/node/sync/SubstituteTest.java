package io.epochstore.node.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.store.BlobStore;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a substitute without a backfill fetches. */
class SubstituteTest extends SyncTestBase {
    @Test
    void blobThatExceedsItsDiskDoesNotMakeItFull() {
        Digest digest = storeBlobThatExceedsDiskOfNode3();

        waitUntil(() -> getHeartbeat(3).laggingPartitions().contains(digest.getPartition(1)));

        assertThat(stores.get(3).getStatus().freeBytes()).isPositive();
    }

    @Test
    void reportsPartitionOfBlobThatExceedsItsDiskUntilItFits() {
        Digest digest = storeBlobThatExceedsDiskOfNode3();
        runSeconds(3);

        for (int second = 0; second < 90; second++) {
            assertThat(getHeartbeat(3).spacelessPartitions()).containsExactly(digest.getPartition(1));
            runSeconds(1);
        }

        disks.get(3).setCapacityBytes(Long.MAX_VALUE);
        waitUntil(() -> holds(3, digest));
        runSeconds(1);
        assertThat(getHeartbeat(3).spacelessPartitions()).isEmpty();
    }

    private Digest storeBlobThatExceedsDiskOfNode3() {
        disks.get(3).setCapacityBytes(Limits.CHUNK_BYTES);
        runSeconds(2);
        replaceNode0WithNode3(List.of(3));
        byte[] content = new byte[2 * Limits.CHUNK_BYTES];
        Digest digest = Digest.compute(content);
        BlobStore.Upload upload = stores.get(1).beginUpload(digest, content.length);
        upload.writeChunk(new Payload(new byte[Limits.CHUNK_BYTES]), _ -> {});
        upload.writeChunk(new Payload(new byte[Limits.CHUNK_BYTES]), _ -> upload.commit(_ -> {}));
        return digest;
    }

    @Test
    void fetchesMissedWritesButNoOlderBlobsAfterItsSourcesRestart() throws IOException {
        saveBlob();
        replaceNode0WithNode3(List.of(3));
        stopNode(0);
        stopNode(3);
        Digest missed = appendBlobs(1, 16, 1, 2).getFirst();
        runSeconds(3);

        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            restartNode(nodeId);
        }

        waitUntil(() -> holds(3, missed));
        assertThat(holds(3, DIGEST)).isFalse();
    }
}
