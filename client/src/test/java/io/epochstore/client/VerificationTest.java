package io.epochstore.client;

import static io.epochstore.client.ScriptedCluster.assertFailed;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.message.BlobRequest.Commit;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.ErrorCode;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Writes and existence checks for which the replicas read their copies. */
class VerificationTest {
    /** The deadline of this write is 30 s, or 13.4 s without progress. */
    private static final int LARGE_BYTES = 100_000_000;

    private final ScriptedCluster cluster = new ScriptedCluster();

    @AfterEach
    void checkNoOperationLeaks() {
        cluster.waitUntilIdle();
    }

    @Test
    void savesALargeDuplicateWhoseVerificationOutlastsManyEpochs() {
        byte[] content = new byte[LARGE_BYTES];
        Digest digest = cluster.storeBlob(content, 1, 2, 3);
        delayVerification();
        for (int second = 1; second < 40; second++) {
            cluster.scheduler.schedule(Duration.ofSeconds(second).toNanos(), () -> {
                cluster.commitEpoch(1, 2, 3, true);
                cluster.publishMap(1, 2, 3, 4, 5);
            });
        }

        PutResult result = cluster.await(callback -> cluster.client.put(digest, content, callback));

        assertThat(result).isInstanceOf(PutResult.Saved.class);
        assertThat(cluster.lastLatency).isLessThan(Duration.ofSeconds(18));
        assertThat(cluster.countRequests(StageChunk.class)).isZero();
    }

    @Test
    void doesNotExtendTheDeadlineForPausedReplicas() {
        byte[] content = new byte[LARGE_BYTES];
        Digest digest = cluster.storeBlob(content, 1, 2, 3);
        cluster.getLoop(1).pause();
        cluster.getLoop(2).pause();

        PutResult result = cluster.await(callback -> cluster.client.put(digest, content, callback));

        assertFailed(result, ErrorCode.UNAVAILABLE);
        assertThat(cluster.lastLatency).isLessThan(Duration.ofSeconds(14));
    }

    /** Nodes 1, 2 and 3 take 15, 17 and 19 s to verify a copy for a commit. */
    private void delayVerification() {
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            Duration delay = Duration.ofSeconds(13 + 2L * nodeId);
            cluster.delayResponses(
                    nodeId,
                    request -> request instanceof Commit commit && commit.verifiedEpoch() == 0 ? delay : Duration.ZERO);
        }
    }
}
