package io.epochstore.bench.report;

import io.epochstore.bench.BenchException;
import io.epochstore.bench.event.EventResult;
import io.epochstore.bench.load.SecondStatistics;
import io.epochstore.common.ErrorMessages;
import io.epochstore.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Everything that one generator measured, and the content of its result file.
 *
 * @param problemCounts wrong and failed operations, by kind and reason
 * @param series one element for each second of the timed phases
 */
public record GeneratorResult(
        int formatVersion,
        Run run,
        int generatorIndex,
        int instanceCount,
        Counts counts,
        Observations cluster,
        double generatorCpuSeconds,
        Map<String, Long> clientCounters,
        Map<String, Long> problemCounts,
        List<String> problemSamples,
        List<EventResult> events,
        List<SecondStatistics.Snapshot> series) {
    public static final int FORMAT_VERSION = 1;

    /** The field that every format has. */
    private record Header(int formatVersion) {}

    /** What all generators of one run have in common. */
    public record Run(
            String workloadName,
            long seed,
            double rateScale,
            String protocol,
            int clientCount,
            double durationSeconds,
            int generatorCount,
            long startMillis) {}

    /** Totals, the warm-up included. */
    public record Counts(
            long wrongOps,
            long failedOps,
            long permittedFailures,
            long acknowledgedBlobs,
            long lostBlobs,
            long underReplicatedBlobs) {}

    /**
     * What the generator saw of the cluster.
     *
     * @param cpuSeconds by kind of process, during the timed phases; empty if the processes are not local
     * @param crashedProcesses the processes that exited although no event stopped them
     */
    public record Observations(
            Map<String, Double> cpuSeconds,
            long bytesMoved,
            long epochCount,
            double secondsBelowTwoCopies,
            double secondsToFullRedundancy,
            List<String> crashedProcesses) {}

    public static GeneratorResult readFile(Path file) {
        try {
            JsonNode document = Json.MAPPER.readTree(Files.readAllBytes(file));
            if (!document.has("series")
                    || Json.MAPPER.treeToValue(document, Header.class).formatVersion() != FORMAT_VERSION) {
                throw new BenchException(
                        "%s is not a generator's result file of format_version %d", file, FORMAT_VERSION);
            }
            return Json.MAPPER.treeToValue(document, GeneratorResult.class);
        } catch (IOException | JacksonException e) {
            throw new BenchException("cannot read result file %s: %s", file, ErrorMessages.describeError(e));
        }
    }

    public void writeFile(Path file) throws IOException {
        Files.write(file, Json.MAPPER.writeValueAsBytes(this));
    }
}
