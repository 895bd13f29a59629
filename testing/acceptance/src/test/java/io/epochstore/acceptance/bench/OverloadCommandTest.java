package io.epochstore.acceptance.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.CommandResult;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.bench.overload.ScenarioResult;
import io.epochstore.bench.overload.Target;
import io.epochstore.common.Json;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadCommandTest {
    private static final List<String> UNTIMED_TARGETS =
            List.of("wrong_ops", "lost_blobs", "incomplete_ops", "exited_processes");

    /** Rates and latencies depend on the machine, so only their agreement with the exit code is checked. */
    @ParameterizedTest
    @CsvSource({
        "surge, http",
        "surge, grpc-stream",
        "restart, native",
        "restart, http",
        "uploads, http",
        "slow, native",
        "slow, http",
        "bulk, native"
    })
    void runsScenarioAndChecksAnswers(String scenario, String protocol, @TempDir Path directory) {
        CommandResult command = Commands.runCli(
                "bench",
                "overload",
                scenario,
                "--dir=" + directory,
                "--protocol=" + protocol,
                "--json",
                "--bulk-size=2MiB",
                "--warmup=0",
                "--window=1",
                "--clients=20",
                "--transfers=2");

        assertThat(command.stdout()).as(command.stderr()).hasLineCount(1);
        ScenarioResult result = Json.MAPPER.readValue(command.stdout(), ScenarioResult.class);
        assertThat(result.targets())
                .as(result.formatText())
                .filteredOn(Target::met)
                .extracting(Target::name)
                .containsAll(UNTIMED_TARGETS);
        assertThat(result.problems()).as(result.formatText()).doesNotContainKey("aborted");
        assertThat(command.stdout()).doesNotContain("UNAUTHORIZED", "FORBIDDEN", "INVALID_REQUEST", "DIGEST_MISMATCH");
        command.assertExitCode(result.passed() ? 0 : 1);
    }

    @Test
    void rejectsUnknownScenario() {
        CommandResult command = Commands.runCli("bench", "overload", "flood");

        command.assertExitCode(1);
        assertThat(command.stderr()).contains("unknown scenario 'flood', expected one of [surge, restart, uploads");
    }
}
