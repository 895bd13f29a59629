package io.epochstore.node.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.Read;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.store.index.CopyState;
import io.epochstore.testkit.disk.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 is retired while it has the only copy of a blob. */
class HandoverTest extends SyncTestBase {
    @Test
    void directoryThatIsNotInTheMapDeliversItsBlobs() throws IOException {
        storeOnlyCopy();
        stopNode(0);
        retireNode0();
        removeNode0();

        restartNode(0);

        waitUntil(() -> getCopyState(0) == CopyState.ABSENT);
        assertThat(List.of(1, 2, 3)).allMatch(this::hasIntactCopy);
        waitUntil(() -> !exitMessages.isEmpty());
    }

    @ParameterizedTest(name = "hasLostRecords={0}")
    @ValueSource(booleans = {false, true})
    void directoryDeletesItsFilesBeforeItExits(boolean hasLostRecords) throws IOException {
        storeOnlyCopy();
        stopNode(0);
        if (hasLostRecords) {
            disks.getFirst().corruptBlob(DIGEST, CONTENT, SimulatedDisk.RecordPart.HEADER);
        }
        retireNode0();
        removeNode0();

        restartNode(0);

        waitUntil(() -> !exitMessages.isEmpty());
        assertThat(disks.getFirst().listFiles()).noneMatch(name -> name.endsWith(".segment"));
    }

    /** A store that has lost records saves no checkpoint before its activation, so its log keeps listing the discarded copy. */
    @Test
    void directoryWithLostRecordsExitsOnceItsDamagedCopyIsDeclaredLost() throws IOException {
        storeOnlyCopy();
        Digest intactDigest = appendBlobs(1, 16, 0).getFirst();
        byte[] lostContent = {1, 2, 3};
        Digest lostDigest = Digest.compute(lostContent);
        stores.getFirst().appendBlob(lostDigest, new Payload(lostContent), _ -> {});
        runSeconds(3);
        stopNode(0);
        corruptCopies(0);
        disks.getFirst().corruptBlob(lostDigest, lostContent, SimulatedDisk.RecordPart.HEADER);
        retireNode0();
        removeNode0();
        restartNode(0);
        runSeconds(30);
        assertThat(stores.getFirst().listLostPartitions()).isNotEmpty();
        assertThat(getHeartbeat(1).unavailableDigests()).containsExactly(DIGEST);
        assertThat(exitMessages).isEmpty();

        declareLoss();

        assertHandoverCompletes(intactDigest);
    }

    @Test
    void directoryThatCannotSaveACheckpointExitsOnceItsDamagedCopyIsDeclaredLost() throws IOException {
        storeOnlyCopy();
        Digest intactDigest = appendBlobs(1, 16, 0).getFirst();
        runSeconds(3);
        stopNode(0);
        corruptCopies(0);
        retireNode0();
        removeNode0();
        restartNode(0);
        runSeconds(30);
        assertThat(getHeartbeat(1).unavailableDigests()).containsExactly(DIGEST);
        assertThat(exitMessages).isEmpty();

        disks.getFirst().failNextSyncs(Integer.MAX_VALUE);
        declareLoss();

        assertHandoverCompletes(intactDigest);
    }

    @Test
    void deliversToAnUnsettledPartitionAndKeepsItsCopyUntilAllMembersAnswer() throws IOException {
        storeOnlyCopy();
        stopNode(0);
        retireNode0();
        removeNode0();
        long epoch = ledger.getEpoch() + 1;
        ReplicaSet oldSet = ledger.getMap().getAssignment(PARTITION).current();
        publish(new Assignment(
                ReplicaSet.create(oldSet.listNodeIds(), epoch, 0),
                List.of(oldSet.withEndEpoch(epoch)),
                List.of(),
                List.of(),
                firstEpoch));
        network.isolate(getEndpoint(3));

        restartNode(0);
        runSeconds(30);
        assertThat(List.of(0, 1, 2)).allMatch(this::hasIntactCopy);
        assertThat(exitMessages).isEmpty();
        assertFailure(call(0, new Read(epoch, new Digest(0, 0, 0, 0), 0, 1)), ErrorCode.UNAVAILABLE);

        network.reconnect(getEndpoint(3));
        waitUntil(() -> getCopyState(0) == CopyState.ABSENT);
        assertThat(hasIntactCopy(3)).isTrue();
    }

    @Test
    void processThatWasRetiredWhileUnreachableDeliversItsBlobs() {
        storeOnlyCopy();
        network.isolate(getEndpoint(0));
        retireNode0();

        network.reconnect(getEndpoint(0));

        waitUntil(() -> getCopyState(0) == CopyState.ABSENT);
        assertThat(List.of(1, 2, 3)).allMatch(this::hasIntactCopy);
    }

    private void assertHandoverCompletes(Digest intactDigest) {
        runSeconds(30);
        assertThat(exitMessages).hasSize(1);
        for (int nodeId : List.of(1, 2, 3)) {
            assertThat(holds(nodeId, intactDigest)).isTrue();
            assertThat(getHeartbeat(nodeId).unavailableDigests()).isEmpty();
        }
    }

    private void storeOnlyCopy() {
        network.setMessageFilter((_, _, message) -> message instanceof SyncRequest);
        call(0, new Put(firstEpoch, DIGEST, CONTENT));
        runSeconds(3);
    }

    private void retireNode0() {
        settleWithoutNode0(List.of());
        changeNode(0, node -> node.withState(NodeState.RETIRED, 0));
        ledger.retiredStoreIds.add(stores.getFirst().getStoreId());
        network.setMessageFilter((_, _, _) -> false);
    }

    private void removeNode0() {
        ledger.publishDelta(new MapDelta(ledger.getEpoch() + 1, List.of(), List.of(0), List.of(), null, null, 0));
    }
}
