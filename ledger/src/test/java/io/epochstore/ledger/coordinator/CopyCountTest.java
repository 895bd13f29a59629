package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.ClusterStatus;
import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.coordinator.CoordinatorFixture.FakeNode;
import io.epochstore.ledger.status.MemberFacts;
import io.epochstore.ledger.status.StatusReport;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three nodes that each hold 10 blobs of each of the 128 partitions. */
class CopyCountTest {
    private final CoordinatorFixture fixture = new CoordinatorFixture(3, 3);
    private final FakeNode node = fixture.nodes.get("node-1");

    @Test
    void fullNodeIsACopyOnlyOfTheBlobsThatItHolds() {
        node.freeBytes = 0;
        node.maxBlobCount = 10;
        fixture.blobsPerPartition = 15;
        fixture.runSeconds(3);
        assertThat(listBlobCounts()).containsExactly(0L, 0L, 640L, 1280L);

        fixture.killNodes("node-2");

        assertThat(listBlobCounts()).containsExactly(0L, 640L, 1280L, 0L);
        assertThat(fixture.describeCluster().minLiveCopies()).isEqualTo(1);
    }

    @Test
    void writesThatTwoFullNodesRefusedEndangerNoSavedBlob() {
        for (FakeNode full : List.of(node, fixture.nodes.get("node-2"))) {
            full.freeBytes = 0;
            full.maxBlobCount = 10;
            full.laggingPartitions = List.of(0);
        }
        fixture.blobsPerPartition = 11;
        fixture.runSeconds(10);

        assertThat(fixture.describeCluster().minLiveCopies()).isEqualTo(2);
    }

    @Test
    void nodeThatHasSpaceAgainIsNoCopyUntilItHasCaughtUp() {
        node.freeBytes = 0;
        node.maxBlobCount = 10;
        node.canSync = false;
        fixture.blobsPerPartition = 15;
        fixture.runSeconds(10);

        node.freeBytes = 1 << 30;
        fixture.runSeconds(3);
        assertThat(listBlobCounts()).containsExactly(0L, 0L, 640L, 1280L);

        node.maxBlobCount = 15;
        node.canSync = true;
        fixture.runSeconds(3);
        assertThat(fixture.listCheckCodes()).isEmpty();
    }

    @Test
    void memberThatLacksBlobsWithoutKnowingItIsNoCopyOfThem() {
        node.maxBlobCount = 10;
        fixture.blobsPerPartition = 11;

        fixture.runSeconds(10);

        assertThat(listBlobCounts()).containsExactly(0L, 0L, 128L, 1280L);
        assertThat(fixture.listCheckCodes()).containsExactly("REDUCED_REDUNDANCY");
    }

    @Test
    void silentMemberIsNoCopyOfTheBlobsAfterItsLastReport() {
        String[] names = fixture.startNodes(1);
        FakeNode added = fixture.nodes.get(names[0]);
        fixture.runSeconds(1);
        // Its next three heartbeats carry its sync reports, but no usage.
        added.heartbeatCount = 1;
        fixture.submitOperation(OperationType.ADD, false, names);
        fixture.runUntil(() -> added.heartbeatCount == 4, 3);
        added.reachesLedger = false;

        fixture.blobsPerPartition = 11;
        fixture.runSeconds(15);

        assertThat(fixture.getState().streamUnsettled()).isEmpty();
        assertThat(fixture.describeCluster().minLiveCopies()).isEqualTo(2);
    }

    /** The member's own pings succeed, and no heartbeat tells it of the missed writes. */
    @Test
    void outdatedHeartbeatsProveNoCopy() {
        fixture.isLeader = false;
        fixture.nodes.values().forEach(peer -> peer.reachesLedger = false);
        fixture.runSeconds(4);
        assertThat(fixture.describeCluster().minLiveCopies()).isEqualTo(3);

        node.maxBlobCount = 10;
        fixture.blobsPerPartition = 15;
        fixture.runSeconds(10);
        assertThat(listBlobCounts()).containsExactly(1280L, 0L, 0L, 0L);
        assertThat(fixture.listCheckCodes()).contains("NODE_SILENT");

        fixture.nodes.values().forEach(peer -> peer.reachesLedger = true);
        fixture.runSeconds(10);
        assertThat(listBlobCounts()).containsExactly(0L, 0L, 640L, 1280L);
    }

