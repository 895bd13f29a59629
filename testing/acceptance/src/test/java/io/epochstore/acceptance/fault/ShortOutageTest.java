package io.epochstore.acceptance.fault;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.CopyAudit;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.acceptance.fixture.SavedBlob;
import io.epochstore.admin.api.ClusterStatus;
import io.epochstore.common.Polling;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.OperationType;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Pauses, patching and flapping cost clients nothing, and move no more data than a node has missed. */
class ShortOutageTest extends SharedClusterTestBase {

    /** The stored data is several times what a node misses, so a needless backfill shows in the moved bytes. */
    @BeforeAll
    void startCluster() {
        cluster = LoadedCluster.start(
                fixture, LoadedCluster.createOptions().setNodeCount(5).setRackCount(5));
        cluster.load().saveBlobs(1024, 32 << 10);
    }

    @Override
    void verifyRecovery() {
        cluster.admin().updateSettings(Map.of("down_timeout", "10s"));
        cluster.verifyRecovery();
    }

    @Test
    void repeatedPausesMakeNoEpochAndMoveNoByte() {
        ClusterStatus statusBefore = waitForStableStatus();
        int pauseWriteCount = 0;

        for (int round = 0; round < 3; round++) {
            cluster.processes().pauseProcess("node-1");
            int savedCount = cluster.load().listSavedBlobs().size();
            Polling.sleep(Duration.ofSeconds(3));
            pauseWriteCount += cluster.load().listSavedBlobs().size() - savedCount;
            cluster.processes().resumeProcess("node-1");
            Polling.sleep(Duration.ofSeconds(7));
        }

        ClusterStatus statusAfter = cluster.admin().getStatus();
        System.out.printf(
                "pauses: writes_during_pauses=%d %s%n",
                pauseWriteCount, cluster.load().formatSummary());
        assertThat(statusAfter.epoch()).isEqualTo(statusBefore.epoch());
        assertThat(statusAfter.bytesMoved()).isEqualTo(statusBefore.bytesMoved());
        assertThat(pauseWriteCount).isPositive();
    }

    @Test
    void patchingEveryNodeKeepsTwoCopiesAndMovesOnlyWhatWasMissed() {
        long movedBytesBefore = waitForStableStatus().bytesMoved();
        ClusterMap firstMap = cluster.observer().getCurrentMap();

        cluster.listNodeNames().forEach(this::patchNode);

        long movedBytes = waitForStableStatus().bytesMoved() - movedBytesBefore;
        long missedBytes = computeMissedBytes(firstMap);
        System.out.printf(
                "patching: moved_bytes=%d missed_bytes=%d %s%n",
                movedBytes, missedBytes, cluster.load().formatSummary());
        assertThat(movedBytes).isPositive().isLessThanOrEqualTo(missedBytes * 3 / 2);
        for (ClusterMap map : cluster.observer().listMaps(firstMap.epoch())) {
            assertThat(map.assignments()).as("%s", map).allMatch(assignment -> map.countLiveCopies(assignment) >= 2);
        }
    }

    /** The hold times are lower bounds, which a busy machine cannot break. */
    @Test
    void flappingNodeStaysDownLongerAfterEachOutage() {
        cluster.admin().updateSettings(Map.of("down_timeout", "2s"));

        for (int holdSeconds : List.of(0, 2, 4, 8)) {
            cluster.processes().pauseProcess("node-5");
            cluster.waitForHealth("node-5", NodeHealth.DOWN);
            long resumeNanos = System.nanoTime();
            cluster.processes().resumeProcess("node-5");
            cluster.waitForHealth("node-5", NodeHealth.UP);

            assertThat(Duration.ofNanos(System.nanoTime() - resumeNanos))
                    .isGreaterThanOrEqualTo(Duration.ofSeconds(holdSeconds));
        }
    }

    private void patchNode(String name) {
        cluster.runOperation(OperationType.MAINTENANCE, name);
        cluster.admin()
                .waitUntil(
                        name + " to be safe to stop",
                        TIMEOUT,
                        () -> cluster.getNode(name).safeToStop());
        cluster.processes().stopProcess(name);
        assertThat(CopyAudit.findHolders(
                                cluster.observer(),
                                cluster.observer().getLatestMap(),
                                cluster.load().listSavedBlobs())
                        .values())
                .allMatch(holders -> holders.size() >= 2);
        cluster.load().waitForWrites(50);
        cluster.startProcess(name);
        cluster.runOperation(OperationType.RESUME, name);
    }

    /** Sums the blobs that were written while one of their replicas in {@code firstMap} took no writes. */
    private long computeMissedBytes(ClusterMap firstMap) {
        long byteCount = 0;
        for (SavedBlob blob : cluster.load().listSavedBlobs()) {
            if (blob.epoch() > firstMap.epoch()) {
                ClusterMap map = cluster.observer().getMap(blob.epoch());
                int partition = map.getPartition(blob.digest());
                for (int nodeId : firstMap.getAssignment(partition).current().listNodeIds()) {
                    boolean tookWrites = map.getAssignment(partition).current().contains(nodeId)
                            && map.getNode(nodeId).isLive();
                    byteCount += tookWrites ? 0 : blob.content().size();
                }
            }
        }
        return byteCount;
    }

    /** Returns a settled status that 100 more writes did not change, so that it includes the last heartbeats. */
    private ClusterStatus waitForStableStatus() {
        AtomicReference<ClusterStatus> status = new AtomicReference<>();
        cluster.admin().waitUntil("a stable status", TIMEOUT, () -> {
            ClusterStatus earlierStatus = cluster.admin().getStatus();
            cluster.load().waitForWrites(100);
            status.set(cluster.admin().getStatus());
            return earlierStatus.isSettled() && listStableFields(earlierStatus).equals(listStableFields(status.get()));
        });
        return Objects.requireNonNull(status.get());
    }

    /** Omits the blob counts and rates, which every write changes. */
    private static List<Object> listStableFields(ClusterStatus status) {
        return Arrays.asList(
                status.epoch(),
                status.healthName(),
                status.ledger().leader(),
                status.unsettledPartitions(),
                status.minLiveCopies(),
                status.bytesMoved(),
                status.stale());
    }
}
