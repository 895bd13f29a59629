package io.epochstore.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.admin.api.NodeStatus;
import io.epochstore.common.Polling;
import io.epochstore.common.PrivateFiles;
import io.epochstore.core.map.NodeState;
import io.epochstore.launcher.ClusterManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code node patch} on a host with two nodes, with a command that returns before they stop, as {@code reboot} does. */
class HostPatchTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void keepsTheWholeHostInMaintenanceUntilItHasRestarted() throws Exception {
        ClusterManifest manifest = fixture.startCluster(
                        ClusterFixture.createOptions().setNodeCount(3).setLedgerCount(1))
                .getManifest();
        Path directory = fixture.getScratchDirectory();
        Files.writeString(directory.resolve("host.conf"), """
            cluster-id = %s
            ledger = %s
            rack = rack-9
            host = store-9
            http-port = 0
            [disk-a]
            data-dir = a
            [disk-b]
            data-dir = b
            """.formatted(
                        manifest.clusterId(), manifest.ledger().getFirst().formatMemberAddress()));
        Process server = startCli("host.log", "server", "--config=host.conf");
        fixture.getAdminClient()
                .waitUntil(
                        "2 nodes to register",
                        ClusterFixture.TIMEOUT,
                        () -> listHostNodes().size() == 2);
        fixture.runCli("node", "add", "--all-pending").assertSuccess();

        assertThat(fixture.runCli("node", "patch", "--host=store-9", "--dry-run", "--command=touch runs")
                        .assertSuccess()
                        .stdout())
                .endsWith("batches\n  disk-a disk-b\n");
        assertThat(directory.resolve("runs")).doesNotExist();

        Process patch = startCli(
                "patch.log",
                "node",
                "patch",
                "disk-a",
                "--no-reboot",
                "--command=echo $EPOCHSTORE_HOST $EPOCHSTORE_NODES >>runs");
        Polling.waitUntil(
                "the patch to wait for the restart",
                ClusterFixture.TIMEOUT,
                () -> PrivateFiles.readText(directory.resolve("patch.log")).contains("to restart"));
        assertThat(listHostNodes()).allMatch(node -> node.state() == NodeState.MAINTENANCE && node.safeToStop());

        server.destroyForcibly().waitFor();
        startCli("host-restarted.log", "server", "--config=host.conf");
        assertThat(patch.waitFor(ClusterFixture.TIMEOUT)).isTrue();
        assertThat(patch.exitValue()).isZero();
        assertThat(listHostNodes()).extracting(NodeStatus::state).containsExactly(NodeState.ACTIVE, NodeState.ACTIVE);
        assertThat(Files.readAllLines(directory.resolve("runs"))).containsExactly("store-9 disk-a disk-b");

        fixture.runCli(
                        "node",
                        "patch",
                        "disk-a",
                        "--per-node",
                        "--no-restart",
                        "--command=test \"$EPOCHSTORE_NODES\" = disk-a")
                .assertSuccess();

        fixture.runCli("node", "maintenance", "--host=store-9", "--duration=1s").assertSuccess();
        assertThat(listHostNodes()).allMatch(node -> node.state() == NodeState.MAINTENANCE);
        Polling.waitUntil(
                "the maintenance to expire",
                ClusterFixture.TIMEOUT,
                () -> fixture.runCli("status").stdout().contains("MAINTENANCE_EXPIRED"));

        fixture.getCluster().killProcess("node-2");
        fixture.runCli("node", "patch", "node-1", "--dry-run").assertFailure(3, "unsafe");
    }

    private Process startCli(String logFileName, Object... arguments) throws IOException {
        Process process = fixture.createCli(arguments)
                .redirectError(
                        fixture.getScratchDirectory().resolve(logFileName).toFile())
                .start();
        fixture.addResource(() -> process.destroyForcibly().waitFor());
        return process;
    }

    private List<NodeStatus> listHostNodes() {
        return fixture.getAdminClient().listNodes().stream()
                .filter(node -> node.host().equals("store-9"))
                .toList();
    }
}
