package io.epochstore.acceptance.ledger;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.DataDirectory;
import io.epochstore.acceptance.fixture.LedgerObserver;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.common.Polling;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.launcher.NetworkPartition;
import io.epochstore.launcher.NetworkPartition.Direction;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OldDiskPartitionTest {
    private static final String RESTORED_NAME = "ledger-2";
    private static final List<String> FIRST_SIDE = List.of("ledger-1", "node-1", "node-2", "node-3");
    private static final List<String> SECOND_SIDE = List.of("ledger-3", "node-4", "node-5", "node-6");

    /** Longer than an admission with silent peers, an election and {@code down_timeout} together. */
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(12);

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    /** One member decides with the first side, forgets that, and then forms a majority with the second side. */
    @Test
    void keepsOneHistoryWhenAnOldDiskJoinsTheSideThatMissedTheNewestEpochs() throws IOException {
        assumeTrue(NetworkPartition.isSupported(), "network partitions need root, nftables, ss and setpriv");
        LoadedCluster cluster = LoadedCluster.start(
                fixture,
                LoadedCluster.createOptions()
                        .setNodeCount(6)
                        .setRackCount(3)
                        .setPartitionable(true)
                        .putSetting("down_timeout", "5s"));
        LocalCluster processes = cluster.processes();
        var ledger = new LedgerObserver(fixture);
        var directory = new DataDirectory(fixture, RESTORED_NAME);
        processes.killProcess(RESTORED_NAME);
        directory.saveCopy();
        cluster.startProcess(RESTORED_NAME);

        try (var _ = processes.partitionNetwork(SECOND_SIDE, List.of(), Direction.BOTH)) {
            SECOND_SIDE.stream().skip(1).forEach(name -> cluster.waitForHealth(name, NodeHealth.DOWN));
            processes.killProcess(RESTORED_NAME);
            // Otherwise the first side would pass on its epochs between the two partitions.
            FIRST_SIDE.forEach(processes::pauseProcess);
        }
        directory.restoreCopy();
        try (var _ = processes.partitionNetwork(FIRST_SIDE, List.of(), Direction.BOTH)) {
            FIRST_SIDE.forEach(processes::resumeProcess);
            processes.startProcesses(List.of(RESTORED_NAME));
            Polling.sleep(OBSERVATION_TIME);
            try (AdminClient member = processes.createMemberClient(RESTORED_NAME)) {
                assertThat(member.getStatus().epoch())
                        .as("the epoch of the restored member")
                        .isNull();
            }
        }

        List<String> memberNames = List.of("ledger-1", "ledger-2", "ledger-3");
        processes.waitUntilReady(memberNames);
        cluster.listNodeNames().forEach(name -> cluster.waitForHealth(name, NodeHealth.UP));
        cluster.admin().waitUntilSettled(TIMEOUT);
        cluster.load().restartWithoutFailures();
        cluster.verifyRecovery();
        ledger.assertOneOrderedHistory(memberNames);
    }
}
