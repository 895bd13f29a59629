package io.epochstore.node.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A joining member lags while the tails that it follows may omit a saved write, and only then. */
class IncompleteTailTest extends SyncTestBase {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void joiningMemberLagsWhileNoResponsivePeerKnowsItsTailStart(boolean isSubstitute) throws IOException {
        appendBlobsForSlowBackfill();
        restartWithUnreplicatedBlob(1, 2);
        saveDuplicateWrite(replaceNode0WithNode3(isSubstitute ? List.of(3) : List.of()));
        runSeconds(30);

        assertThat(holds(3, DIGEST)).isFalse();
        assertThat(getHeartbeat(3).laggingPartitions()).contains(PARTITION);
    }

    @Test
    void backfillingMemberLagsWhileItsSurvivingPeerDoesNotKnowItsTailStart() throws IOException {
        appendBlobsForSlowBackfill();
        restartWithUnreplicatedBlob(1);
        long epoch = replaceNode0WithNode3(List.of());
        network.partition(List.of(getEndpoint(2)), List.of(getEndpoint(3)));
        saveDuplicateWrite(epoch);
        stopNode(2);
        changeNode(2, node -> node.withHealth(NodeHealth.DOWN));
        runSeconds(30);

        assertThat(holds(3, DIGEST)).isFalse();
        assertThat(getHeartbeat(3).laggingPartitions()).contains(PARTITION);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void joiningMemberNeverLagsInAnIdlePartitionWithCompleteTails(boolean isSubstitute) {
        List<Digest> oldDigests = appendBlobsForSlowBackfill();
        replaceNode0WithNode3(isSubstitute ? List.of(3) : List.of());

        assertNode3DoesNotLag();
        assertThat(holds(3, oldDigests.getLast())).isFalse();
    }

    @Test
    void substituteDoesNotLagWhenItsBackfillIsOrdered() {
        appendBlobsForSlowBackfill();
        replaceNode0WithNode3(List.of(3));
        runSeconds(30);
        Assignment deferred = ledger.getMap().getAssignment(PARTITION);

        ledger.publishAssignment(createAssignment(deferred.current(), deferred.previous(), List.of()));

        assertNode3DoesNotLag();
    }

    @Test
    void substituteContinuesItsTailsAfterBothPeersRestart() throws IOException {
        List<Digest> oldDigests = appendBlobsForSlowBackfill();
        replaceNode0WithNode3(List.of(3));
        runSeconds(30);
        for (int nodeId : List.of(1, 2)) {
            long epoch = ledger.getEpoch();
            restartNode(nodeId);
            waitUntil(() -> nodes.get(nodeId).getReportedEpoch() > epoch);
        }
        List<Digest> newDigests = appendBlobs(1, 100, 1, 2);

        assertNode3DoesNotLag();
        assertThat(holds(3, newDigests.getFirst())).isTrue();
        assertThat(oldDigests).noneMatch(digest -> holds(3, digest));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void tailThatBeganAfterAMergedSetIsNoEvidence(boolean isProbed) throws IOException {
        Digest missedDigest = mergeSetWithWriteThatNode4Missed();

        if (isProbed) {
            Response response = call(4, new SyncRequest.SyncPartitions(ledger.getEpoch(), List.of(PARTITION)));
            assertThat(((Response.Inventory) response).partitions()).containsExactly(PARTITION);
            assertThat(holds(4, missedDigest)).isTrue();
        } else {
            runSeconds(30);
            assertThat(holds(4, missedDigest)).isFalse();
            assertThat(getHeartbeat(4).laggingPartitions()).contains(PARTITION);
        }
    }

    /**
     * The substitute, node 4, misses a write of the set (3, 4, 2) while node 3 is being backfilled and so serves no tail. That set
     * is merged into a later one, before whose start the tail of node 3 begins. Node 3 is the only responsive peer.
     */
    private Digest mergeSetWithWriteThatNode4Missed() throws IOException {
        startNode(4);
        waitUntil(() -> nodes.get(4).getReportedEpoch() > 0);
        network.partition(List.of(getEndpoint(4)), List.of(getEndpoint(0), getEndpoint(1), getEndpoint(2)));
        long epoch = ledger.getEpoch() + 1;
        ReplicaSet first = ReplicaSet.create(List.of(0, 1, 2), firstEpoch, epoch);
        ReplicaSet older = ReplicaSet.create(List.of(3, 4, 2), epoch, 0);
        publish(createAssignment(older, List.of(first), List.of(4)));
        Digest missedDigest = appendBlobs(1, 100, 2, 3).getFirst();
        runSeconds(5);

        List<ReplicaSet> previous = List.of(first, older.withEndEpoch(epoch + 1));
        ReplicaSet later = ReplicaSet.create(List.of(3, 4, 2), epoch + 1, 0);
        publish(new Assignment(later, previous, listSynced(0, 1, 2, 3), List.of(4), firstEpoch));
        publish(new Assignment(
                ReplicaSet.create(List.of(3, 4, 1), epoch + 2, 0),
                List.of(first, later.withEndEpoch(epoch + 2)),
                listSynced(0, 1, 2, 3),
                List.of(4),
                firstEpoch));
        for (int nodeId : List.of(0, 1, 2)) {
            stopNode(nodeId);
            changeNode(nodeId, node -> node.withHealth(NodeHealth.DOWN));
        }
        return missedDigest;
    }

    private Assignment createAssignment(ReplicaSet current, List<ReplicaSet> previous, List<Integer> deferredIds) {
        return new Assignment(current, previous, listSynced(0, 1, 2), deferredIds, firstEpoch);
    }

    /** Gives nodes 0, 1 and 2 blobs whose backfill takes minutes. */
    private List<Digest> appendBlobsForSlowBackfill() {
        ledger.repairBytesPerSecond = 16 << 10;
        List<Digest> digests = appendBlobs(2000, 4096, 0, 1, 2);
        runSeconds(5);
        return digests;
    }

    /** Restarts the nodes and gives them {@link #CONTENT}. Only node 3 can pull from now on, so they learn no peer's position. */
    private void restartWithUnreplicatedBlob(int... nodeIds) throws IOException {
        network.setMessageFilter(
                (source, _, message) -> message instanceof SyncRequest.PullLogs && !source.equals(getEndpoint(3)));
        for (int nodeId : nodeIds) {
            long epoch = ledger.getEpoch();
            restartNode(nodeId);
            waitUntil(() -> nodes.get(nodeId).getReportedEpoch() > epoch);
            stores.get(nodeId).appendBlob(DIGEST, new Payload(CONTENT), _ -> {});
        }
        runSeconds(1);
    }

    private void saveDuplicateWrite(long epoch) {
        for (int nodeId : List.of(1, 2)) {
            assertThat(call(nodeId, new Put(epoch, DIGEST, CONTENT))).isInstanceOf(Response.Stored.class);
        }
    }

    private void assertNode3DoesNotLag() {
        for (int second = 0; second < 40; second++) {
            runSeconds(1);
            assertThat(getHeartbeat(3).laggingPartitions())
                    .as("second=%d", second)
                    .isEmpty();
        }
    }
}
