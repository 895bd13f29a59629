package io.epochstore.node.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest.SyncPartitions;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SyncProbeTest extends SyncTestBase {
    @Test
    void memberConfirmsOnlyOnceItHasFetchedTheWritesThatItMissed() {
        network.partition(List.of(getEndpoint(2)), List.of(getEndpoint(0), getEndpoint(1)));
        List<Digest> digests = appendBlobs(600, 100, 0, 1);
        assertThat(syncPartition(2)).isEmpty();

        network.healPartitions();
        assertThat(syncPartition(2)).containsExactly(PARTITION);
        assertThat(digests).allMatch(digest -> holds(2, digest));
    }

    @Test
    void oneStoppedPeerDoesNotPreventTheConfirmation() {
        saveBlob();
        stopNode(0);
        assertThat(syncPartition(2)).containsExactly(PARTITION);
    }

    @Test
    void memberWithADamagedCopyDoesNotConfirm() {
        saveBlob();
        corruptAndReadCopies(0, 1, 2);
        assertThat(syncPartition(2)).isEmpty();
    }

    @Test
    void joiningMemberNeedsTheNewWritesAndNotItsBackfill() {
        saveBlob();
        corruptCopies(0, 1, 2);
        long epoch = ledger.getEpoch() + 1;
        publish(new Assignment(
                ReplicaSet.create(List.of(3, 1, 2), epoch, 0),
                List.of(ReplicaSet.create(List.of(0, 1, 2), firstEpoch, epoch)),
                listSynced(0, 1, 2),
                List.of(),
                firstEpoch));
        assertThat(syncPartition(3)).containsExactly(PARTITION);
        assertThat(holds(3, DIGEST)).isFalse();

        network.partition(List.of(getEndpoint(3)), List.of(getEndpoint(0), getEndpoint(1), getEndpoint(2)));
        List<Digest> digests = appendBlobs(600, 100, 1, 2);
        assertThat(syncPartition(3)).isEmpty();
        network.healPartitions();
        assertThat(syncPartition(3)).containsExactly(PARTITION);
        assertThat(digests).allMatch(digest -> holds(3, digest));
    }

    @Test
    void joiningMemberDoesNotConfirmWhenItsBackfillEndsDuringTheProbe() {
        ReplicaSet current = ReplicaSet.create(List.of(3, 1, 2), ledger.getEpoch() + 1, 0);
        ReplicaSet previous = ReplicaSet.create(List.of(0, 1, 2), firstEpoch, current.startEpoch());
        publish(new Assignment(current, List.of(previous), listSynced(0, 1, 2), List.of(), firstEpoch));
        network.partition(List.of(getEndpoint(3)), List.of(getEndpoint(0), getEndpoint(1), getEndpoint(2)));
        stopNode(0);
        List.of(1, 2).forEach(nodeId -> stores.get(nodeId).appendBlob(DIGEST, new Payload(CONTENT), _ -> {}));
        runSeconds(1);
        corruptCopies(1, 2);
        network.healPartitions();
        List<Response> responses = sendRequest(3, new SyncPartitions(ledger.getEpoch(), List.of(PARTITION)));

        runSeconds(1);
        publish(new Assignment(current, List.of(), listSynced(1, 2, 3), List.of(), firstEpoch));

        assertThat(((Response.Inventory) awaitResponse(responses)).partitions()).isEmpty();
        assertThat(holds(3, DIGEST)).isFalse();
    }

    @Test
    void substituteReadsTheWholeLogOfAMemberThatIsBeingBackfilled() throws IOException {
        addSubstituteBesideBackfill();
        List<Digest> digests = appendBlobs(1, 100, 2, 3);
        assertThat(syncPartition(4)).containsExactly(PARTITION);
        assertThat(digests).allMatch(digest -> holds(4, digest));
    }

    @Test
    void substituteReadsTheWholeLogOfAMemberWhoseTailBeganLate() throws IOException {
        Assignment assignment = addSubstituteBesideBackfill();
        List<Digest> digests = appendBlobs(1, 100, 2, 3);
        runSeconds(3);
        publish(new Assignment(
                assignment.current(), assignment.previous(), listSynced(0, 1, 2, 3), List.of(4), firstEpoch));

        assertThat(syncPartition(4)).containsExactly(PARTITION);
        assertThat(digests).allMatch(digest -> holds(4, digest));
    }

    @Test
    void substituteFetchesABlobThatADuplicateWriteHasSaved() {
        List<Digest> oldDigests = appendBlobs(3, 100, 0, 1, 2);
        runSeconds(5);
        network.partition(List.of(getEndpoint(1)), List.of(getEndpoint(0), getEndpoint(2), getEndpoint(3)));
        assertThat(call(1, new Put(ledger.getEpoch(), DIGEST, CONTENT))).isInstanceOf(Response.Stored.class);
        long epoch = replaceNode0WithNode3(List.of(3));
        network.healPartitions();
        network.partition(List.of(getEndpoint(0), getEndpoint(2)), List.of(getEndpoint(1), getEndpoint(3)));
        for (int nodeId : List.of(1, 2)) {
            assertThat(call(nodeId, new Put(epoch, DIGEST, CONTENT))).isInstanceOf(Response.Stored.class);
        }

        assertThat(syncPartition(3)).containsExactly(PARTITION);
        assertThat(holds(3, DIGEST)).isTrue();
        assertThat(oldDigests).noneMatch(digest -> holds(3, digest));
    }

    /** The set's blobs count on both live members, so a copy on the third does not make the blob one of them. */
    @Test
    void substituteFetchesABlobThatOnlyAMemberInMaintenanceHadPulled() {
        changeNode(0, node -> node.withState(NodeState.MAINTENANCE, ledger.getEpoch() + 1));
        ReplicaSet oldSet = ReplicaSet.create(List.of(0, 1, 2), ledger.getEpoch() + 1, 0)
                .withMark(0, ReplicaSet.Mark.NEVER_LIVE, true);
        publish(new Assignment(oldSet, List.of(), listSynced(0, 1, 2), List.of(), firstEpoch));
        runSeconds(5);
        network.partition(List.of(getEndpoint(2)), List.of(getEndpoint(0), getEndpoint(1), getEndpoint(3)));
        assertThat(call(1, new Put(ledger.getEpoch(), DIGEST, CONTENT))).isInstanceOf(Response.Stored.class);
        runSeconds(5);
        assertThat(holds(0, DIGEST)).isTrue();
        long epoch = ledger.getEpoch() + 1;
        publish(new Assignment(
                ReplicaSet.create(List.of(3, 1, 2), epoch, 0),
                List.of(oldSet.withEndEpoch(epoch)),
                listSynced(0, 1, 2),
                List.of(3),
                firstEpoch));
        network.partition(List.of(getEndpoint(0)), List.of(getEndpoint(3)));
        for (int nodeId : List.of(1, 2)) {
            assertThat(call(nodeId, new Put(epoch, DIGEST, CONTENT))).isInstanceOf(Response.Stored.class);
        }

        assertThat(syncPartition(3)).containsExactly(PARTITION);
        assertThat(holds(3, DIGEST)).isTrue();
    }

    @Test
    void substituteLagsWhileItsOnlyReachableTailBeganLate() throws IOException {
        Assignment assignment = addSubstituteBesideBackfill();
        List<Digest> digests = appendBlobs(1, 100, 2, 3);
        runSeconds(3);
        publish(new Assignment(
                assignment.current(), assignment.previous(), listSynced(0, 1, 2, 3), List.of(4), firstEpoch));
        runSeconds(30);

        assertThat(holds(4, digests.getFirst())).isFalse();
        assertThat(getHeartbeat(4).laggingPartitions()).contains(PARTITION);

        network.healPartitions();
        waitUntil(() -> getHeartbeat(4).laggingPartitions().isEmpty() && holds(4, digests.getFirst()));
    }

    /** Node 1 has restarted, and no peer has pulled from it since, so it cannot tell which of its blobs another member holds. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void substituteLagsWhileItsOnlyReachableTailHasNoKnownStart(boolean isStartKnown) throws IOException {
        saveDuplicateWriteWithoutSubstitute(isStartKnown);
        runSeconds(30);

        assertThat(holds(3, DIGEST)).isEqualTo(isStartKnown);
        assertThat(getHeartbeat(3).laggingPartitions().contains(PARTITION)).isNotEqualTo(isStartKnown);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void substituteLagsWhileItsOnlySurvivingTailHasNoKnownStart(boolean isStartKnown) throws IOException {
        saveDuplicateWriteWithoutSubstitute(isStartKnown);
        stopNodesAndMarkDown(0, 2);
        runSeconds(30);

        assertThat(holds(3, DIGEST)).isEqualTo(isStartKnown);
        assertThat(getHeartbeat(3).laggingPartitions().contains(PARTITION)).isNotEqualTo(isStartKnown);
        assertThat(getHeartbeat(1).laggingPartitions()).isEmpty();
    }

    @Test
    void substituteLagsWhileItsOnlySurvivingTailBeganLate() throws IOException {
        Assignment assignment = addSubstituteBesideBackfill();
        List<Digest> digests = appendBlobs(1, 100, 2, 3);
        runSeconds(3);
        publish(new Assignment(
                assignment.current(), assignment.previous(), listSynced(0, 1, 2, 3), List.of(4), firstEpoch));
        stopNodesAndMarkDown(0, 1, 2);
        runSeconds(30);

        assertThat(holds(4, digests.getFirst())).isFalse();
        assertThat(getHeartbeat(4).laggingPartitions()).contains(PARTITION);
    }

    /** The leader tells such a confirmation from one of the node's own copies only by the map of its request. */
    @Test
    void fullHomeConfirmsForItsSubstituteOnlyInTheEpochOfTheRequest() {
        long earlierEpoch = replaceNode0WithNode3(List.of(3));
        changeNode(0, node -> node.withFull(true));
        runSeconds(5);

        Response response = call(0, new SyncPartitions(earlierEpoch, List.of(PARTITION)));

        assertThat(((Response.Inventory) response).partitions()).isEmpty();
        assertThat(syncPartition(0)).containsExactly(PARTITION);
    }

    private void stopNodesAndMarkDown(int... nodeIds) {
        for (int nodeId : nodeIds) {
            stopNode(nodeId);
            changeNode(nodeId, node -> node.withHealth(NodeHealth.DOWN));
        }
    }

    /** Saves a blob on nodes 1 and 2. Node 1 had it before node 3 became a substitute, and is the only peer that node 3 reaches. */
    private void saveDuplicateWriteWithoutSubstitute(boolean isStartKnown) throws IOException {
        appendBlobs(1, 100, 0, 1, 2);
        runSeconds(5);
        network.partition(List.of(getEndpoint(0), getEndpoint(2)), List.of(getEndpoint(1), getEndpoint(3)));
        if (!isStartKnown) {
            restartNode(1);
            waitUntil(() -> nodes.get(1).getReportedEpoch() > firstEpoch);
        }
        assertThat(call(1, new Put(ledger.getEpoch(), DIGEST, CONTENT))).isInstanceOf(Response.Stored.class);
        long epoch = replaceNode0WithNode3(List.of(3));
        for (int nodeId : List.of(1, 2)) {
            assertThat(call(nodeId, new Put(epoch, DIGEST, CONTENT))).isInstanceOf(Response.Stored.class);
        }
    }

    @Test
    void memberConfirmsWithTheLogOfAFormerHolderAfterADeclaredLoss() {
        List<Digest> digests = appendBlobs(1, 100, 3);
        changeNode(3, node -> node.withState(NodeState.DRAINED, 0));
        for (int nodeId : List.of(0, 1)) {
            stopNode(nodeId);
            changeNode(nodeId, node -> node.withHealth(NodeHealth.FAILED).withLoss(ledger.getEpoch() + 1, true));
        }
        publish(new Assignment(
                ReplicaSet.create(List.of(0, 1, 2), firstEpoch, 0),
                List.of(),
                listSynced(2),
                List.of(),
                firstEpoch,
                List.of(),
                List.of(3)));

        assertThat(syncPartition(2)).containsExactly(PARTITION);
        assertThat(digests).allMatch(digest -> holds(2, digest));
    }

    /** Node 3 is being backfilled, and is the only peer that the substitute, node 4, reaches. */
    private Assignment addSubstituteBesideBackfill() throws IOException {
        startNode(4);
        waitUntil(() -> nodes.get(4).getReportedEpoch() > 0);
        ReplicaSet current = ReplicaSet.create(List.of(3, 4, 2), ledger.getEpoch() + 1, 0);
        ReplicaSet previous = ReplicaSet.create(List.of(0, 1, 2), firstEpoch, current.startEpoch());
        publish(new Assignment(current, List.of(previous), listSynced(0, 1, 2), List.of(4), firstEpoch));
        network.partition(List.of(getEndpoint(4)), List.of(getEndpoint(0), getEndpoint(1), getEndpoint(2)));
        return ledger.getMap().getAssignment(PARTITION);
    }

    private List<Integer> syncPartition(int nodeId) {
        Response response =
                call(nodeId, new SyncPartitions(ledger.getEpoch(), List.of(-1, PARTITION, PARTITION, 1 << 20)));
        return ((Response.Inventory) response).partitions();
    }
}
