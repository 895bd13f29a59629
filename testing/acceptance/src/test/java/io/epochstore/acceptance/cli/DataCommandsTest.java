package io.epochstore.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.CommandResult;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.core.Digest;
import io.epochstore.example.StoreAndFetch;
import io.epochstore.launcher.ClusterManifest;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The commands that change no node's state, on one shared cluster. */
class DataCommandsTest {
    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture();

    @BeforeAll
    static void startCluster() {
        FIXTURE.startCluster(ClusterFixture.createC1Options());
    }

    @Test
    void putGetAndLocateAgreeOnAFile() throws IOException {
        Path file = writeRandomFile("frames/größe 1.exr", 3_000_000);
        Digest digest = Digest.compute(Files.readAllBytes(file));
        Path outputFile = FIXTURE.getScratchDirectory().resolve("output");

        assertThat(FIXTURE.runCli("put", file).assertSuccess().stdout()).isEqualTo(digest + "  " + file + "\n");
        FIXTURE.runCli("get", digest.toString().toUpperCase(Locale.ROOT), "-o", outputFile)
                .assertSuccess();

        assertThat(outputFile).hasSameBinaryContentAs(file);
        assertThat(FIXTURE.runCli("get", digest).assertSuccess().stdoutBytes()).isEqualTo(Files.readAllBytes(file));
        assertThat(FIXTURE.runCli("locate", digest, "--json")
                        .assertSuccess()
                        .parseJson()
                        .path("holders")
                        .size())
                .isBetween(2, 3);
    }

    @Test
    void putFailsIfItCannotPrintTheDigest() throws IOException {
        ProcessBuilder put = FIXTURE.createCli("put", writeRandomFile("unreported", 100));

        Commands.runProcess(put.redirectOutput(new File("/dev/full"))).assertFailure(1, "stdout");
    }

    @Test
    void errorsOfReadsAndWritesNameTheFile() {
        Digest digest = FIXTURE.getClient().put(new byte[100]).digest();

        FIXTURE.runCli("get", digest, "-o", "/dev/full").assertFailure(1, "/dev/full");
        // Its first page is not mapped, so it opens and cannot be read.
        FIXTURE.runCli("put", "/proc/self/mem").assertFailure(1, "/mem");
    }

    @Test
    void putOfADirectorySkipsWhatIsSaved() throws IOException {
        Map<String, String> expectedDigests = new HashMap<>();
        for (int index = 0; index < 300; index++) {
            Path file =
                    writeRandomFile("tree/%d/%d".formatted(index % 7, index), index % 100 == 0 ? 200_000 : 100 + index);
            expectedDigests.put(
                    file.toString(), Digest.compute(Files.readAllBytes(file)).toString());
        }
        Path directory = FIXTURE.getScratchDirectory().resolve("tree");

        JsonNode firstFiles = FIXTURE.runCli("put", directory, "--json")
                .assertSuccess()
                .parseJson()
                .path("files");
        Path newFile = writeRandomFile("tree/new", 500);
        JsonNode secondFiles = FIXTURE.runCli("put", directory, "--json")
                .assertSuccess()
                .parseJson()
                .path("files");

        assertThat(firstFiles
                        .valueStream()
                        .collect(Collectors.toMap(
                                file -> file.path("path").asString(),
                                file -> file.path("digest").asString())))
                .isEqualTo(expectedDigests);
        assertThat(secondFiles
                        .valueStream()
                        .filter(file -> !file.path("already_saved").asBoolean())
                        .map(file -> file.path("path").asString()))
                .containsExactly(newFile.toString());
    }

    @Test
    void putOfADirectoryFollowsLinksToDirectories() throws IOException {
        Path file = writeRandomFile("link-target/file", 100);
        Path directory = Files.createDirectory(FIXTURE.getScratchDirectory().resolve("links"));
        Path firstLink = Files.createSymbolicLink(directory.resolve("first"), file.getParent());
        Path secondLink = Files.createSymbolicLink(directory.resolve("second"), file.getParent());
        Digest digest = Digest.compute(Files.readAllBytes(file));

        assertThat(FIXTURE.runCli("put", directory).assertSuccess().stdout().lines())
                .containsExactly(digest + "  " + firstLink.resolve("file"), digest + "  " + secondLink.resolve("file"));
        assertThat(FIXTURE.getClient().get(digest)).isEqualTo(Files.readAllBytes(file));
    }

    @ParameterizedTest
    @CsvSource({"., cycle", "entry, cannot be resolved", "absent, cannot be resolved", "/dev/null, device"})
    void putOfADirectoryFailsOnAnEntryThatItCannotStore(Path linkTarget, String expectedCause) throws IOException {
        Path directory = Files.createTempDirectory(FIXTURE.getScratchDirectory(), "unstorable");
        Files.writeString(directory.resolve("a-file"), "content");
        Path entry = Files.createSymbolicLink(directory.resolve("entry"), linkTarget);

        CommandResult result = FIXTURE.runCli("put", directory).assertFailure(1, entry.toString(), expectedCause);

        assertThat(result.stdout()).isEmpty();
    }

    @Test
    void putReadsStdin() throws IOException {
        Path file = writeRandomFile("stdin", 70_000);
        Digest digest = Digest.compute(Files.readAllBytes(file));

        CommandResult result = Commands.runProcess(FIXTURE.createCli("put", "-").redirectInput(file.toFile()));

        assertThat(result.assertSuccess().stdout()).isEqualTo(digest + "  -\n");
        assertThat(FIXTURE.getClient().get(digest)).isEqualTo(Files.readAllBytes(file));
    }

