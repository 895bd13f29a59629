package io.epochstore.acceptance.fault;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochstore.acceptance.fixture.BackgroundLoad;
import io.epochstore.acceptance.fixture.CopyAudit;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.acceptance.fixture.SavedBlob;
import io.epochstore.admin.api.HistoryEntry;
import io.epochstore.admin.api.NodeStatus;
import io.epochstore.admin.api.OperationRequest;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.admin.client.AdminException;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OperationFailedException;
import io.epochstore.common.Polling;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.launcher.NetworkPartition;
import io.epochstore.launcher.NetworkPartition.Direction;
import java.net.InetAddress;
import java.net.http.HttpRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Network partitions, made by dropping packets in the kernel. */
class PartitionTest extends SharedClusterTestBase {
    /** One node of each rack, so that some partitions have all 3 replicas on the minority side. */
    private static final List<String> MINORITY_NODES = List.of("node-1", "node-2", "node-3");

    private static final InetAddress MINORITY_ADDRESS = NetworkPartition.getClientAddress(0);

    @BeforeAll
    void startCluster() {
        assumeTrue(NetworkPartition.isSupported(), "network partitions need root, nftables, ss and setpriv");
        cluster = LoadedCluster.start(
                fixture,
                LoadedCluster.createOptions()
                        .setNodeCount(6)
                        .setRackCount(3)
                        .setPartitionable(true)
                        .putSetting("down_timeout", "5s"));
    }

    @Override
    void verifyRecovery() {
        cluster.admin()
                .waitUntil(
                        "all nodes to be UP",
                        TIMEOUT,
                        () -> cluster.admin().listNodes().stream().allMatch(node -> node.health() == NodeHealth.UP));
        cluster.verifyRecovery();
    }

    @Test
    void minoritySideRefusesChangesAndServesReadsAlsoAfterARestart() throws Exception {
        ClusterMap oldMap = cluster.observer().getCurrentMap();
        List<SavedBlob> oldBlobs = cluster.load().saveBlobs(256, 1024);
        CopyAudit.waitForThreeCopies(cluster.observer(), oldBlobs);
        List<SavedBlob> minorityBlobs = oldBlobs.stream()
                .filter(blob -> countMinorityReplicas(oldMap, blob) > 0)
                .toList();
        assertThat(minorityBlobs).anyMatch(blob -> countMinorityReplicas(oldMap, blob) == ReplicaSet.SIZE);
        String oldLeader = cluster.processes().waitForLeader();
        List<String> minorityNames =
                Stream.concat(MINORITY_NODES.stream(), Stream.of(oldLeader)).toList();

        try (var _ = cluster.processes().partitionNetwork(minorityNames, List.of(MINORITY_ADDRESS), Direction.BOTH)) {
            assertRefusesMembershipChanges(oldLeader);
            List<SavedBlob> majorityBlobs = saveOnMajoritySide();
            assertServesOnlyReads(minorityBlobs, majorityBlobs);

            minorityNames.forEach(cluster.processes()::killProcess);
            cluster.processes().startProcesses(minorityNames);
            assertRefusesMembershipChanges(oldLeader);
            assertServesOnlyReads(minorityBlobs, majorityBlobs);
        }
        cluster.load().stop();

        // The load's client was on the majority side, which lacked all replicas of some partitions.
        cluster.load().clearFailures();
        cluster.load().start();
        cluster.processes().waitUntilReady(minorityNames);
        cluster.admin().waitUntilSettled(TIMEOUT);
        assertThat(cluster.admin().listHistory(oldMap.epoch(), 10_000))
                .extracting(HistoryEntry::type)
                .doesNotContain("drain", "maintenance", "retire");
    }

    @Test
    void nodeThatNobodyReachesBecomesDownDespiteItsHeartbeats() {
        try (var _ = cluster.processes().partitionNetwork(List.of("node-4"), List.of(), Direction.TO_GROUP)) {
            cluster.waitForHealth("node-4", NodeHealth.DOWN);
            cluster.load().waitForWrites(100);
            cluster.load().assertAllReadable();
            assertThat(cluster.admin().listNodes())
                    .filteredOn(node -> node.health() != NodeHealth.UP)
                    .extracting(NodeStatus::name)
                    .containsExactly("node-4");
        }
    }

