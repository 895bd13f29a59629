package io.epochstore.acceptance.fault;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.CopyAudit;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.admin.api.HistoryEntry;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.core.map.OperationType;
import io.epochstore.launcher.ProcessEntry;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A saved blob survives SIGKILL of any one node, also during a drain, and of the whole cluster. */
class CrashTest extends SharedClusterTestBase {

    /** No node becomes DOWN, so a substitute cannot hide a missing copy. */
    @BeforeAll
    void startCluster() {
        cluster = LoadedCluster.start(
                fixture,
                LoadedCluster.createOptions().setNodeCount(5).setRackCount(5).putSetting("down_timeout", "10m"));
    }

    @Test
    void acknowledgedBlobIsAlreadyOnTwoReplicasOfItsEpoch() {
        for (int round = 0; round < 50; round++) {
            CopyAudit.assertWriteQuorums(cluster.observer(), cluster.load().saveBlobs(1, 4096));
        }
    }

    @Test
    void everyBlobIsReadableThroughACrashOfEachNode() {
        for (ProcessEntry node : cluster.processes().getManifest().nodes()) {
            crashAndRestart(node.name());
            cluster.admin().waitUntilSettled(TIMEOUT);
        }
    }

    @Test
    void everyBlobIsReadableThroughACrashDuringADrain() {
        cluster.load().saveBlobs(256, 16 << 10);
        cluster.admin().updateSettings(Map.of("repair_node_rate", "16KiB"));
        OperationStatus drain = cluster.submitOperation(OperationType.DRAIN, "node-1");
        cluster.admin()
                .waitUntil(
                        "a backfill", TIMEOUT, () -> cluster.admin().getStatus().unsettledPartitions() > 0);

        crashAndRestart("node-1");
        crashAndRestart("node-2");

        assertThat(cluster.admin().getOperation(drain.id()).isFinished()).isFalse();
        cluster.admin().updateSettings(Map.of("repair_node_rate", "1GiB"));
        cluster.waitUntilDone(drain);
        cluster.processes().killProcess("node-1");
        cluster.verifyRecovery();
        cluster.startProcess("node-1");
        cluster.runOperation(OperationType.RESUME, "node-1");
    }

    @Test
    void wholeClusterRestartsWithNothingLost() {
        cluster.load().waitForWrites(100);
        cluster.load().assertNoErrors();
        List<HistoryEntry> history = cluster.admin().listHistory(0, 10_000);

        cluster.processes().killAll();
        assertThat(cluster.processes().listRunningNames()).isEmpty();
        cluster.processes().startAll();

        cluster.load().stop();
        cluster.load().clearFailures();
        cluster.load().assertAllReadable();
        assertThat(cluster.admin().listHistory(0, 10_000)).startsWith(history.toArray(HistoryEntry[]::new));
        cluster.load().start();
        cluster.load().waitForWrites(100);
    }

    private void crashAndRestart(String nodeName) {
        cluster.processes().killProcess(nodeName);
        cluster.load().assertAllReadable();
        cluster.load().waitForWrites(50);
        cluster.startProcess(nodeName);
    }
}
