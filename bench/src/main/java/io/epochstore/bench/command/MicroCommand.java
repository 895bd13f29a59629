package io.epochstore.bench.command;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.check.ProblemLog;
import io.epochstore.bench.load.BlobSet;
import io.epochstore.bench.load.LoadContext;
import io.epochstore.bench.load.Share;
import io.epochstore.bench.micro.MaintenanceBenchmark;
import io.epochstore.bench.micro.Measurement;
import io.epochstore.bench.micro.MicroMode;
import io.epochstore.bench.micro.MovementBenchmark;
import io.epochstore.bench.micro.StreamBenchmark;
import io.epochstore.bench.micro.ThroughputBenchmark;
import io.epochstore.bench.run.ClusterAccess;
import io.epochstore.bench.run.Generator;
import io.epochstore.bench.run.Protocol;
import io.epochstore.bench.run.ServerMonitor;
import io.epochstore.bench.run.TemporaryCluster;
import io.epochstore.bench.workload.Phase;
import io.epochstore.bench.workload.Workload;
import io.epochstore.common.Json;
import io.epochstore.core.Limits;
import io.epochstore.launcher.ClusterOptions;
import io.epochstore.launcher.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code epochstore bench micro}: closed-loop measurements with blobs of one size. */
@Command(
        name = "micro",
        sortOptions = false,
        showDefaultValues = true,
        description = "Measure peak rates with blobs of one size on a new local cluster, checking every answer.")
public final class MicroCommand extends SupervisedCommand {
    private static final double MIX_PUT_FRACTION = 1.0 / 9;

    @Parameters(
            arity = "1..*",
            paramLabel = "MODE",
            showDefaultValue = picocli.CommandLine.Help.Visibility.NEVER,
            description =
                    "put, get, mix (1 PUT : 8 GETs), exists, stream, drain, repair or maintenance. They share one cluster, and stream runs last.")
    private List<String> modeNames = new ArrayList<>();

    @Option(names = "--size", description = "The size of each blob.")
    private String size = "4KiB";

    @Option(names = "--concurrency", paramLabel = "N", description = "Operations in progress.")
    private int concurrency = 256;

    @Option(
            names = "--preload",
            paramLabel = "N",
            description = "Blobs written beforehand. By default 100,000, or 500 MiB if that is fewer.")
    private @Nullable Integer preloadCount;

    @Option(
            names = "--zipf",
            paramLabel = "EXPONENT",
            description = "The skew of reads over the preload; 0 is uniform.")
    private double zipfExponent = 0.99;

    @Option(names = "--hot-fraction", paramLabel = "X", description = "The fraction of reads that go to one blob.")
    private double hotFraction;

    @Option(names = "--batch", paramLabel = "N", description = "Digests in each existence check.")
    private int batchSize = 1000;

    @Option(names = "--stream-size", paramLabel = "SIZE", description = "The size of the blob in mode stream.")
    private String streamSize = "1GiB";

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The length of each run.")
    private double durationSeconds = 10;

    @Option(names = "--warmup", paramLabel = "SECONDS", description = "The length of the untimed run before each mode.")
    private double warmupSeconds = 10;

    @Option(
            names = "--idle",
            paramLabel = "SECONDS",
            description = "The time without load before each run, in which a disk can empty its write cache.")
    private double idleSeconds;

    @Option(names = "--max-write", paramLabel = "SIZE", description = "A run ends early once it has written this much.")
    private String maxWrite = "5GiB";

    @Option(names = "--runs", paramLabel = "N", description = "Runs of each mode.")
    private int runCount = 3;

    @Option(names = "--nodes", paramLabel = "N", description = "Storage nodes.")
    private int nodeCount = 6;

    @Option(names = "--racks", paramLabel = "N", description = "Racks.")
    private int rackCount = 3;

    @Mixin
    private LoadOptions load = new LoadOptions();

    @Mixin
    private ServerOptions servers = new ServerOptions();

    @Option(names = "--json", description = "Print one JSON object for each run.")
    private boolean isJson;

    private long errorCount;

    @Override
    protected int runCommand(Supervisor supervisor) throws IOException, InterruptedException {
        // Streams go last, because the minimum of a drain or repair does not include their blobs.
        List<MicroMode> modes = modeNames.stream()
                .map(name -> LoadOptions.parseConstant("mode", name, MicroMode.values()))
                .sorted(Comparator.comparing(mode -> mode == MicroMode.STREAM))
                .toList();
        Workload workload = createWorkload();
        Protocol protocol = load.getProtocol();
        ClusterOptions options = servers.createClusterOptions(workload.cluster());
        int instanceCount =
                Math.min(concurrency, load.chooseInstanceCount(servers.confineGenerator(supervisor), concurrency));
        try (TemporaryCluster temporaryCluster = servers.createCluster(supervisor)) {
            LocalCluster cluster = temporaryCluster.startCluster(options, 0);
            ClusterAccess access = temporaryCluster.createAccess(false, supervisor::abortCommand);
            try (Generator generator = new Generator(access, protocol, Share.WHOLE, instanceCount)) {
                supervisor.logProgress("preloading %,d blobs".formatted(workload.preloadBlobCount()));
                LoadContext context = LoadContext.create(workload, 0, generator.getInstances(), Share.WHOLE);
                new BlobSet(context).writePreload();
                ServerMonitor monitor = temporaryCluster.getMonitor();
                MovementBenchmark movement = new MovementBenchmark(cluster, generator, context, monitor);
                var maintenance = new MaintenanceBenchmark(cluster, monitor);
                for (MicroMode mode : modes) {
                    runMode(mode, context, monitor, movement, maintenance, supervisor);
                }
                ProblemLog problems = new ProblemLog();
                long lostCount = new BlobSet(context).countLostBlobs(problems);
                printMeasurement(new Measurement("read_back", lostCount, Map.of(), problems.getSamples()), supervisor);
            }
            if (errorCount == 0) {
                temporaryCluster.discardLogs();
            }
        }
        return errorCount == 0 ? 0 : 1;
    }

