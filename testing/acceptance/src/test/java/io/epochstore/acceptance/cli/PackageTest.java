package io.epochstore.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.CommandResult;
import io.epochstore.acceptance.fixture.Commands;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The release archive, unpacked outside the checkout. */
class PackageTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void unpackedPackageRunsACluster() throws IOException {
        Path scratchDirectory = fixture.getScratchDirectory();
        Path installDirectory = Files.createDirectory(scratchDirectory.resolve("with space"));
        String archive = runProgram(Commands.CHECKOUT.resolve("bin/package"), scratchDirectory)
                .stdout()
                .strip();
        runProgram("tar", "-xzf", archive, "-C", installDirectory);
        File[] unpackedDirectories = installDirectory.toFile().listFiles();
        assertThat(unpackedDirectories).hasSize(1);
        assertThat(MarkdownLinks.listDeadLinks(unpackedDirectories[0].toPath())).isEmpty();
        Path command = Files.createSymbolicLink(
                scratchDirectory.resolve("epochstore"),
                unpackedDirectories[0].toPath().resolve("bin/epochstore"));
        Path file = Files.writeString(scratchDirectory.resolve("frame"), "frame 0001");

        assertThat(runProgram(command, "--version").stdout().strip().replace(' ', '-'))
                .isEqualTo(unpackedDirectories[0].getName());
        assertThat(runProgram(
                                command,
                                "cluster",
                                "start",
                                "--nodes=4",
                                "--nodes-per-process=2",
                                "--base-port=0",
                                "--partitions=64")
                        .stdout())
                .contains("takes writes");
        String digest = runProgram(command, "put", file).stdout().substring(0, 64);
        runProgram(command, "node", "retire", "node-2");
        assertThat(runProgram(command, "get", digest).stdout()).isEqualTo("frame 0001");
        runProgram(command, "cluster", "stop");
        assertThat(runProgram("find", fixture.getClusterDirectory(), "-perm", "/go=rwx")
                        .stdout())
                .as("files that other users can access")
                .isEmpty();

        assertThat(fixture.getCluster().getManifest().listProcesses())
                .allMatch(process ->
                        fixture.getCluster().findProcess(process.name()).isEmpty());
        Path completion = Files.write(
                scratchDirectory.resolve("completion.sh"),
                runProgram(command, "completion").stdoutBytes());
        assertThat(runProgram("bash", "-c", "source \"$0\" && complete -p epochstore", completion)
                        .stdout())
                .contains("_complete_epochstore");
    }

    private CommandResult runProgram(Object... words) {
        ProcessBuilder builder = Commands.createProgram(words)
                .directory(fixture.getScratchDirectory().toFile());
        builder.environment()
                .put("EPOCHSTORE_DIR", fixture.getClusterDirectory().toString());
        builder.environment().put("XDG_CACHE_HOME", "/dev/null"); // No start-up cache is left in the home directory.
        return Commands.runProcess(builder).assertSuccess();
    }
}
