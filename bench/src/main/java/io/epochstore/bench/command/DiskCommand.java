package io.epochstore.bench.command;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.disk.DiskBenchmark;
import io.epochstore.bench.disk.DiskReport;
import io.epochstore.bench.workload.Workload;
import io.epochstore.bench.workload.WorkloadParser;
import io.epochstore.common.Json;
import io.epochstore.common.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code epochstore bench disk}: whether one disk can take a workload's writes within the PUT latency limit. */
@Command(
        name = "disk",
        sortOptions = false,
        description =
                "Make only a workload's writes and syncs, without a cluster. Exits with 0 if they meet the PUT limit.")
public final class DiskCommand extends SupervisedCommand {
    @Parameters(paramLabel = "WORKLOAD.json", description = "A workload file; see docs/benchmark.md.")
    private @Nullable Path workloadFile;

    @Mixin
    private RateOption rate = new RateOption();

    @Option(names = "--moved", paramLabel = "SIZE", description = "The bytes that the events move (default: 0).")
    private String movedSize = "0";

    @Option(
            names = "--commit-interval",
            paramLabel = "MS",
            description = "The minimum time between the starts of one file's commits (default: 4, as on a busy node).")
    private double commitIntervalMillis = 4;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "A directory on the disk to measure (default: the temporary directory).")
    private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--json", description = "Print the report as JSON.")
    private boolean isJson;

    @Override
    protected int runCommand(Supervisor supervisor) throws IOException, InterruptedException {
        Workload workload = WorkloadParser.parseFile(Objects.requireNonNull(workloadFile));
        double rateScale = rate.getRateScale();
        long movedBytes = LoadOptions.parseSize("--moved", movedSize);
        LoadOptions.checkRange("--commit-interval", commitIntervalMillis, 0.1, 1000);
        Path directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "epochstore-disk-");
        try {
            DiskReport report = new DiskBenchmark(workload, directory, RunClock.toNanos(commitIntervalMillis / 1000))
                    .runWorkload(rateScale, movedBytes);
            supervisor.printOutput(isJson ? Json.MAPPER.writeValueAsString(report) : report.formatText());
            return report.latencyPassed() ? 0 : 1;
        } finally {
            PrivateFiles.deleteTree(directory);
        }
    }
}
