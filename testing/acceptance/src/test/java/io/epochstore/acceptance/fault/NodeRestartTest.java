package io.epochstore.acceptance.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.DataDirectory;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.OperationType;
import io.epochstore.launcher.LocalCluster;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** How a real process starts on its own directory, on a copy of it, and on a retired one. */
class NodeRestartTest {
    private static final String NODE_NAME = "node-1";
    private static final String WAIT_MESSAGE = "waiting 2500 ms for the lease";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private LocalCluster cluster;

    @BeforeEach
    void startCluster() {
        cluster = fixture.startCluster(
                ClusterFixture.createOptions().setLedgerCount(1).putSetting("down_timeout", "3s"));
    }

    @Test
    void waitsForItsPredecessorsLeaseOnlyOnACopiedDirectory() throws IOException {
        cluster.restartProcesses(NODE_NAME);
        cluster.waitUntilReady(List.of(NODE_NAME));
        assertThat(cluster.getLogFile(NODE_NAME)).content().doesNotContain(WAIT_MESSAGE);

        var directory = new DataDirectory(fixture, NODE_NAME);
        cluster.stopProcess(NODE_NAME);
        directory.saveCopy();
        directory.restoreCopy();
        cluster.restartProcesses(NODE_NAME);
        cluster.waitUntilReady(List.of(NODE_NAME));
        assertThat(cluster.getLogFile(NODE_NAME)).content().contains(WAIT_MESSAGE);
    }

    @Test
    void retiredDirectoryHandsItsBlobsOverAndExits() {
        for (int index = 0; index < 100; index++) {
            fixture.getClient().put(("blob-" + index).getBytes(UTF_8));
        }
        AdminClient admin = fixture.getAdminClient();
        cluster.killProcess(NODE_NAME);
        admin.waitUntil(
                NODE_NAME + " to be DOWN",
                ClusterFixture.TIMEOUT,
                () -> admin.findNode(NODE_NAME).orElseThrow().health() == NodeHealth.DOWN);
        admin.runOperation(OperationType.RETIRE, List.of(NODE_NAME), ClusterFixture.TIMEOUT);

        assertThat(fixture.runCli("server", "--config=cluster/config/%s.conf".formatted(NODE_NAME))
                        .assertSuccess()
                        .stderr())
                .contains("handing over blobCount=", "has handed all its blobs over")
                .doesNotContain("ERROR");

        long lastPid = cluster.getManifest().getProcess(NODE_NAME).pid();
        cluster.startAll();
        assertThat(cluster.getManifest().getProcess(NODE_NAME).pid()).isEqualTo(lastPid);
    }
}