    @Test
    void restartedMemberCountsNoCopyWithoutAHeartbeat() {
        HeartbeatTable table = new HeartbeatTable(fixture.loop);
        table.adoptMap(fixture.getState().map());
        assertThat(table.hasPendingReports()).isTrue();

        fixture.runSeconds(2);

        assertThat(table.hasPendingReports()).isFalse();
        assertThat(table.hasMissingReports()).isTrue();
        assertThat(table.countUnheardNodes()).isEqualTo(3);
        ClusterStatus cluster = new StatusReport(fixture.getState(), table.observeCluster(), Map.of(), true)
                .describeCluster(new MemberFacts(fixture.getStatus(), 0, 0));
        assertThat(cluster.minLiveCopies()).isZero();
        assertThat(cluster.blobCount()).isNull();
        assertThat(cluster.redundancy())
                .map(ClusterStatus.Redundancy::blobCount)
                .containsExactly(null, 0L, 0L, 0L);
    }

    @Test
    void usageOfANodeWithBlobsIsPendingUntilItArrives() {
        node.blobCount = 1280;
        fixture.restartNode("node-1");
        node.heartbeatCount = 1; // The member misses the heartbeat that has the usage.
        fixture.runSeconds(1);
        assertThat(fixture.coordinator.getAdmin().hasPendingReports()).isTrue();

        fixture.runSeconds(3);

        assertThat(fixture.coordinator.getAdmin().hasPendingReports()).isFalse();
        assertThat(fixture.coordinator.getAdmin().hasMissingReports()).isFalse();
    }

    @Test
    void reportsOfNodesThatAreDownAreNotMissing() {
        LedgerFixture ledger = LedgerFixture.createCluster(3, 3);
        HeartbeatTable table = new HeartbeatTable(fixture.loop);
        ledger.setHealth(NodeHealth.DOWN, "node-1", "node-2");
        table.adoptMap(ledger.getMap());
        assertThat(table.hasMissingReports()).isTrue();

        ledger.setHealth(NodeHealth.DOWN, "node-3");
        table.adoptMap(ledger.getMap());

        assertThat(table.hasMissingReports()).isFalse();
    }

    @Test
    void damagedAndMissingCopiesDoNotCount() {
        node.damagedPartitions = List.of(1, 2);
        fixture.nodes.get("node-2").laggingPartitions = List.of(3);

        fixture.runSeconds(1);

        assertThat(listBlobCounts()).containsExactly(0L, 0L, 3L, 1277L);
        assertThat(fixture.describeCluster().redundancy().get(2).partitionCount())
                .isEqualTo(3);
    }

    /** Each node has one damaged copy in partition 0. A negative index stands for a node that does not name its digest. */
    @ParameterizedTest
    @CsvSource({"1, 2, 3, 2", "1, 1, 2, 1", "1, 2, -1, 1"})
    void damageOfDifferentBlobsCostsEachOnlyOneCopy(int index1, int index2, int index3, int expectedCopies) {
        List<Integer> indexes = List.of(index1, index2, index3);
        for (int number = 1; number <= 3; number++) {
            FakeNode holder = fixture.nodes.get("node-" + number);
            int index = indexes.get(number - 1);
            holder.damagedPartitions = List.of(0);
            holder.damagedDigests = index < 0 ? List.of() : List.of(new Digest(0, 0, 0, index));
        }

        fixture.runSeconds(1);

        assertThat(fixture.describeCluster().minLiveCopies()).isEqualTo(expectedCopies);
        assertThat(fixture.listCheckCodes().contains("BELOW_TWO_COPIES")).isEqualTo(expectedCopies < 2);
    }

    @Test
    void partitionWithAnUnavailableBlobHasNoLiveCopy() {
        node.damagedPartitions = List.of(0);
        node.unavailableDigests = List.of(new Digest(0, 0, 0, 1));

        fixture.runSeconds(1);

        assertThat(fixture.describeCluster().redundancy().getFirst().partitionCount())
                .isEqualTo(1);
        assertThat(listBlobCounts()).containsExactly(1L, 0L, 0L, 1279L);
    }

