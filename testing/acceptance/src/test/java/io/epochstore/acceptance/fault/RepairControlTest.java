package io.epochstore.acceptance.fault;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.acceptance.fixture.CopyAudit;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.admin.api.OperationRequest;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.admin.client.AdminException;
import io.epochstore.bench.blob.KnownBlob;
import io.epochstore.client.BlobNotFoundException;
import io.epochstore.client.OperationFailedException;
import io.epochstore.common.Polling;
import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The operator's control over data movement: budgets, cancellation, maintenance expiry and declared loss. */
class RepairControlTest extends SharedClusterTestBase {
    private static final String UNLIMITED_RATE = "1GiB";
    private static final long SLOW_BYTES_PER_SECOND = 512 << 10;

    /** The latency target is out of reach, so that only the budgets limit repair, also on a busy machine. */
    @BeforeAll
    void startCluster() {
        cluster = LoadedCluster.start(
                fixture,
                LoadedCluster.createOptions()
                        .setNodeCount(6)
                        .setRackCount(6)
                        .putSetting("repair_latency_target", "1m"));
        cluster.load().saveBlobs(2048, 16 << 10);
    }

    @Test
    void budgetsChangeWhileADrainRuns() {
        setBudget("repair_node_rate", "0");
        OperationStatus drain = cluster.submitOperation(OperationType.DRAIN, "node-1");
        cluster.waitForBlocker(drain, "REPAIR_PAUSED");
        long pausedBytes = getMovedBytes();
        cluster.load().waitForWrites(100);
        assertThat(getMovedBytes()).isEqualTo(pausedBytes);

        setBudget("repair_cluster_rate", String.valueOf(SLOW_BYTES_PER_SECOND));
        cluster.load().waitForWrites(100);
        long startNanos = System.nanoTime();
        setBudget("repair_node_rate", UNLIMITED_RATE);
        // Each of the 5 targets may start one batch of 512 KiB ahead of its budget.
        long burstBytes = 5 * (512 << 10);
        waitForMovedBytes(pausedBytes + burstBytes + 4 * SLOW_BYTES_PER_SECOND);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(4));
        OperationStatus progress = cluster.admin().getOperation(drain.id());
        assertThat(progress.bytesLeft()).as("%s", progress).isPositive();
        assertThat(progress.bytesPerSecond()).as("%s", progress).isPositive();
        assertThat(progress.estimatedSecondsLeft()).as("%s", progress).isPositive();

