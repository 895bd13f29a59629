package io.epochstore.acceptance.cli;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.common.Polling;
import io.epochstore.common.PrivateFiles;
import io.epochstore.launcher.ClusterManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Single nodes of a JVM fail, stop and start, while its node {@code healthy} keeps running. */
class SupervisionTest {
    private static final String HEALTHY_SECTION = "[healthy]\ndata-dir = healthy\n";
    private static final String DISK_SECTION = "[disk]\ndata-dir = disk\n";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private ClusterManifest manifest;
    private Path diskDirectory;
    private Path logFile;
    private Process server;

    @BeforeEach
    void startCluster() {
        manifest = fixture.startCluster(
                        ClusterFixture.createC1Options().setNodeCount(3).setLedgerCount(1))
                .getManifest();
        diskDirectory = fixture.getScratchDirectory().resolve("disk");
        logFile = fixture.getScratchDirectory().resolve("host.log");
    }

    @Test
    void failedStartIsRepeatedWithABackoff() throws IOException {
        Files.createFile(diskDirectory);
        startServer(HEALTHY_SECTION + DISK_SECTION);
        waitForLogLines("restarting name=disk in 2 s", 1);

        Files.delete(diskDirectory);

        waitForRegistrations("disk", 1);
        assertHealthyNodeNeverRestarted();
    }

    @Test
    void nodeThatFailsWhileRunningReleasesItsDirectoryAndIsRestarted() throws IOException {
        startServer(HEALTHY_SECTION + DISK_SECTION + "cluster-id = " + UUID.randomUUID());

        waitForLogLines("disk cannot run: the ledger refused the registration", 2);

        assertHealthyNodeNeverRestarted();
    }

    @Test
    void reloadReplacesOneDisk() throws IOException {
        startServer(HEALTHY_SECTION + DISK_SECTION);
        waitForRegistrations("disk", 1);
        fixture.runCli("node", "add", "disk").assertSuccess();
        for (int index = 0; index < 50; index++) {
            fixture.getClient()
                    .get(fixture.getClient().put(new byte[] {(byte) index}).digest());
        }

        reloadServer(HEALTHY_SECTION + "misspelled = 1");
        waitForLogLines("cannot reload the configuration", 1);
        assertThat(logFile).content().doesNotContain("stopped name=");

        reloadServer(HEALTHY_SECTION);
        waitForLogLines("stopped name=disk", 1);
        assertThat(Commands.runProcess(Commands.createProgram("ls", "-l", "/proc/%d/fd".formatted(server.pid())))
                        .stdout())
                .as("open files, which would prevent an unmount")
                .contains("/healthy/")
                .doesNotContain("/disk/");
        PrivateFiles.deleteTree(diskDirectory);
        reloadServer(HEALTHY_SECTION + DISK_SECTION);

        waitForRegistrations("disk", 2);
        assertHealthyNodeNeverRestarted();
    }

    @Test
    void reloadStopsAndStartsTheOnlyNode() throws IOException {
        startServer(DISK_SECTION);
        waitForRegistrations("disk", 1);

        reloadServer("");
        waitForLogLines("stopped name=disk", 1);
        reloadServer(DISK_SECTION);

        waitForRegistrations("disk", 2);
    }

    @Test
    void directoryOfAnotherProgramIsRefusedUnchanged() throws IOException {
        Path file = Files.createFile(
                Files.createDirectories(diskDirectory.resolve("spool")).resolve("render.upload"));

        startServer(DISK_SECTION);
        Polling.waitUntil(
                "an exit or a registration", TIMEOUT, () -> !server.isAlive() || countRegistrations("disk") > 0);

        assertThat(file).exists();
        assertThat(diskDirectory.resolve("store")).doesNotExist();
        assertThat(server.exitValue()).isEqualTo(2);
    }

    @Test
    void nameConflictIsNotRestarted() throws IOException {
        String duplicateSection = "[node-1]\ndata-dir = disk\n";
        fixture.runCli("server", "--config", writeConfig(duplicateSection))
                .assertFailure(2, "another process with this name");
        assertThat(Commands.CHECKOUT.resolve("deploy/systemd/epochstore-server@.service"))
                .content()
                .contains("RestartPreventExitStatus=2");

        startServer(HEALTHY_SECTION + duplicateSection);
        waitForLogLines("stopped name=node-1", 1);

        assertHealthyNodeNeverRestarted();
        assertThat(logFile).content().doesNotContain("restarting");
    }

    private void startServer(String sections) throws IOException {
        ProcessBuilder command = fixture.createCli("server", "--config", writeConfig(sections));
        // A reload must also work in a process that inherits SIGHUP as ignored.
        command.command().addFirst("nohup");
        server = command.redirectError(logFile.toFile()).start();
        fixture.addResource(() -> server.destroyForcibly().waitFor());
    }

    private void reloadServer(String sections) throws IOException {
        writeConfig(sections);
        Commands.runProcess(Commands.createProgram("sh", "-c", "kill -s HUP " + server.pid()))
                .assertSuccess();
    }

    private Path writeConfig(String sections) throws IOException {
        return Files.writeString(
                fixture.getScratchDirectory().resolve("host.conf"),
                "cluster-id = %s\nledger = %s\nrack = rack-9\nhttp-port = 0\n%s"
                        .formatted(
                                manifest.clusterId(),
                                manifest.ledger().getFirst().formatMemberAddress(),
                                sections));
    }

    private void waitForLogLines(String text, int expectedCount) {
        Polling.waitUntil(
                text,
                TIMEOUT,
                () -> PrivateFiles.readText(logFile)
                                .lines()
                                .filter(line -> line.contains(text))
                                .count()
                        >= expectedCount);
    }

    private void waitForRegistrations(String name, int expectedCount) {
        fixture.getAdminClient()
                .waitUntil(name + " to register", TIMEOUT, () -> countRegistrations(name) >= expectedCount);
    }

    private long countRegistrations(String name) {
        return fixture.getAdminClient().listHistory(0, 1000).stream()
                .filter(entry ->
                        entry.type().equals("register") && entry.nodes().contains(name))
                .count();
    }

    private void assertHealthyNodeNeverRestarted() {
        waitForRegistrations("healthy", 1);
        assertThat(countRegistrations("healthy")).isOne();
        assertThat(server.isAlive()).isTrue();
        assertThat(logFile).content().doesNotContain("stopped name=healthy");
    }
}