    @Test
    void countOfUnavailableBlobsIsALowerBoundOnceANodeListsNoMore() {
        List<Digest> digests = IntStream.range(0, 64)
                .mapToObj(index -> new Digest(0, 0, 0, index))
                .toList();
        node.unavailableDigests = digests.subList(0, 63);
        fixture.runSeconds(1);
        assertThat(fixture.getCheck("BLOBS_UNAVAILABLE").message()).startsWith("63 blobs");

        node.unavailableDigests = digests;
        fixture.runSeconds(1);
        assertThat(fixture.getCheck("BLOBS_UNAVAILABLE").message()).startsWith("at least 64 blobs");
    }

    @Test
    void countsStayAtThreeUnderLoadAndThroughMoves() {
        fixture.loop.scheduleRepeating(50_000_000, () -> fixture.blobsPerPartition++);
        fixture.submitOperation(OperationType.ADD, false, fixture.startNodes(3));

        for (int step = 0; step < 300; step++) {
            if (step == 150) {
                fixture.submitOperation(OperationType.DRAIN, false, "node-1");
            }
            fixture.runSeconds(0.1);
            assertThat(listBlobCounts()).startsWith(0L, 0L, 0L);
            assertThat(fixture.listCheckCodes()).isEmpty();
        }
    }

    @Test
    void blobsThatAreDeclaredLostAreNoLongerCounted() {
        node.maxBlobCount = 10;
        fixture.blobsPerPartition = 15;
        fixture.runSeconds(3);
        fixture.killNodes("node-2", "node-3");
        assertThat(listBlobCounts()).containsExactly(640L, 1280L, 0L, 0L);

        fixture.blobsPerPartition = 10;
        fixture.submitOperation(OperationType.ADD, false, fixture.startNodes(2));
        fixture.submitOperation(OperationType.DECLARE_LOSS, false, "node-2", "node-3");
        fixture.runSeconds(15);

        assertThat(listBlobCounts()).containsExactly(0L, 0L, 0L, 1280L);
        assertThat(fixture.describeCluster().blobCount()).isEqualTo(1280);
    }

    @Test
    void noCopyIsLiveOnceAllNodesHaveStopped() {
        fixture.nodes.values().forEach(peer -> peer.setRunning(false));

        fixture.runSeconds(20);

        assertThat(listBlobCounts()).containsExactly(1280L, 0L, 0L, 0L);
    }

    @Test
    void drainedNodeCountsAndIsNotSafeToStopOnceItsSuccessorsAreGone() {
        fixture.runOperation(OperationType.ADD, fixture.startNodes(1));
        fixture.runSeconds(3);
        fixture.runOperation(OperationType.DRAIN, "node-2");
        assertThat(fixture.describeNode("node-2").safeToStop()).isTrue();

        fixture.killNodes("node-1", "node-3", "node-4");

        assertThat(fixture.describeNode("node-2").safeToStop()).isFalse();
        assertThat(listBlobCounts()).containsExactly(0L, 1280L, 0L, 0L);
    }

    @Test
    void peerWithDamageOrLagDoesNotMakeANodeSafeToStop() {
        FakeNode peer = fixture.nodes.get("node-2");
        fixture.runOperation(OperationType.MAINTENANCE, "node-1");

        peer.damagedPartitions = List.of(7);
        fixture.runSeconds(1);
        assertThat(fixture.describeNode("node-1").safeToStop()).isFalse();

        peer.damagedPartitions = List.of();
        peer.laggingPartitions = IntStream.range(0, 5).boxed().toList();
        fixture.runSeconds(1);
        assertThat(fixture.describeNode("node-1").safeToStop()).isFalse();

        peer.laggingPartitions = List.of();
        fixture.runSeconds(1);
        assertThat(fixture.describeNode("node-1").safeToStop()).isTrue();
    }

    /** Returns the numbers of blobs with 0, 1, 2 and 3 live copies. */
    private List<Long> listBlobCounts() {
        return fixture.describeCluster().redundancy().stream()
                .map(ClusterStatus.Redundancy::blobCount)
                .toList();
    }
}
