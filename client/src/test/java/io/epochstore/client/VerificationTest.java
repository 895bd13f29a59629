package io.epochstore.client;

import static io.epochstore.client.ScriptedCluster.assertFailed;
import static io.epochstore.client.ScriptedReplica.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest.CheckDigests;
import io.epochstore.core.message.BlobRequest.Commit;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        // Nodes 1 and 2 thus begin their verifications in different epochs.
        cluster.getLoop(3).kill();
        cluster.commitEpoch(1, 2, 3, true);
        cluster.publishMap(2);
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

    @ParameterizedTest
    @ValueSource(ints = {100, 3 * Limits.CHUNK_BYTES})
    void verifiedCheckRepairsFromAnIntactCopyOrAsksForTheUpload(int size) {
        Digest repairable = cluster.storeBlob(createContent(1, size), 1, 2, 3);
        Digest unreadable = cluster.storeBlob(createContent(2, size), 1, 2, 3);
        cluster.corruptCopies(repairable, 1, 2);
        cluster.corruptCopies(unreadable, 1, 2, 3);
        List<Digest> digests = List.of(repairable, unreadable);

        assertThat(cluster.findMissing(digests)).isEqualTo(new ExistenceResult.Checked(List.of(), List.of()));
        assertThat(verifyDigests(digests).missing()).containsExactly(unreadable);
        assertThat(cluster.listHolders(repairable)).containsExactly(1, 2, 3);
    }

    @Test
    void verifiedCheckWaitsForALargeBlob() {
        Digest digest = cluster.storeBlob(new byte[LARGE_BYTES], 1, 2, 3);
        delayVerification();

        assertThat(verifyDigests(List.of(digest)).missing()).isEmpty();
        assertThat(cluster.countRequests(Commit.class)).isEqualTo(3);
    }

    @Test
    void verifiedBatchProceedsAtTheRateOfTheDisksAndEndsInAnOutage() {
        List<Digest> digests = IntStream.range(0, 20_000)
                .mapToObj(index -> cluster.storeBlob(createContent(index, 8), 1, 2, 3))
                .toList();
        cluster.limitRequestRate(CheckDigests.class, 25, 1, 2, 3);

        assertThat(verifyDigests(digests).missing()).isEmpty();
        assertThat(cluster.lastLatency).isGreaterThan(ClientConfig.DEFAULT_TIMEOUT);

        IntStream.of(1, 2, 3).forEach(nodeId -> cluster.getLoop(nodeId).kill());
        assertThat(verifyDigests(digests).undecided()).isEqualTo(digests);
        assertThat(cluster.lastLatency).isLessThan(Duration.ofSeconds(16));
    }

    private ExistenceResult.Checked verifyDigests(List<Digest> digests) {
        ExistenceResult result =
                cluster.await(callback -> cluster.client.findMissing(digests, Evidence.CONTENT, callback));
        return (ExistenceResult.Checked) result;
    }

    /** Nodes 1, 2 and 3 take 15, 17 and 19 s to verify a copy for a commit. They refuse a stale one at once. */
    private void delayVerification() {
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            ScriptedReplica replica = cluster.getReplica(nodeId);
            Duration delay = Duration.ofSeconds(13 + 2L * nodeId);
            cluster.delayResponses(
                    nodeId,
                    request -> request instanceof Commit commit
                                    && commit.verifiedEpoch() == 0
                                    && commit.epoch() == replica.history.getEpoch()
                            ? delay
                            : Duration.ZERO);
        }
    }
}