        setBudget("repair_cluster_rate", UNLIMITED_RATE);
        cluster.waitUntilDone(drain);
        cluster.runOperation(OperationType.RESUME, "node-1");
    }

    /** Cancels at once, when replica sets have changed but no byte has moved, and when some partitions have moved. */
    @Test
    void cancellationAtAnyPointRestoresThePlacement() {
        for (OperationType type : List.of(OperationType.DRAIN, OperationType.RETIRE)) {
            cancelOperation(type, "0", () -> {});
            cancelOperation(
                    type,
                    "0",
                    () -> cluster.admin()
                            .waitUntil(
                                    "new replica sets",
                                    TIMEOUT,
                                    () -> cluster.admin().getStatus().unsettledPartitions() > 0));
            int partitionCount = countAssignedPartitions("node-2");
            cancelOperation(
                    type,
                    "512KiB",
                    () -> Polling.waitUntil(
                            "a partition to leave node-2",
                            TIMEOUT,
                            () -> countAssignedPartitions("node-2") < partitionCount));
        }
    }

    @Test
    void cancelledAddCanBeSubmittedAgain() {
        String name = cluster.processes().spawnNodes(1).getFirst();
        setBudget("repair_node_rate", "0");
        OperationStatus addition = cluster.submitOperation(OperationType.ADD, name);
        cluster.waitForBlocker(addition, "REPAIR_PAUSED");

        assertThat(cluster.admin().cancelOperation(addition.id()).state()).isEqualTo(OperationState.CANCELLED);

        setBudget("repair_node_rate", UNLIMITED_RATE);
        cluster.verifyRecovery();
        cluster.runOperation(OperationType.ADD, name);
        assertThat(countAssignedPartitions(name)).isPositive();
        cluster.runOperation(OperationType.RETIRE, name);
    }

    @Test
    void expiredMaintenanceIsRepairedWithoutTheNode() {
        cluster.runOperation(OperationType.MAINTENANCE, "node-3");
        cluster.processes().stopProcess("node-3");
        cluster.load().waitForWrites(100);
        assertThat(cluster.admin().getStatus().minLiveCopies()).isEqualTo(2);

        cluster.admin().updateSettings(Map.of("maintenance_timeout", "3s"));
        cluster.waitForHealthCheck("MAINTENANCE_EXPIRED");
        cluster.verifyRecovery();
        assertThat(countAssignedPartitions("node-3")).isZero();

        cluster.admin().updateSettings(Map.of("maintenance_timeout", "1h"));
        cluster.startProcess("node-3");
        cluster.runOperation(OperationType.RESUME, "node-3");
    }

    @Test
    void declaredLossEndsTheWaitForTwoDestroyedNodes() {
        String[] lostNames = {"node-5", "node-6"};
        assertThatThrownBy(() -> cluster.submitOperation(OperationType.DECLARE_LOSS, lostNames))
                .isInstanceOfSatisfying(
                        AdminException.class,
                        e -> assertThat(e.getBody().toString()).contains("NOT_LOST"));
        ClusterMap map = cluster.observer().getCurrentMap();
        Digest absentDigest = Stream.generate(() ->
                        KnownBlob.createAbsent(ThreadLocalRandom.current()).digest())
                .limit(10_000)
                .filter(digest -> CopyAudit.listReplicaNames(map, digest).containsAll(List.of(lostNames)))
                .findFirst()
                .orElseThrow();
        cluster.load().setAbsentLookupsEnabled(false);

        Arrays.stream(lostNames).forEach(cluster.processes()::wipeProcess);
        cluster.processes().startAll();
        cluster.waitForHealthCheck("NO_COVER");
        cluster.load().assertAllReadable();
        assertThatThrownBy(() -> fixture.createClient(builder -> builder).get(absentDigest))
                .isInstanceOf(OperationFailedException.class);

        OperationRequest request = OperationRequest.of(OperationType.DECLARE_LOSS, List.of(lostNames));
        assertThat(cluster.admin().previewOperation(request).affectedPartitions())
                .isPositive();
        cluster.runOperation(OperationType.DECLARE_LOSS, lostNames);
        assertThatThrownBy(() -> fixture.getClient().get(absentDigest)).isInstanceOf(BlobNotFoundException.class);
        cluster.load().setAbsentLookupsEnabled(true);
    }

    private void cancelOperation(OperationType type, String nodeRate, Runnable waitForProgress) {
        int partitionCount = countAssignedPartitions("node-2");
        setBudget("repair_node_rate", nodeRate);
        OperationStatus operation = cluster.submitOperation(type, "node-2");
        waitForProgress.run();

        assertThat(cluster.admin().cancelOperation(operation.id()).state()).isEqualTo(OperationState.CANCELLED);

        assertThat(cluster.getNode("node-2").state()).isEqualTo(NodeState.ACTIVE);
        setBudget("repair_node_rate", UNLIMITED_RATE);
        cluster.admin().waitUntil("node-2 to get its partitions back", TIMEOUT, () -> {
            ClusterMap map = cluster.observer().getCurrentMap();
            return map.assignments().stream().allMatch(Assignment::isSettled)
                    && countAssignedPartitions("node-2") >= partitionCount;
        });
        cluster.verifyRecovery();
    }

    /** Returns once every node has adopted the setting. */
    private void setBudget(String key, String rate) {
        cluster.admin().updateSettings(Map.of(key, rate));
        ClusterMap map = cluster.observer().getCurrentMap();
        Polling.waitUntil(
                "all nodes to adopt " + map,
                TIMEOUT,
                () -> map.nodes().stream()
                        .filter(NodeInfo::isLive)
                        .allMatch(node -> cluster.observer().getReportedEpoch(node.name()) >= map.epoch()));
    }

    private int countAssignedPartitions(String nodeName) {
        ClusterMap map = cluster.observer().getCurrentMap();
        int nodeId = Objects.requireNonNull(map.findNode(nodeName)).id();
        return (int) map.assignments().stream()
                .filter(assignment -> assignment.isAssignedTo(nodeId))
                .count();
    }

    private long getMovedBytes() {
        return cluster.admin().getStatus().bytesMoved();
    }

    private void waitForMovedBytes(long byteCount) {
        cluster.admin().waitUntil("bytes_moved=" + byteCount, TIMEOUT, () -> getMovedBytes() >= byteCount);
    }
}
