package io.epochstore.acceptance.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.CommandResult;
import io.epochstore.acceptance.fixture.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class BenchCommandTest {
    private static final String WORKLOAD = """
            {"cluster": {"nodes": 4, "racks": 4, "ledger_nodes": 1}, "preload_blobs": 500, "warmup_s": 1, "settle_timeout_s": 180,
             "sizes": [{"weight": 1, "min_bytes": 0, "max_bytes": 8192}],
             "phases": [{"duration_s": 5, "ops_per_s": 100, "mix": {"put": 0.3, "get": 0.6, "find_missing": 0.1},
                         "absent_fraction": 0.1, "read_after_write_fraction": 0.2}],
             "events": [{"at_s": 0, "action": "drain", "count": 2, "expect": "refused"},
                        {"at_s": 2, "action": "drain", "label": "drained"},
                        {"at_s": 3, "action": "retire", "select": "drained"}]}
            """;

    /** A node dies for good while a peer crashes, so the sets that they share have no cover. */
    private static final String UNCOVERED_WORKLOAD = """
            {"cluster": {"nodes": 4, "racks": 4, "ledger_nodes": 1}, "preload_blobs": 500, "warmup_s": 1, "settle_timeout_s": 180,
             "sizes": [{"weight": 1, "min_bytes": 0, "max_bytes": 8192}],
             "phases": [{"duration_s": 30, "ops_per_s": 100, "mix": {"put": 0.3, "get": 0.6, "find_missing": 0.1},
                         "absent_fraction": 0.1}],
             "events": [{"at_s": 1, "action": "kill", "label": "dead"},
                        {"at_s": 1.5, "action": "restart"},
                        {"at_s": 20, "action": "retire", "select": "dead"}]}
            """;

    @Test
    void declaresAKilledNodeLostIfOnlyACoverBlocksItsRetirement(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("workload.json"), UNCOVERED_WORKLOAD);

        CommandResult result = Commands.runCli("bench", file, "--dir", directory, "--instances", 2, "--json");

        JsonNode report = result.parseJson();
        assertThat(report.path("correct").asBoolean()).as(result.stdout()).isTrue();
        assertThat(report.at("/events/2/declared_lost")).hasSize(1).isEqualTo(report.at("/events/0/nodes"));
    }

    @Test
    void runsSeparateClientsWithTls(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("workload.json"), WORKLOAD.replace("\"warmup_s\"", "\"clients\": 25, \"warmup_s\""));

        CommandResult result = Commands.runCli(
                "bench", file, "--dir", directory, "--instances", 2, "--separate-clients", "--tls", "--json");

        JsonNode report = result.parseJson();
        assertThat(report.path("correct").asBoolean()).as(result.stdout()).isTrue();
        assertThat(report.path("client_instances").asInt()).isEqualTo(25);
    }

    @Test
    void coldClientsRelayTheirFirstRequests(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("workload.json"), WORKLOAD.replace("\"warmup_s\"", "\"clients\": 50, \"warmup_s\""));
        ProcessBuilder builder = Commands.createCli(
                "bench", file, "--dir", directory, "--instances", 2, "--cold-start", 2, "--tls", "--json");
        builder.command().add(1, "-Depochstore.client.connectionBurst=1");

        CommandResult result = Commands.runProcess(builder);

        JsonNode report = result.parseJson();
        assertThat(report.path("correct").asBoolean()).as(result.stdout()).isTrue();
        assertThat(report.at("/client_counters/deferred_connection_requests").asLong())
                .isGreaterThan(100);
    }

    @Test
    void runsWorkloadAndLeavesNoProcess(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("workload.json"), WORKLOAD);

        CommandResult result = Commands.runCli("bench", file, "--dir", directory, "--instances", 2, "--json");

        // The latency verdict depends on the machine, so only its agreement with the exit code is checked.
        JsonNode report = result.parseJson();
        assertThat(report.path("correct").asBoolean()).as(result.stdout()).isTrue();
        assertThat(report.path("goodput_ops_per_s").asDouble()).isEqualTo(100);
        assertThat(report.path("server_cpu_s").asDouble()).isPositive();
        result.assertExitCode(report.path("passed").asBoolean() ? 0 : 1);
        assertThat(ProcessHandle.allProcesses())
                .noneMatch(process -> process.info().commandLine().orElse("").contains(directory.toString()));
    }
}