    private void runMode(
            MicroMode mode,
            LoadContext context,
            ServerMonitor monitor,
            MovementBenchmark movement,
            MaintenanceBenchmark maintenance,
            Supervisor supervisor)
            throws IOException, InterruptedException {
        long maxPutCount = Math.max(
                1,
                LoadOptions.parseSize("--max-write", maxWrite)
                        / Math.max(1, context.catalog().getMaxSize()));
        ThroughputBenchmark throughput = new ThroughputBenchmark(context, monitor, concurrency, maxPutCount);
        if (warmupSeconds > 0
                && List.of(MicroMode.PUT, MicroMode.GET, MicroMode.MIX, MicroMode.EXISTS)
                        .contains(mode)) {
            Measurement warmup = throughput.measureThroughput("warm_up", createPhase(mode, warmupSeconds));
            if (warmup.errors() > 0) {
                printMeasurement(warmup, supervisor);
            }
        }
        for (int run = 0; run < runCount; run++) {
            Thread.sleep(Duration.ofNanos(RunClock.toNanos(idleSeconds)));
            switch (mode) {
                case PUT, GET, MIX, EXISTS ->
                    printMeasurement(
                            throughput.measureThroughput(mode.getKey(), createPhase(mode, durationSeconds)),
                            supervisor);
                case STREAM ->
                    StreamBenchmark.measureStream(context, monitor, LoadOptions.parseSize("--stream-size", streamSize))
                            .forEach(measurement -> printMeasurement(measurement, supervisor));
                case DRAIN, REPAIR -> printMeasurement(movement.measureMovement(mode), supervisor);
                case MAINTENANCE -> printMeasurement(maintenance.measureMaintenance(), supervisor);
            }
        }
    }

    private void printMeasurement(Measurement measurement, Supervisor supervisor) {
        errorCount += measurement.errors();
        supervisor.printOutput(isJson ? Json.MAPPER.writeValueAsString(measurement) : measurement.formatText());
    }

    /** Validates the options, and returns the workload that describes the cluster and the preload. */
    private Workload createWorkload() {
        long blobBytes = LoadOptions.parseSize("--size", size);
        LoadOptions.checkRange("--size", blobBytes, 0, Limits.MAX_BLOB_BYTES);
        LoadOptions.checkRange(
                "--stream-size", LoadOptions.parseSize("--stream-size", streamSize), 0, Limits.MAX_BLOB_BYTES);
        LoadOptions.checkRange("--max-write", LoadOptions.parseSize("--max-write", maxWrite), 1, Long.MAX_VALUE);
        LoadOptions.checkRange("--concurrency", concurrency, 1, 1_000_000);
        LoadOptions.checkRange("--zipf", zipfExponent, 0, 100);
        LoadOptions.checkRange("--hot-fraction", hotFraction, 0, 1);
        LoadOptions.checkRange("--batch", batchSize, 1, Limits.MAX_BATCH_DIGESTS);
        LoadOptions.checkRange("--duration", durationSeconds, 0.001, 86_400);
        LoadOptions.checkRange("--warmup", warmupSeconds, 0, 86_400);
        LoadOptions.checkRange("--idle", idleSeconds, 0, 86_400);
        LoadOptions.checkRange("--runs", runCount, 1, 1000);
        int blobCount =
                Objects.requireNonNullElse(preloadCount, Math.clamp((500 << 20) / Math.max(1, blobBytes), 1, 100_000));
        return new Workload(
                "micro",
                1,
                new Workload.ClusterShape(nodeCount, rackCount, 3, Map.of()),
                LoadOptions.checkRange("--preload", blobCount, 1, 1_000_000_000),
                0,
                0,
                concurrency,
                List.of(new Workload.SizeBucket(1, blobBytes, blobBytes)),
                List.of(createPhase(MicroMode.GET, durationSeconds)),
                List.of(),
                0);
    }

    private Phase createPhase(MicroMode mode, double seconds) {
        double putFraction = mode == MicroMode.PUT ? 1 : mode == MicroMode.MIX ? MIX_PUT_FRACTION : 0;
        Phase.ReadChoice reads = new Phase.ReadChoice(0, 0, hotFraction, hotFraction > 0 ? 1 : 0, 0, zipfExponent);
        return new Phase(seconds, 0, putFraction, mode == MicroMode.EXISTS ? 0 : 1 - putFraction, batchSize, 0, reads);
    }
}
