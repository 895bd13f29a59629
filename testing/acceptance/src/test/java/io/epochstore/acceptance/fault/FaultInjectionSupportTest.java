package io.epochstore.acceptance.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.acceptance.fixture.LoopDisk;
import io.epochstore.launcher.NetworkPartition;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.RegisterExtension;

/** In CI, the fault tests may be skipped only if the kernel refuses what they need, and not for a missing program. */
@EnabledIfEnvironmentVariable(named = "CI", matches = "true")
class FaultInjectionSupportTest {
    private static final int COMMAND_NOT_FOUND_EXIT_CODE = 127;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void diskFaultTestsRun() throws IOException {
        assumeNotRefused("losetup --find");

        assertThat(LoopDisk.isSupported(fixture)).as(LoopDisk.REQUIREMENTS).isTrue();
    }

    @Test
    void partitionTestsRun() {
        assumeNotRefused("nft list tables");

        assertThat(NetworkPartition.isSupported())
                .as("needs nft, ss and setpriv")
                .isTrue();
    }

    private static void assumeNotRefused(String command) {
        int exitCode =
                Commands.runProcess(Commands.createProgram("sh", "-c", command)).exitCode();
        assumeTrue(exitCode == 0 || exitCode == COMMAND_NOT_FOUND_EXIT_CODE, "the machine refuses `" + command + "`");
    }
}
