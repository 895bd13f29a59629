package io.epochstore.node.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.store.index.CopyState;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes 1 and 2 are full, and node 0 is not. */
class RefusedWriteTest extends SyncTestBase {
    private static final int RESERVE_BYTES = 4096;

    @Test
    void restartedFullMembersFetchTheOnlyCopyIntoTheirReserve() throws IOException {
        fillNodes1And2();
        Digest digest = appendBlobs(1, 100, 0).getFirst();
        runSeconds(10);
        assertThat(List.of(1, 2)).noneMatch(nodeId -> holds(nodeId, digest));

        publishRestartedSet();

        waitUntil(() -> hasSyncReport(1) && hasSyncReport(2));
        assertThat(List.of(1, 2)).allMatch(nodeId -> holds(nodeId, digest));
    }

    @Test
    void secondCopiesTakeAtMostAQuarterOfTheReserve() throws IOException {
        fillNodes1And2();
        appendBlobs(40, 100, 0);
        runSeconds(1);
        long initialBytes = stores.get(1).getStatus().allocatedBytes();

        publishRestartedSet();
        runSeconds(30);

        assertThat(stores.get(1).getStatus().allocatedBytes() - initialBytes).isBetween(1L, RESERVE_BYTES / 4L);
        assertThat(hasSyncReport(1)).isFalse();
    }

    @Test
    void replicaStoresNoNewBlobWhileBothOthersAreFull() {
        changeNode(1, node -> node.withFull(true));
        changeNode(2, node -> node.withFull(true));

        assertFailure(call(0, new Put(ledger.getEpoch(), DIGEST, CONTENT)), ErrorCode.NO_SPACE);
        assertThat(getCopyState(0)).isEqualTo(CopyState.ABSENT);

        changeNode(2, node -> node.withFull(false));
        assertThat(call(0, new Put(ledger.getEpoch(), DIGEST, CONTENT))).isInstanceOf(Response.Stored.class);
        changeNode(2, node -> node.withFull(true));
        assertThat(call(0, new Put(ledger.getEpoch(), DIGEST, CONTENT))).isInstanceOf(Response.Stored.class);
    }

    /** The refusal of one large blob makes all three full, although smaller blobs fit. */
    @Test
    void fullReplicaStoresABlobThatFits() {
        List.of(0, 1, 2).forEach(nodeId -> changeNode(nodeId, node -> node.withFull(true)));

        assertThat(call(0, new Put(ledger.getEpoch(), DIGEST, CONTENT))).isInstanceOf(Response.Stored.class);
    }

    /** The other full replica may still have space for the blob, and needs this one to save it. */
    @Test
    void replicaStoresABlobWhileOneOfTwoFullReplicasIsDown() {
        changeNode(1, node -> node.withFull(true));
        changeNode(2, node -> node.withFull(true).withHealth(NodeHealth.DOWN));

        assertThat(call(0, new Put(ledger.getEpoch(), DIGEST, CONTENT))).isInstanceOf(Response.Stored.class);
    }

    private void fillNodes1And2() {
        saveBlob();
        disks.subList(1, 3).forEach(disk -> disk.setCapacityBytes(disk.getAllocatedBytes() + RESERVE_BYTES));
        runSeconds(2);
    }

    /** Publishes the assignment that follows a restart of all members, once node 0 has synced. */
    private void publishRestartedSet() throws IOException {
        ReplicaSet oldSet = ledger.getMap().getAssignment(PARTITION).current();
        for (int nodeId = 0; nodeId < ReplicaSet.SIZE; nodeId++) {
            stopNode(nodeId);
            restartNode(nodeId);
        }
        runSeconds(5);
        long epoch = ledger.getEpoch() + 1;
        publish(new Assignment(
                ReplicaSet.create(oldSet.listNodeIds(), epoch, 0),
                List.of(oldSet.withEndEpoch(epoch)),
                listSynced(0),
                List.of(),
                firstEpoch,
                listSynced(1, 2),
                List.of()));
    }
}
