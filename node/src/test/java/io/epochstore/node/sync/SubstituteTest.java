package io.epochstore.node.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a substitute without a backfill fetches. */
class SubstituteTest extends SyncTestBase {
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
