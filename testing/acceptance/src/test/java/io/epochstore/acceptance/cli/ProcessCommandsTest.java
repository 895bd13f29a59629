package io.epochstore.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.CommandResult;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.common.Json;
import io.epochstore.common.Polling;
import io.epochstore.core.Digest;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.launcher.ProcessEntry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Starting processes, with credentials and configuration files, and the ledger's own commands. */
class ProcessCommandsTest {
    private static final byte[] CONTENT = "frame 0001".getBytes(StandardCharsets.UTF_8);

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void tlsClusterRotatesTokensAndKeepsSecretsOutOfLogsAndArguments() throws IOException {
        CommandResult start = fixture.runCli(
                        "cluster", "start", "--tls", "--nodes=3", "--base-port=0", "--partitions=64", "--json")
                .assertSuccess();
        LocalCluster cluster = fixture.getCluster();
        Path credentials = cluster.getCredentials().getPath();
        String oldToken = cluster.getManifest().adminToken();
        Path oldTokenFile = Files.writeString(fixture.getScratchDirectory().resolve("old.token"), oldToken);
        Path file = Files.write(fixture.getScratchDirectory().resolve("frame"), CONTENT);
        ProcessEntry.Node node = cluster.getManifest().nodes().getFirst();

        fixture.runCli("put", file, "--token-file", credentials.resolve("read.token"))
                .assertFailure(1, "UNAUTHORIZED");
        fixture.runCli(
                        "put",
                        file,
                        "--seed",
                        node.rpcAddress(),
                        "--ca-file",
                        credentials.resolve("ca.pem"),
                        "--token-file",
                        credentials.resolve("write.token"))
                .assertSuccess();
        CommandResult curl = Commands.runProcess(Commands.createProgram(
                "curl",
                "-fsS",
                "--noproxy",
                "*",
                "--cacert",
                credentials.resolve("ca.pem"),
                "-H",
                "Authorization: Bearer " + oldToken,
                node.httpUrl() + "/cas/" + Digest.compute(CONTENT)));
        assertThat(curl.assertSuccess().stdoutBytes()).isEqualTo(CONTENT);

        fixture.runCli("credentials", "rotate", credentials, "admin").assertSuccess();
        fixture.runCli("status", "--token-file", oldTokenFile).assertSuccess();
        fixture.runCli("credentials", "revoke-old", credentials, "admin").assertSuccess();
        Polling.waitUntil(
                "the old token to be refused",
                ClusterFixture.TIMEOUT,
                () -> fixture.runCli("status", "--token-file", oldTokenFile).exitCode() == 1);
        fixture.runCli("status").assertSuccess();

        List<String> secrets = List.of(oldToken, cluster.getManifest().adminToken());
        assertThat(start.stdout()).doesNotContain(secrets);
        for (ProcessEntry process : cluster.getManifest().listProcesses()) {
            assertThat(Files.readString(cluster.getLogFile(process.name())))
                    .isNotEmpty()
                    .doesNotContain(secrets);
            assertThat(Files.readString(Path.of("/proc/" + process.pid(), "cmdline")))
                    .isNotEmpty()
                    .doesNotContain(secrets);
        }
        assertThat(Files.getPosixFilePermissions(cluster.getDirectory().resolve("cluster.json")))
                .containsOnly(PosixFilePermission.OWNER_READ, PosixFilePermission.OWNER_WRITE);
        fixture.runCli("credentials", "create", credentials, "--host", "localhost")
                .assertFailure(1, "never overwritten");
    }

    @Test
    void oneJvmHostsSeveralNodesAndLogsJson() throws Exception {
        LocalCluster cluster = fixture.startCluster(
                ClusterFixture.createOptions().setNodeCount(3).setLedgerCount(1));
        Path configFile = Files.writeString(fixture.getScratchDirectory().resolve("disks.conf"), """
                cluster-id = %s
                ledger = %s
                rack = rack-9
                http-port = 0
                log-format = json
                [disk-a]
                data-dir = a
                [disk-b]
                data-dir = b
                """.formatted(
                        cluster.getManifest().clusterId(),
                        cluster.getManifest().ledger().getFirst().formatMemberAddress()));
        Path logFile = fixture.getScratchDirectory().resolve("disks.log");
        Process server = fixture.createCli("server", "--config", configFile)
                .redirectError(logFile.toFile())
                .start();
        fixture.addResource(() -> server.destroyForcibly().waitFor());

        fixture.getAdminClient()
                .waitUntil(
                        "both nodes to register",
                        ClusterFixture.TIMEOUT,
                        () -> fixture.getAdminClient().listNodes().size() == 5);
        fixture.runCli("node", "add", "--rack", "rack-9").assertSuccess();
        assertThat(fixture.runCli("node", "list", "--rack", "rack-9", "--json")
                        .assertSuccess()
                        .parseJson()
                        .findValuesAsString("state"))
                .containsExactly("ACTIVE", "ACTIVE");
        server.destroy();

        assertThat(server.waitFor(ClusterFixture.TIMEOUT)).isTrue();
        assertThat(Files.readAllLines(logFile).stream()
                        .map(line -> Json.MAPPER.readTree(line).path("message").asString()))
                .contains("stopped name=disk-a", "stopped name=disk-b");
    }

    @Test
    void replacesALedgerMemberAndRecoversFromABackup() {
        LocalCluster cluster =
                fixture.startCluster(ClusterFixture.createOptions().setNodeCount(3));
        Digest digest = fixture.getClient().put(CONTENT).digest();

        fixture.runCli("cluster", "spawn", "--ledger").assertSuccess();
        String newMember = cluster.getManifest().ledger().getLast().formatMemberAddress();
        JsonNode members = fixture.runCli("ledger", "members", "--add", newMember, "--remove", "ledger-3", "--json")
                .assertSuccess()
                .parseJson();
        assertThat(members.path("members").findValuesAsString("name"))
                .containsExactlyInAnyOrder("ledger-1", "ledger-2", "ledger-4");

        fixture.runCli("cluster", "stop").assertSuccess();
        fixture.runCli("cluster", "start").assertSuccess();
        fixture.runCli("ledger", "backup", "ledger.backup").assertSuccess();
        long oldEpoch = fixture.getAdminClient().getStatus().epoch();
        cluster.getManifest().ledger().forEach(member -> cluster.wipeProcess(member.name()));
        fixture.runCli("ledger", "recover", "--config", "cluster/config/ledger-1.conf", "--from", "ledger.backup")
                .assertSuccess();
        fixture.runCli("cluster", "restart", "ledger-1").assertSuccess();

        assertThat(fixture.getClient().put(new byte[] {1}).epoch()).isPositive();
        assertThat(fixture.getClient().get(digest)).isEqualTo(CONTENT);
        cluster.waitForLeader();
        assertThat(fixture.getAdminClient().getStatus().epoch()).isGreaterThan(oldEpoch);
    }
}
