package io.epochstore.client;

import static io.epochstore.client.ScriptedCluster.assertFound;
import static io.epochstore.client.ScriptedReplica.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.message.BlobRequest.GetFreshEpoch;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.testkit.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SharedEpochReadsTest {
    private static final GetResult NOT_FOUND = new GetResult.NotFound();
    private static final int BATCH_LOOKUP_COUNT = 16;
    private static final Duration ROUND_TRIP = Duration.ofNanos(400_000);

    private final ScriptedCluster cluster = new ScriptedCluster();
    private int nextSeed;

    @BeforeEach
    void setConstantLatency() {
        Duration latency = ROUND_TRIP.dividedBy(2);
        cluster.network.setConditions(NetworkConditions.RELIABLE.withLatency(latency, latency));
    }

    @AfterEach
    void checkNoOperationLeaks() {
        cluster.waitUntilIdle();
    }

    @Test
    void concurrentMissesShareOneRead() {
        List<GetResult> results = new ArrayList<>();
        for (int count = 0; count < 50; count++) {
            cluster.client.get(createAbsentDigest(), results::add);
        }
        cluster.waitUntilIdle();

        assertThat(results).hasSize(50).containsOnly(NOT_FOUND);
        assertThat(cluster.countRequests(GetFreshEpoch.class)).isOne();
    }

    @Test
    void aMissIgnoresAReadThatWasSentBeforeItBegan() {
        delayEpochReads(Duration.ofMillis(1));
        cluster.client.get(createAbsentDigest(), _ -> {});
        cluster.scheduler.runUntil(() -> cluster.countRequests(GetFreshEpoch.class) == 1, Duration.ofSeconds(1));
        // Nodes 1 to 3 keep the old map, and the response with its epoch is on its way.
        cluster.commitEpoch(3, 4, 5, true);
        cluster.publishMap(4, 5);
        byte[] content = createContent(-1, 100);

        assertFound(cluster.get(cluster.storeBlob(content, 4, 5)), content);
    }

    @Test
    void frequentMissesDoNotWaitForTheLedger() {
        delayEpochReads(ROUND_TRIP);
        assertThat(cluster.get(createAbsentDigest())).isEqualTo(NOT_FOUND);
        assertThat(cluster.lastLatency).isGreaterThanOrEqualTo(ROUND_TRIP.multipliedBy(3));

        readAbsentBlobs(500);

        assertThat(cluster.lastLatency).isLessThan(ROUND_TRIP.multipliedBy(5).dividedBy(2));
        assertThat(cluster.countRequests(GetFreshEpoch.class)).isEqualTo(501);
    }

    @Test
    void rareMissesCauseNoEarlyReads() {
        readAbsentBlobs(20);
        for (int count = 0; count < 100; count++) {
            byte[] content = createContent(nextSeed++, 100);
            assertFound(cluster.get(cluster.storeBlob(content, 1, 2, 3)), content);
        }

        assertThat(cluster.countRequests(GetFreshEpoch.class)).isEqualTo(20);
    }

    @Test
    void aMissAsksItsOwnNodesIfTheEarlyReadFails() {
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            readAbsentBlobs(500);
            cluster.failRequests(GetFreshEpoch.class, ErrorCode.NO_QUORUM, nodeId);
            readAbsentBlobs(10);
            cluster.getReplica(nodeId).override = _ -> null;
        }
    }

    @Test
    void aMissAsksItsOwnNodesIfTheEarlyReadIsNotAnswered() {
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            readAbsentBlobs(500);
            cluster.getLoop(nodeId).pause();
            readAbsentBlobs(1);
            assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(50));
            cluster.getLoop(nodeId).resume();
        }
    }

    @Test
    void aBusyClientSendsItsEarlyReadsToTheFirstNode() {
        readAbsentBlobs(500);
        long firstNodeCount = countEpochReads(1);
        long totalCount = cluster.countRequests(GetFreshEpoch.class);

        readAbsentBatches(20);

        assertThat(countEpochReads(1) - firstNodeCount).isEqualTo(20);
        assertThat(cluster.countRequests(GetFreshEpoch.class) - totalCount).isEqualTo(20);
    }

    @Test
    void aBusyClientUsesTheSecondNodeWhileTheFirstFails() {
        readAbsentBlobs(500);
        cluster.failRequests(GetFreshEpoch.class, ErrorCode.NO_QUORUM, 1);
        readAbsentBatches(1);
        long firstNodeCount = countEpochReads(1);
        long secondNodeCount = countEpochReads(2);

        readAbsentBatches(20);

        assertThat(countEpochReads(1)).isEqualTo(firstNodeCount);
        assertThat(countEpochReads(2) - secondNodeCount).isEqualTo(20);

        cluster.getReplica(1).override = _ -> null;
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        readAbsentBatches(20);

        assertThat(countEpochReads(1) - firstNodeCount).isEqualTo(20);
    }

    @Test
    void aBusyClientUsesTheSecondNodeWhileTheFirstIsLate() {
        readAbsentBlobs(500);
        cluster.delayResponses(1, request -> request instanceof GetFreshEpoch ? Duration.ofMillis(500) : Duration.ZERO);
        readAbsentBatches(1);
        long firstNodeCount = countEpochReads(1);

        readAbsentBatches(5);

        assertThat(countEpochReads(1)).isEqualTo(firstNodeCount);
    }

    private long countEpochReads(int nodeId) {
        return cluster.getReplica(nodeId).countRequests(GetFreshEpoch.class);
    }

    /** The lookups of a batch start in one iteration of the client's loop. */
    private void readAbsentBatches(int batchCount) {
        for (int batch = 0; batch < batchCount; batch++) {
            List<GetResult> results = new ArrayList<>();
            for (int count = 0; count < BATCH_LOOKUP_COUNT; count++) {
                cluster.client.get(createAbsentDigest(), results::add);
            }
            cluster.scheduler.runUntil(() -> results.size() == BATCH_LOOKUP_COUNT, Duration.ofSeconds(1));
            assertThat(results).hasSize(BATCH_LOOKUP_COUNT).containsOnly(NOT_FOUND);
        }
    }

    private void delayEpochReads(Duration delay) {
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            cluster.delayResponses(nodeId, request -> request instanceof GetFreshEpoch ? delay : Duration.ZERO);
        }
    }

    private void readAbsentBlobs(int blobCount) {
        for (int count = 0; count < blobCount; count++) {
            assertThat(cluster.get(createAbsentDigest())).isEqualTo(NOT_FOUND);
        }
    }

    private Digest createAbsentDigest() {
        return Digest.compute(createContent(nextSeed++, 100));
    }
}
