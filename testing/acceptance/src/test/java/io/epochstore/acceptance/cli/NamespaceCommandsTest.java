package io.epochstore.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.CommandResult;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.admin.api.NamespaceList;
import io.epochstore.admin.api.NamespaceStatus;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OperationFailedException;
import io.epochstore.common.Polling;
import io.epochstore.common.PrivateFiles;
import io.epochstore.core.Digest;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An operator's work on namespaces, through the command line. */
class NamespaceCommandsTest {
    private static final int BLOB_BYTES = 1024;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final Random random = new Random(1);

    @BeforeEach
    void startCluster() {
        fixture.startCluster(ClusterFixture.createC1Options().setLedgerCount(1).putSetting("retention_tick", "200ms"));
        runCli("namespace", "create", "show");
    }

    @Test
    void listsBlobsAndEnforcesAQuota() {
        fixture.runCli("namespace", "create", "Show").assertFailure(1, "lowercase");
        fixture.runCli("namespace", "set", "show").assertFailure(2, "--quota");
        fixture.runCli("namespace", "set", "show", "--quota", "lots").assertFailure(1, "'quota': invalid value");
        fixture.runCli("namespace", "blobs", "shows").assertFailure(1, "shows");
        List<Digest> digests = putBlobs("show", 40).stream().sorted().toList();
        putBlobs("default", 3);
        waitForNamespace("show", show -> Objects.equals(show.blobCount(), 40L));

        assertThat(runCli("namespace", "blobs", "show").lines())
                .containsExactlyElementsOf(digests.stream()
                        .map(digest -> digest + "  " + BLOB_BYTES)
                        .toList());
        assertThat(fixture.runCli("namespace", "blobs", "show", "--json", "--after", digests.get(29))
                        .assertSuccess()
                        .parseJson()
                        .findValuesAsString("digest"))
                .containsExactlyElementsOf(
                        digests.stream().skip(30).map(Digest::toString).toList());

        runCli("namespace", "set", "show", "--quota", "30KiB");
        waitForNamespace("show", NamespaceStatus::overQuota);
        assertThat(runCli("namespace", "list")).containsPattern("show +\\d+ +over quota +40 +40.0 KiB +30.0 KiB");
        assertThat(runCli("status")).contains("QUOTA_EXCEEDED");
        assertThatThrownBy(() -> putBlobs("show", 100)).hasMessageContaining("quota");
        putBlobs("default", 1);

        runCli("namespace", "set", "show", "--quota", "none");
        fixture.getAdminClient().waitUntil("an accepted write", ClusterFixture.TIMEOUT, () -> {
            try {
                return !putBlobs("show", 1).isEmpty();
            } catch (OperationFailedException _) {
                return false;
            }
        });
    }

    @Test
    void deletesANamespaceOnlyAfterAConfirmationAndTheUndoPeriod() throws IOException {
        List<Digest> digests = putBlobs("show", 20);
        fixture.getClient().put(fixture.getClient().get(digests.getFirst()));
        waitForNamespace("show", show -> Objects.equals(show.blobCount(), 20L));

        assertThat(runCli("namespace", "delete", "show", "--dry-run")).contains("20 blobs (20.0 KiB)", "7d");
        assertThat(runOnTerminal("n", "namespace", "delete", "show")
                        .assertExitCode(1)
                        .stdout())
                .contains("20 blobs", "Continue?", "nothing has changed");
        assertThat(describeNamespace("show").closed()).isFalse();

        assertThat(runOnTerminal("y", "namespace", "delete", "show")
                        .assertSuccess()
                        .stdout())
                .contains("operation cancel");
        runCli(
                "operation",
                "cancel",
                describeNamespace("show").operations().getFirst().id());
        assertThat(runCli("namespace", "blobs", "show").lines()).hasSize(20);

        fixture.getAdminClient().updateSettings(Map.of("undo_period", "1s"));
        assertThat(runCli("namespace", "delete", "show", "--wait")).contains("done");
        waitUntilAbsent(digests.subList(1, 20));
        assertThat(fixture.getClient().get(digests.getFirst())).hasSize(BLOB_BYTES);
        assertThat(runCli("history")).contains("delete_namespace", "namespace=show is deleted");
    }

    @Test
    void asksAgainIfTheNamespaceHasChangedDuringTheQuestion() throws IOException, InterruptedException {
        fixture.getAdminClient().updateSettings(Map.of("undo_period", "1s"));
        Path log = Files.createFile(fixture.getScratchDirectory().resolve("terminal.log"));
        Process command = createTerminalCommand("namespace", "delete", "show")
                .redirectInput(ProcessBuilder.Redirect.PIPE)
                .redirectOutput(log.toFile())
                .start();
        try (var answers = new PrintStream(command.getOutputStream(), true, StandardCharsets.UTF_8)) {
            waitForQuestion(log, 1);
            runCli("namespace", "delete", "show", "--wait");
            runCli("namespace", "create", "show");
            waitForNamespace("show", show -> Objects.equals(show.blobCount(), 0L));
            answers.println("y");
            waitForQuestion(log, 2);
            fixture.getAdminClient().updateSettings(Map.of("undo_period", "1h"));
            putBlobs("show", 20);
            waitForNamespace("show", show -> Objects.equals(show.blobCount(), 20L));
            answers.println("y");
            waitForQuestion(log, 3);
            answers.println("n");

            assertThat(command.waitFor(ClusterFixture.TIMEOUT)).isTrue();
            assertThat(Files.readString(log)).contains("has changed since", "20 blobs", "nothing has changed");
            assertThat(describeNamespace("show").closed()).isFalse();
        } finally {
            command.destroy();
        }
    }

