package io.epochstore.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.CommandResult;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.admin.api.HistoryEntry;
import io.epochstore.admin.api.NodeStatus;
import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeState;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.launcher.ProcessEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** An operator's work on the nodes, through the command line. */
class NodeCommandsTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void addsDrainsAndRetiresNodes() {
        LocalCluster cluster = fixture.startCluster(
                ClusterFixture.createC1Options().setNodeCount(3).setRackCount(3));
        List<Digest> digests = putBlobs();

        CommandResult refusal =
                fixture.runCli("node", "drain", "node-1", "--json").assertFailure(3, "TOO_FEW_NODES");
        assertThat(refusal.parseJson().path("code").asString()).isEqualTo("UNSAFE");

        fixture.runCli("cluster", "spawn", "--count", 1).assertSuccess();
        fixture.runCli("node", "add", "node-4", "--expected-epoch", 1).assertFailure(1, "epoch");
        assertThat(getState("node-4")).isEqualTo(NodeState.PENDING);
        fixture.runCli("node", "add", "--all-pending").assertSuccess();

        assertThat(fixture.runCli("node", "drain", "node-1", "--dry-run")
                        .assertSuccess()
                        .stdout())
                .contains("would be accepted");
        assertThat(getState("node-1")).isEqualTo(NodeState.ACTIVE);

        String reason = "disk \033[2J\nforged line";
        JsonNode operation = fixture.runCli("node", "drain", "node-1", "--no-wait", "--json", "--reason", reason)
                .assertSuccess()
                .parseJson();
        assertThat(fixture.runCli("operation", "wait", operation.path("id").asString())
                        .assertSuccess()
                        .stdout())
                .contains("done");
        assertThat(getState("node-1")).isEqualTo(NodeState.DRAINED);
        assertThat(fixture.runCli("operation", "list").assertSuccess().stdout())
                .contains("disk \\u001b[2J\\u000aforged line");

        fixture.runCli("node", "retire", "node-1").assertSuccess();
        fixture.runCli("node", "retire", "node-1").assertSuccess();
        fixture.runCli("cluster", "stop").assertSuccess();
        fixture.runCli("cluster", "start").assertSuccess();

