package io.epochstore.node.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.message.BlobRequest.Commit;
import io.epochstore.core.message.BlobRequest.OpenUpload;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Sync without announcements, and the partitions that a heartbeat lists as lagging. */
class LagTest extends SyncTestBase {
    @Test
    void nodeThatReceivesNoRequestsStillCopiesNewBlobs() {
        runSeconds(5);
        network.setMessageFilter(
                (_, target, message) -> message instanceof SyncRequest && target.equals(getEndpoint(2)));

        call(0, new Put(firstEpoch, DIGEST, CONTENT));

        waitUntil(() -> holds(2, DIGEST));
    }

    @Test
    void idleNodeSendsTwoPullsASecond() {
        runSeconds(5);
        List<Object> requests = new ArrayList<>();
        network.setMessageFilter((source, _, message) -> {
            if (message instanceof SyncRequest && source.equals(getEndpoint(0))) {
                requests.add(message);
            }
            return false;
        });

        runSeconds(60);

        assertThat(requests).hasSizeBetween(115, 121);
    }

    @Test
    void fullNodeLagsUntilItHasCaughtUp() {
        saveBlob();
        disks.get(2).setCapacityBytes(disks.get(2).getAllocatedBytes());
        runSeconds(2);
        List<Digest> digests = appendBlobs(10, 4096, 0, 1);

        waitUntil(() -> isLagging(2));
        stopNode(1);
        for (int second = 0; second < 60; second++) {
            runSeconds(1);
            assertThat(getHeartbeat(2).laggingPartitions()).containsExactly(PARTITION);
            assertThat(isLagging(0)).isFalse();
        }

        disks.get(2).setCapacityBytes(1 << 30);
        waitUntil(() -> !isLagging(2));
        assertThat(digests).allMatch(digest -> holds(2, digest));
    }

    @Test
    void nodeLagsWhileItSlowlyReceivesABlobThatItsPeersHave() {
        byte[] content = new byte[Limits.CHUNK_BYTES + 1];
        Digest digest = Digest.compute(content);
        var request = new OpenUpload(7, digest, content.length);
        assertThat(call(2, request)).isInstanceOf(Response.UploadWindow.class);
        for (int nodeId : List.of(0, 1)) {
            call(nodeId, new StageChunk(7, digest, content.length, 0, new byte[Limits.CHUNK_BYTES]));
            call(nodeId, new StageChunk(7, digest, content.length, Limits.CHUNK_BYTES, new byte[1]));
            assertThat(call(nodeId, new Commit(firstEpoch, digest, 7))).isInstanceOf(Response.Stored.class);
        }

        for (int second = 0; second < 60; second++) {
            assertThat(call(2, request)).isInstanceOf(Response.UploadWindow.class);
            runSeconds(1);
            assertThat(holds(2, digest)).isFalse();
            if (second < 10 || second >= 25) {
                assertThat(isLagging(2)).as("second=%d", second).isEqualTo(second >= 25);
            }
        }

        waitUntil(() -> holds(2, digest) && !isLagging(2));
    }

    @Test
    void nodeLagsWhileItCanPullFromNoPeer() {
        network.partition(List.of(getEndpoint(2)), List.of(getEndpoint(0), getEndpoint(1)));

        waitUntil(() -> isLagging(2));
        assertThat(List.of(0, 1)).noneMatch(this::isLagging);

        network.healPartitions();
        waitUntil(() -> !isLagging(2));
    }

    /** Each page takes 6 s, and all of them a minute. */
    @Test
    void nodeLagsWhileItFetchesABacklogOfManyPages() {
        setFetchRate(40_000);
        List<Digest> digests = appendBlobs(2500, 1000, 0, 1);
        runSeconds(19);

        for (int second = 0; second < 30; second++) {
            assertThat(holds(2, digests.getLast())).isFalse();
            assertThat(isLagging(2)).isTrue();
            runSeconds(1);
        }

        waitUntil(() -> !isLagging(2));
        assertThat(digests).allMatch(digest -> holds(2, digest));
    }

    /** The first page takes 12 s, and the second, which is the last, as long. */
    @Test
    void timeoutOfAMissedWriteIncludesItsWaitForAnEarlierPage() {
        setFetchRate(100_000);
        appendBlobs(7, 200_000, 0, 1);
        runSeconds(3);
        List<Digest> digests = appendBlobs(6, 200_000, 0, 1);

        runSeconds(19);

        assertThat(holds(2, digests.getLast())).isFalse();
        assertThat(isLagging(2)).isTrue();
    }

    @Test
    void leavingMemberFetchesTheWriteThatItMissed() {
        appendBlobs(1, 64, 0, 1, 2);
        List<Digest> missedDigests = appendBlobs(1, 64, 1, 2);

        replaceNode0WithNode3(List.of());

        waitUntil(() -> holds(0, missedDigests.getFirst()) && hasSyncReport(0));
    }

    @Test
    void lastSurvivorDoesNotLag() {
        for (int nodeId : List.of(0, 1)) {
            stopNode(nodeId);
            changeNode(nodeId, node -> node.withHealth(NodeHealth.DOWN));
        }

        assertNoLagDuring(() -> {}, List.of(2));
    }

    @Test
    void continuousWritesWithOneDeadPeerCauseNoLag() {
        stopNode(0);

        assertNoLagDuring(() -> appendBlobs(20, 64, 1), List.of(1, 2));
    }

    @Test
    void blobThatOnlyADeadPeerListedCausesNoLag() {
        network.setMessageFilter(
                (_, target, message) -> message instanceof SyncRequest.FetchBlobs && target.equals(getEndpoint(0)));
        call(0, new Put(firstEpoch, DIGEST, CONTENT));
        runSeconds(2);

        stopNode(0);

        assertNoLagDuring(() -> {}, List.of(1, 2));
    }

    /** Runs {@code step} ten times a second for 40 s. */
    private void assertNoLagDuring(Runnable step, List<Integer> nodeIds) {
        for (int index = 0; index < 400; index++) {
            step.run();
            scheduler.runFor(Duration.ofMillis(100));
            assertThat(nodeIds).noneMatch(this::isLagging);
        }
    }

    private boolean isLagging(int nodeId) {
        return !getHeartbeat(nodeId).laggingPartitions().isEmpty();
    }
}