    @Test
    void sweepsTheBlobsThatNoMarkHasRenewed() {
        fixture.getAdminClient().updateSettings(Map.of("undo_period", "1s"));
        List<Digest> digests = putBlobs("show", 20);
        String generation = runCli("namespace", "open-generation", "show").strip();
        assertThat(fixture.getClient()
                        .withNamespace("show")
                        .findMissing(digests.subList(0, 5))
                        .missing())
                .isEmpty();
        waitForNamespace(
                "show",
                show -> show.generations().stream()
                        .map(NamespaceStatus.Generation::blobCount)
                        .toList()
                        .equals(List.of(15L, 5L)));

        fixture.runCli("namespace", "sweep", "show", "--before", generation + "0")
                .assertFailure(1, "has no generation");
        assertThat(runCli("namespace", "sweep", "show", "--before", generation, "--dry-run"))
                .contains("15 blobs (15.0 KiB)");
        runCli("namespace", "sweep", "show", "--before", generation, "--wait");

        waitUntilAbsent(digests.subList(5, 20));
        digests.subList(0, 5)
                .forEach(digest -> assertThat(fixture.getClient().get(digest)).hasSize(BLOB_BYTES));
    }

    @Test
    void expiresOnlyInANamespaceWithARetention() {
        runCli("namespace", "create", "builds", "--retention", "4s");
        Digest permanent = putBlobs("show", 1).getFirst();

        waitUntilAbsent(putBlobs("builds", 10));

        assertThat(fixture.getClient().get(permanent)).hasSize(BLOB_BYTES);
        assertThat(runCli("namespace", "set", "show", "--retention", "30d")).contains("operation cancel");
        assertThat(describeNamespace("show").retention()).isNull();
    }

    @Test
    void purgeIsDoneOnceEveryNodeHasAppliedIt() {
        Digest secret = putBlobs("show", 1).getFirst();
        byte[] content = fixture.getClient().get(secret);
        fixture.getClient().put(content);
        assertThat(runCli("purge", secret, new Digest(1, 2, 3, 4), "--dry-run"))
                .contains("1 blob (1.0 KiB)", secret.toString());
        fixture.getCluster().killProcess("node-2");

        fixture.runCli("purge", secret, "--timeout", "8s").assertFailure(5, "node-2");
        fixture.getCluster().restartProcesses("node-2");
        assertThat(runCli("purge", secret)).contains("done");

        assertThat(fixture.getAdminClient().locateBlob(secret).holders()).isEmpty();
        assertThatThrownBy(() -> fixture.getClient().put(content)).hasMessageContaining("purged");
    }

    private String runCli(Object... arguments) {
        return fixture.runCli(arguments).assertSuccess().stdout();
    }

    /** Runs the command on a pseudo-terminal, with its stdout on a pipe. The result's stdout has all of its output. */
    private CommandResult runOnTerminal(String answer, Object... arguments) throws IOException {
        Path answerFile = Files.writeString(fixture.getScratchDirectory().resolve("answer"), answer + "\n");
        return Commands.runProcess(createTerminalCommand(arguments).redirectInput(answerFile.toFile()));
    }

    private ProcessBuilder createTerminalCommand(Object... arguments) {
        ProcessBuilder builder = fixture.createCli(arguments);
        String script = builder.command().stream()
                .map(word -> "'" + word.replace("'", "'\\''") + "'")
                .collect(Collectors.joining(" ", "set -o pipefail; ", " | cat"));
        builder.environment().put("SHELL", "/bin/bash");
        return builder.command("script", "--quiet", "--return", "--command", script, "/dev/null");
    }

    private static void waitForQuestion(Path log, int number) {
        Polling.waitUntil(
                "question " + number,
                ClusterFixture.TIMEOUT,
                () -> PrivateFiles.readText(log).split("Continue", -1).length > number);
    }

    private List<Digest> putBlobs(String namespace, int count) {
        EpochstoreClient client = fixture.getClient().withNamespace(namespace);
        return Stream.generate(() -> {
                    byte[] content = new byte[BLOB_BYTES];
                    random.nextBytes(content);
                    return client.put(content).digest();
                })
                .limit(count)
                .toList();
    }

    private NamespaceStatus describeNamespace(String name) {
        return fixture.getAdminClient().listNamespaces().findNamespace(name);
    }

    private void waitForNamespace(String name, Predicate<NamespaceStatus> condition) {
        fixture.getAdminClient().waitUntil("the state of namespace " + name, ClusterFixture.TIMEOUT, () -> {
            NamespaceList list = fixture.getAdminClient().listNamespaces();
            return list.usage() == NamespaceList.Usage.COMPLETE && condition.test(list.findNamespace(name));
        });
    }

    private void waitUntilAbsent(List<Digest> digests) {
        fixture.getAdminClient()
                .waitUntil(
                        "no node to hold the blobs",
                        ClusterFixture.TIMEOUT,
                        () -> digests.stream()
                                .map(fixture.getAdminClient()::locateBlob)
                                .allMatch(location -> location.holders().isEmpty()
                                        && location.unknown().isEmpty()));
    }
}