        assertThat(cluster.findProcess("node-1")).isEmpty();
        assertBlobsReadable(digests);
    }

    @Test
    void movesDataForAChangedRackOnlyOnceItIsApproved() {
        fixture.startCluster(
                ClusterFixture.createOptions().setLedgerCount(1).setNodeCount(5).setRackCount(4));
        List<Digest> digests = putBlobs();
        int partitionCount = getNode("node-1").partitionCount();

        fixture.restartInRack("node-1", "rack-2");

        fixture.getAdminClient().waitUntilSettled(ClusterFixture.TIMEOUT);
        assertThat(getNode("node-1").rack()).isEqualTo("rack-1");
        assertThat(getNode("node-1").partitionCount()).isEqualTo(partitionCount);
        assertThat(runCommand("status"))
                .contains(
                        "LABEL_UNAPPROVED", "rack rack-1 -> rack-2", "restart them", "`epochstore node relabel node-1`")
                .doesNotContain("SHARED_RACK");
        assertThat(runCommand("node", "list")).contains("unapproved rack rack-1 -> rack-2");
        fixture.runCli("node", "drain", "--rack", "rack-2").assertFailure(1, "unapproved rack or host");
        fixture.runCli("node", "relabel", "node-2").assertFailure(1, "no unapproved label");
        assertThat(runCommand("node", "relabel", "node-1", "--dry-run"))
                .containsPattern("moves about [1-9]\\d* partitions")
                .containsPattern("2 copies in a rack +0 +[1-9]\\d* +0")
                .contains("node-1: rack rack-1 -> rack-2", "fullest node");
        assertThat(getNode("node-1").rack()).isEqualTo("rack-1");

        assertThat(runCommand("node", "relabel", "--host", "node-1")).contains("done");

        assertThat(getNode("node-1").rack()).isEqualTo("rack-2");
        assertThat(runCommand("status")).doesNotContain("LABEL_UNAPPROVED", "SHARED_RACK");
        assertThat(fixture.getAdminClient().listHistory(0, 10_000))
                .filteredOn(entry -> entry.reason().contains("rack rack-1 -> rack-2 (node-1)"))
                .extracting(HistoryEntry::type)
                .containsExactly("register", "relabel");
        assertBlobsReadable(digests);
    }

    @Test
    void addsTheReplacementOfADeadNodeBeforeItsRetire() {
        LocalCluster cluster = fixture.startCluster(ClusterFixture.createOptions()
                .setLedgerCount(1)
                .setNodeCount(3)
                .setRackCount(3)
                .putSetting("down_timeout", "3s"));
        List<Digest> digests = putBlobs();
        cluster.killProcess("node-1");
        fixture.getAdminClient()
                .waitUntil(
                        "node-1 to be DOWN",
                        ClusterFixture.TIMEOUT,
                        () -> getNode("node-1").health() == NodeHealth.DOWN);
        String name = cluster.spawnNodes(1).getFirst();

        runCommand("node", "add", name, "--timeout", "60s");

        assertThat(getNode("node-1").health()).isEqualTo(NodeHealth.DOWN);
        assertThat(getNode(name).partitionCount())
                .isGreaterThanOrEqualTo(getNode(name).targetPartitionCount() * 9 / 10);
        runCommand("node", "retire", "node-1");
        assertBlobsReadable(digests);
    }

    private String runCommand(Object... arguments) {
        return fixture.runCli(arguments).assertSuccess().stdout();
    }

    private NodeStatus getNode(String name) {
        return fixture.getAdminClient().findNode(name).orElseThrow();
    }

    @Test
    void patchesEveryNodeAndStopsAtAFailingCommand() throws IOException {
        LocalCluster cluster = fixture.startCluster(ClusterFixture.createC1Options());
        List<Digest> digests = putBlobs();
        List<Long> oldPids =
                cluster.getManifest().nodes().stream().map(ProcessEntry::pid).toList();
        String restart = Commands.createCli("cluster", "restart").command().stream()
                .collect(Collectors.joining("' '", "'", "' \"$EPOCHSTORE_NODES\""));

        fixture.runCli(
                        "node",
                        "patch",
                        "--no-reboot",
                        "--batch-size",
                        2,
                        "--command",
                        restart + " && echo $EPOCHSTORE_RACK >>patched")
                .assertSuccess();

        assertThat(Files.readAllLines(fixture.getScratchDirectory().resolve("patched")))
                .containsExactlyInAnyOrder("rack-1", "rack-2", "rack-3", "rack-4");
        assertThat(cluster.getManifest().nodes()).extracting(ProcessEntry::pid).doesNotContainAnyElementsOf(oldPids);
        assertThat(fixture.getAdminClient().listNodes())
                .extracting(NodeStatus::state)
                .containsOnly(NodeState.ACTIVE);
        assertBlobsReadable(digests);

        fixture.runCli("node", "patch", "--command", "false").assertFailure(1, "stay in maintenance");
        assertThat(fixture.getAdminClient().listNodes())
                .extracting(NodeStatus::state)
                .containsOnlyOnce(NodeState.MAINTENANCE);
    }

    @Test
    void reportsATimeoutAndTheLossOfTheQuorum() {
        LocalCluster cluster =
                fixture.startCluster(ClusterFixture.createC1Options().putSetting("repair_node_rate", "1KiB"));
        putBlobs();

        fixture.runCli("node", "drain", "--rack", "rack-1", "--timeout", "1s").assertFailure(5, "which continues");
        assertThat(getState("node-1")).isEqualTo(NodeState.DRAINING);

        cluster.killProcess("ledger-1");
        cluster.killProcess("ledger-2");
        fixture.getAdminClient()
                .waitUntil(
                        "a stale status",
                        ClusterFixture.TIMEOUT,
                        () -> fixture.getAdminClient().getStatus().stale());

        fixture.runCli("status").assertFailure(4, "no quorum");
        fixture.runCli("node", "resume", "node-1").assertExitCode(4);
        fixture.runCli("put", fixture.getClusterDirectory().resolve("config/node-1.conf"))
                .assertFailure(4, "NO_QUORUM");
    }

    private NodeState getState(String name) {
        return fixture.getAdminClient().findNode(name).orElseThrow().state();
    }

    private List<Digest> putBlobs() {
        return IntStream.range(0, 200)
                .mapToObj(index -> fixture.getClient().put(createContent(index)).digest())
                .toList();
    }

    private void assertBlobsReadable(List<Digest> digests) {
        for (int index = 0; index < digests.size(); index++) {
            assertThat(fixture.getClient().get(digests.get(index))).isEqualTo(createContent(index));
        }
    }

    private static byte[] createContent(int index) {
        byte[] content = new byte[50_000];
        new Random(index).nextBytes(content);
        return content;
    }
}
