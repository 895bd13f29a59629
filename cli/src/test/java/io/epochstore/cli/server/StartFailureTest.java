package io.epochstore.cli.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.process.LedgerConfig;
import io.epochstore.ledger.process.LedgerProcess;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.node.membership.StopCause;
import io.epochstore.node.process.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Whether a service manager restarts a process that could not start. */
class StartFailureTest {
    @TempDir
    Path directory;

    @TempDir
    Path tokenDirectory;

    @Test
    void treatsADirectoryWithOtherFilesAsPermanent() throws IOException {
        Files.writeString(Files.createDirectory(directory.resolve("store")).resolve("notes.txt"), "");
        NodeSettings settings = parseSettings(new NodeSettings(), "127.0.0.1", "--rack=rack-1");

        assertFailure(() -> NodeProcess.start(settings.toConfig(), 1), StopCause.Kind.PERMANENT_FAILURE, "notes.txt");
        assertFailure(() -> startMember("127.0.0.1"), StopCause.Kind.PERMANENT_FAILURE, "is not empty");
    }

    @Test
    void treatsADirectoryOfAnotherClusterAsPermanent() throws IOException {
        LedgerProcess.formatDirectory(createMemberConfig("127.0.0.1"), 8, Settings.DEFAULTS);

        assertFailure(() -> startMember("127.0.0.1"), StopCause.Kind.PERMANENT_FAILURE, "belongs to clusterId");
    }

    /** An empty label makes the lookup fail without a query. */
    @Test
    void treatsAFailedLookupAsTransient() {
        assertFailure(() -> startMember("ledger..invalid"), StopCause.Kind.FAILURE, "cannot resolve");
    }

    private LedgerProcess startMember(String listenHost) throws IOException {
        return LedgerProcess.start(createMemberConfig(listenHost));
    }

    private LedgerConfig createMemberConfig(String listenHost) throws IOException {
        Path tokenFile = Files.writeString(tokenDirectory.resolve("admin.token"), "test-token-0123456789abcdef");
        return parseSettings(new LedgerSettings(), listenHost, "--admin-token-file=" + tokenFile)
                .toConfig();
    }

    private <T> T parseSettings(T settings, String listenHost, String extraOption) {
        new CommandLine(settings)
                .registerConverter(MemberAddress.class, MemberAddress::parse)
                .parseArgs(
                        "--name=first",
                        "--cluster-id=" + UUID.randomUUID(),
                        "--data-dir=" + directory,
                        "--ledger=first=127.0.0.1:7400",
                        "--listen=" + listenHost,
                        extraOption);
        return settings;
    }

    private static void assertFailure(
            Callable<AutoCloseable> starter, StopCause.Kind expectedKind, String expectedText) {
        StopCause cause = new ServerRun("first")
                .runServer(() -> new Server(starter.call(), Optional::empty))
                .orElseThrow();
        assertThat(cause.message()).contains(expectedText);
        assertThat(cause.kind()).isEqualTo(expectedKind);
    }
}
