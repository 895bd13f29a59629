package io.epochstore.bench.command;

import io.epochstore.admin.client.AdminClient;
import io.epochstore.bench.event.ExternalFaults;
import io.epochstore.bench.event.FaultSchedule;
import io.epochstore.bench.load.ClientInstance;
import io.epochstore.bench.load.Share;
import io.epochstore.bench.run.ClusterAccess;
import io.epochstore.bench.run.Environment;
import io.epochstore.bench.run.Generator;
import io.epochstore.bench.run.WorkloadRun;
import io.epochstore.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code epochstore bench generate}: one generator of a distributed run. It listens on no port. */
@Command(
        name = "generate",
        sortOptions = false,
        description = "Offer one share of a workload to an existing cluster, and write a result file.")
public final class GenerateCommand extends SupervisedCommand {
    @Mixin
    private RemoteOptions remote = new RemoteOptions();

    @Option(
            names = "--index",
            paramLabel = "I",
            description = "This generator's index (default: 0). Generator 0 sends the operator events.")
    private int generatorIndex;

    @Option(
            names = "--start-time",
            required = true,
            paramLabel = "UNIX_SECONDS",
            description =
                    "When the first timed phase begins; the same for all generators. The preload and the warm-up come before it.")
    private double startSeconds;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "FILE",
            description = "The result file, for `bench merge`.")
    private Path outputFile = Path.of("");

    @Mixin
    private RateOption rate = new RateOption();

    @Mixin
    private LoadOptions load = new LoadOptions();

    @Mixin
    private SeparateClientsOption separateClients = new SeparateClientsOption();

    @Override
    protected int runCommand(Supervisor supervisor) throws IOException, InterruptedException {
        Workload workload = remote.parseWorkload();
        int generatorCount = remote.getGeneratorCount();
        Share share =
                new Share(LoadOptions.checkRange("--index", generatorIndex, 0, generatorCount - 1), generatorCount);
        long nowSeconds = Instant.now().getEpochSecond();
        LoadOptions.checkRange(
                "--start-time", startSeconds, nowSeconds + (long) workload.warmupSeconds(), nowSeconds + 86_400);
        double rateScale = rate.getRateScale();
        int instanceCount = load.chooseInstanceCount(
                Runtime.getRuntime().availableProcessors(), Math.ceilDiv(workload.clientCount(), generatorCount));
        int clientCount = separateClients.countClients(workload, generatorCount, instanceCount);
        Files.write(outputFile, new byte[0]); // Fails now rather than after the run, and leaves no older result.
        ClusterAccess access = remote.connectCluster(supervisor);
        try (AdminClient admin = access.admin();
                Generator generator = new Generator(access, load.getProtocol(), share, instanceCount, clientCount)) {
            separateClients.configureGenerator(generator);
            FaultSchedule schedule =
                    remote.createSchedule(workload, generator.getObserver().getMap(), admin);
            Set<Integer> instanceIndexes =
                    generator.getInstances().stream().map(ClientInstance::index).collect(Collectors.toSet());
            Environment environment = new Environment(
                    Instant.ofEpochMilli(Math.round(startSeconds * 1000)),
                    (maps, clock) -> new ExternalFaults(schedule, maps, clock, generatorIndex, instanceIndexes),
                    generatorIndex == 0 ? remote.createOperator(admin) : null,
                    null);
            new WorkloadRun(workload, rateScale, generator, environment, supervisor::logProgress)
                    .runWorkload()
                    .writeFile(outputFile);
        }
        supervisor.logProgress("wrote " + outputFile);
        return 0;
    }
}
