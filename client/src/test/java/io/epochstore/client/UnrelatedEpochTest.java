package io.epochstore.client;

import static io.epochstore.client.ScriptedCluster.assertFound;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.map.SyncedEpoch;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Response;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An epoch that leaves a partition as it is repeats no request. One that changes it voids the answers so far. */
class UnrelatedEpochTest {
    private static final byte[] CONTENT = "frame-0001".getBytes(UTF_8);

    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void writeIsSavedByReplicasAheadOfAndBehindTheClient() {
        cluster.commitUnrelatedEpoch();
        cluster.client.adoptMap(cluster.getMap());
        cluster.commitUnrelatedEpoch();
        cluster.publishMap(1);

        assertThat(cluster.put(CONTENT)).isInstanceOf(PutResult.Saved.class);

        cluster.waitUntilIdle();
        assertThat(cluster.countRequests(BlobRequest.Write.class)).isEqualTo(ReplicaSet.SIZE);
        assertThat(cluster.getReplica(2).history.getEpoch()).isOne();
    }

    @Test
    void checkIsDecidedByReplicasAheadOfAndBehindTheClient() {
        Digest savedDigest = cluster.storeBlob(CONTENT, 1, 2);
        Digest missingDigest = cluster.storeBlob(new byte[1]);
        cluster.commitUnrelatedEpoch();
        cluster.client.adoptMap(cluster.getMap());
        cluster.commitUnrelatedEpoch();
        cluster.publishMap(1);

        assertThat(cluster.findMissing(List.of(savedDigest, missingDigest)))
                .isEqualTo(new ExistenceResult.Checked(List.of(missingDigest), List.of()));

        assertThat(cluster.countRequests(BlobRequest.CheckDigests.class)).isEqualTo(ReplicaSet.SIZE);
    }

    @Test
    void missKeepsItsAnswersWhenTheLedgerIsAhead() {
        cluster.commitUnrelatedEpoch();
        cluster.publishMap(4, 5);

        assertThat(cluster.get(Digest.compute(CONTENT))).isInstanceOf(GetResult.NotFound.class);

        assertThat(cluster.countRequests(BlobRequest.ReadInline.class)).isEqualTo(ReplicaSet.SIZE);
    }

    /** The old members are a cover of their set by the reader's map, and the new ones have saved the blob. */
    @Test
    void missDiscardsItsAnswersWhenTheSetHasChanged() {
        cluster.commitEpoch(3, 4, 5, false);
        Digest digest = cluster.storeBlob(CONTENT, 4, 5);

        assertFound(cluster.get(digest), CONTENT);
    }

    /** Node 3 runs twice. The earlier process lacks what its successor has saved with node 2. */
    @Test
    void answerOfAnEarlierIncarnationIsNoCover() {
        ReplicaSet current = new ReplicaSet(1, 2, 3, 2, 0, 0);
        cluster.publishEpoch(new Assignment(current, List.of(), List.of(), List.of(), 1), node -> node);
        Digest digest = cluster.storeBlob(CONTENT, 2);
        cluster.getReplica(3).override =
                request -> request instanceof BlobRequest.ReadInline ? new Response.Absent(1) : null;
        cluster.delayResponses(2, _ -> Duration.ofMillis(300));

        assertFound(cluster.get(digest), CONTENT);
    }

    /** Node 1 has synced past the previous set in the reader's map, but has since restarted on an old disk. */
    @Test
    void answerOfALaterIncarnationIsNoCover() {
        ReplicaSet current = new ReplicaSet(1, 2, 3, 2, 0, 0);
        List<ReplicaSet> previous = List.of(new ReplicaSet(1, 4, 5, 1, 2, 0));
        cluster.publishEpoch(
                new Assignment(current, previous, List.of(new SyncedEpoch(1, 2)), List.of(), 1), node -> node);
        Digest digest = cluster.storeBlob(CONTENT, 4, 5);
        cluster.getReplica(1).override =
                request -> request instanceof BlobRequest.ReadInline ? new Response.Absent(3) : null;
        List.of(4, 5).forEach(nodeId -> cluster.delayResponses(nodeId, _ -> Duration.ofMillis(300)));

        assertFound(cluster.get(digest), CONTENT);
    }
}