    /** The node suspects all of its peers, which must not make any of them DOWN. */
    @Test
    void nodeThatReachesNobodyHarmsNoOtherNode() {
        long firstEpoch = cluster.observer().getCurrentMap().epoch();
        try (var _ = cluster.processes().partitionNetwork(List.of("node-5"), List.of(), Direction.FROM_GROUP)) {
            cluster.admin()
                    .waitUntil(
                            "node-5 to be silent for twice down_timeout",
                            TIMEOUT,
                            () -> cluster.admin().listNodes().stream()
                                    .anyMatch(node ->
                                            node.heartbeatAgeMillis() != null && node.heartbeatAgeMillis() > 10_000));
            cluster.load().waitForWrites(100);
            cluster.load().assertAllReadable();
        }

        assertThat(cluster.observer().listMaps(firstEpoch))
                .flatExtracting(ClusterMap::nodes)
                .allMatch(node -> node.health() == NodeHealth.UP || node.name().equals("node-5"));
    }

    private static long countMinorityReplicas(ClusterMap map, SavedBlob blob) {
        return CopyAudit.listReplicaNames(map, blob.digest()).stream()
                .filter(MINORITY_NODES::contains)
                .count();
    }

    /** Returns the writes that succeed. Those to a partition with no replica on the majority side cannot. */
    private List<SavedBlob> saveOnMajoritySide() {
        MINORITY_NODES.forEach(name -> cluster.waitForHealth(name, NodeHealth.DOWN));
        EpochstoreClient client = fixture.createClient(builder -> builder);
        List<CompletableFuture<SavedBlob>> writes = new ArrayList<>();
        Predicate<Future<?>> isSaved = write -> write.state() == Future.State.SUCCESS;
        Polling.waitUntil("64 writes on the majority side", TIMEOUT, () -> {
            IntStream.range(0, 8).forEach(_ -> writes.add(cluster.load().saveBlob(client, 512)));
            return writes.stream().filter(isSaved).count() >= 64;
        });
        return writes.stream().filter(isSaved).map(CompletableFuture::join).toList();
    }

    private void assertRefusesMembershipChanges(String memberName) {
        try (AdminClient member = cluster.processes().createMemberClient(memberName)) {
            List<CompletableFuture<OperationStatus>> requests = Stream.of(
                            OperationType.DRAIN, OperationType.MAINTENANCE, OperationType.RETIRE)
                    .map(type -> CompletableFuture.supplyAsync(
                            () -> member.submitOperation(OperationRequest.of(type, List.of("node-4"))),
                            Thread::startVirtualThread))
                    .toList();
            for (CompletableFuture<OperationStatus> request : requests) {
                assertThatThrownBy(request::join)
                        .cause()
                        .isInstanceOfSatisfying(
                                AdminException.class,
                                e -> assertThat(e.getCode()).isEqualTo(AdminException.NO_QUORUM));
            }
        }
    }

    /** Uses new clients, which must get their map from the minority side, and a node's HTTP gateway. */
    private void assertServesOnlyReads(List<SavedBlob> minorityBlobs, List<SavedBlob> majorityBlobs) throws Exception {
        BackgroundLoad.assertReadable(
                fixture.createClient(
                        builder -> builder.localAddress(MINORITY_ADDRESS).timeout(TIMEOUT)),
                minorityBlobs);
        SavedBlob heldBlob = minorityBlobs.getFirst();
        String path = "/cas/" + heldBlob.digest();
        assertThat(fixture.sendRequest(fixture.createRequest("node-1", path)).body())
                .isEqualTo(heldBlob.generateBytes());

        EpochstoreClient client = fixture.createClient(builder -> builder.localAddress(MINORITY_ADDRESS));
        BackgroundLoad.assertReadable(client, List.of(heldBlob));
        List<CompletableFuture<?>> operations = new ArrayList<>();
        minorityBlobs.forEach(blob -> operations.add(client.putAsync(blob.generateBytes())));
        minorityBlobs.forEach(_ -> operations.add(cluster.load().saveBlob(client, 512)));
        majorityBlobs.forEach(blob -> operations.add(client.getAsync(blob.digest())));
        HttpRequest.Builder upload = fixture.createRequest("node-1", path)
                .PUT(HttpRequest.BodyPublishers.ofByteArray(heldBlob.generateBytes()));
        assertThat(fixture.sendRequest(upload).statusCode()).isEqualTo(503);
        for (CompletableFuture<?> operation : operations) {
            assertThatThrownBy(operation::join).hasCauseInstanceOf(OperationFailedException.class);
        }
    }
}
