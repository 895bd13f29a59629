package io.epochstore.node.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest.SyncPartitions;
import io.epochstore.node.membership.Suspicion;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 0 is full or suspects its peers, and node 3 is the substitute. */
class ForwardingTest extends SyncTestBase {
    private final List<Integer> suspectedNodeIds = new ArrayList<>();

    @Override
    protected Suspicion createSuspicion(int nodeId) {
        return new Suspicion() {
            @Override
            public boolean isSuspected(int peerId) {
                return listSuspectedNodeIds().contains(peerId);
            }

            @Override
            public List<Integer> listSuspectedNodeIds() {
                return nodeId == 0 ? List.copyOf(suspectedNodeIds) : List.of();
            }
        };
    }

    @Test
    void fullHomeThatReachesNoPeerLagsAndDoesNotConfirm() {
        List<Digest> digests = saveWritesThatNode0Refuses();
        suspectedNodeIds.addAll(List.of(1, 2));
        network.partition(List.of(getEndpoint(0)), List.of(getEndpoint(1), getEndpoint(2)));
        replaceNode0WithNode3(List.of(3));
        runSeconds(5);

        assertThat(digests).noneMatch(digest -> holds(0, digest) || holds(3, digest));
        assertThat(syncPartition()).isEmpty();
        assertThat(getHeartbeat(0).laggingPartitions()).contains(PARTITION);
    }

    @Test
    void fullHomeForwardsThroughSuspectedPeersThatAnswer() {
        List<Digest> digests = saveWritesThatNode0Refuses();
        suspectedNodeIds.addAll(List.of(1, 2, 3));
        replaceNode0WithNode3(List.of(3));

        waitUntil(() -> digests.stream().allMatch(digest -> holds(3, digest)));
        runSeconds(2);
        assertThat(syncPartition()).containsExactly(PARTITION);
    }

    @Test
    void oneForwardedLogSufficesBesideADeadPeer() {
        List<Digest> digests = saveWritesThatNode0Refuses();
        stopNode(1);
        suspectedNodeIds.add(1);
        replaceNode0WithNode3(List.of(3));
        runSeconds(3);

        assertThat(syncPartition()).containsExactly(PARTITION);
        assertThat(getHeartbeat(0).laggingPartitions()).isEmpty();
        assertThat(digests).allMatch(digest -> holds(3, digest));
    }

    @Test
    void memberLagsWhileItCannotPullFromPeersThatOnlyItSuspects() {
        suspectedNodeIds.addAll(List.of(1, 2));
        network.partition(List.of(getEndpoint(0)), List.of(getEndpoint(1), getEndpoint(2)));

        waitUntil(() -> getHeartbeat(0).laggingPartitions().contains(PARTITION));
    }

    @Test
    void fullMemberHasTheSubstituteOfAFailedOneFetchOnlyTheBlobsWithOneLiveCopy() {
        List<Digest> digests = saveWritesThatNode0Refuses();
        stopNode(1);
        changeNode(1, node -> node.withHealth(NodeHealth.FAILED));
        long epoch = ledger.getEpoch() + 1;
        publish(new Assignment(
                ReplicaSet.create(List.of(0, 3, 2), epoch, 0),
                List.of(ReplicaSet.create(List.of(0, 1, 2), firstEpoch, epoch)),
                listSynced(0, 1, 2),
                List.of(3),
                firstEpoch));

        waitUntil(() -> digests.stream().allMatch(digest -> holds(3, digest)));
        assertThat(holds(3, DIGEST)).isFalse();
    }

    /** Nodes 1 and 2 have pulled the blobs from each other, so a tail begins after them. */
    private List<Digest> saveWritesThatNode0Refuses() {
        saveBlob();
        disks.getFirst().setCapacityBytes(disks.getFirst().getAllocatedBytes());
        changeNode(0, node -> node.withFull(true));
        runSeconds(2);
        List<Digest> digests = appendBlobs(10, 4096, 1, 2);
        runSeconds(10);
        return digests;
    }

    private List<Integer> syncPartition() {
        return ((Response.Inventory) call(0, new SyncPartitions(ledger.getEpoch(), List.of(PARTITION)))).partitions();
    }
}