    @Test
    void getOfAnAbsentBlobKeepsTheOutputFile() throws IOException {
        Path outputFile = Files.writeString(FIXTURE.getScratchDirectory().resolve("precious"), "old content");

        CommandResult result = FIXTURE.runCli("get", "ab".repeat(32), "-o", outputFile, "--json");

        assertThat(result.assertFailure(1, "no blob").parseJson().path("code").asString())
                .isEqualTo("NOT_FOUND");
        assertThat(outputFile).hasContent("old content");
    }

    @Test
    void commandsReachAClusterByUrlAndToken() throws IOException {
        ClusterManifest manifest = FIXTURE.getCluster().getManifest();
        URI url = manifest.listAdminUrls().getLast();
        Path tokenFile = Files.writeString(
                FIXTURE.getScratchDirectory().resolve("token"), "\uFEFF" + manifest.adminToken() + "\r\n");
        Path wrongTokenFile = Files.writeString(FIXTURE.getScratchDirectory().resolve("wrong-token"), "0".repeat(64));

        Commands.runCli("put", writeRandomFile("by-url", 10), "--url", url, "--token-file", tokenFile)
                .assertSuccess();
        assertThat(Commands.runCli("status", "--url", url, "--token-file", tokenFile)
                        .assertSuccess()
                        .stdout())
                .contains("4 ACTIVE", "leader ledger-");
        Commands.runCli("status", "--url", url, "--token-file", wrongTokenFile).assertFailure(1, "token");
        Commands.runCli("status", "--url", url).assertFailure(2, "--token-file");
    }

    @Test
    void settingsChangeAndAppearInTheHistory() {
        FIXTURE.runCli("settings", "set", "Repair_Delay=90m").assertSuccess();

        assertThat(FIXTURE.runCli("settings", "get", "repair_delay")
                        .assertSuccess()
                        .stdout())
                .isEqualTo("90m\n");
        assertThat(FIXTURE.runCli("history").assertSuccess().stdout())
                .contains("repair_delay", System.getProperty("user.name"));
        FIXTURE.runCli("settings", "set", "repair_delay=soon").assertFailure(2, "repair_delay", "'soon'");
    }

    @Test
    void badInputNamesItsCause() {
        FIXTURE.runCli("node", "drain", "node-99").assertFailure(1, "node-99");
        FIXTURE.runCli("node", "drain", "--rack", "rack-99").assertFailure(1, "unknown rack 'rack-99'");
        FIXTURE.runCli("node", "drain", "--host", "host-99").assertFailure(1, "unknown host 'host-99'");
        FIXTURE.runCli("node", "patch").assertFailure(2, "--command is required");
        FIXTURE.runCli("settings", "set", "down_timeout=0s").assertFailure(2, "at least 100ms");
        FIXTURE.runCli("server", "--config=cluster/config/node-1.conf", "--rack=a\nb")
                .assertFailure(2, "rack has the control character U+000A");
        FIXTURE.runCli("node", "drain").assertFailure(2, "no node is selected");
        FIXTURE.runCli("cluster", "restart", "node-99").assertFailure(1, "unknown process 'node-99'");
        FIXTURE.runCli("operation", "wait", "999").assertFailure(1, "999");
        FIXTURE.runCli("put", "absent-file").assertFailure(1, "absent-file: no such file");
        FIXTURE.runCli("get", "abc").assertFailure(2, "64 hexadecimal digits");
        FIXTURE.runCli("status", "--dir", "elsewhere").assertFailure(1, "no cluster in elsewhere");
    }

    @Test
    void secondProcessOnADataDirectoryIsRefused() {
        Path configDirectory = FIXTURE.getClusterDirectory().resolve("config");
        Digest digest = FIXTURE.getClient().put(new byte[] {1, 2, 3}).digest();

        FIXTURE.runCli("server", "--config", configDirectory.resolve("node-1.conf"), "--http-port=0", "--rpc-port=0")
                .assertFailure(1, "node-1", "another process");
        FIXTURE.runCli("ledger", "--config", configDirectory.resolve("ledger-1.conf"))
                .assertFailure(1, "ledger-1", "another process");

        assertThat(FIXTURE.getClient().get(digest)).containsExactly(1, 2, 3);
    }

    @Test
    void nodeOfAnotherClusterIsRefused() {
        FIXTURE.runCli(
                        "server",
                        "--config",
                        FIXTURE.getClusterDirectory().resolve("config/node-1.conf"),
                        "--name=foreign",
                        "--data-dir=foreign",
                        "--cluster-id=" + UUID.randomUUID(),
                        "--http-port=0",
                        "--rpc-port=0")
                .assertFailure(1, FIXTURE.getCluster().getManifest().clusterId().toString());

        assertThat(FIXTURE.getAdminClient().findNode("foreign")).isEmpty();
    }

    @Test
    void exampleProgramRuns() {
        ProcessBuilder example = Commands.createJava(
                StoreAndFetch.class,
                FIXTURE.getCluster().getManifest().nodes().getFirst().rpcAddress());

        assertThat(Commands.runProcess(example).assertSuccess().stdout())
                .contains("content: frame 0001", "not found: ");
    }

    private static Path writeRandomFile(String name, int size) throws IOException {
        Path file = FIXTURE.getScratchDirectory().resolve(name);
        byte[] content = new byte[size];
        new Random(name.hashCode()).nextBytes(content);
        Files.createDirectories(file.getParent());
        return Files.write(file, content);
    }
}
