package io.epochstore.bench.command;

import io.epochstore.bench.BenchException;
import io.epochstore.bench.event.LocalFaults;
import io.epochstore.bench.event.Operator;
import io.epochstore.bench.load.Share;
import io.epochstore.bench.report.Report;
import io.epochstore.bench.report.ReportBuilder;
import io.epochstore.bench.run.ClusterAccess;
import io.epochstore.bench.run.Environment;
import io.epochstore.bench.run.Generator;
import io.epochstore.bench.run.Protocol;
import io.epochstore.bench.run.TemporaryCluster;
import io.epochstore.bench.run.WorkloadRun;
import io.epochstore.bench.workload.Phase;
import io.epochstore.bench.workload.Workload;
import io.epochstore.bench.workload.WorkloadParser;
import io.epochstore.common.Json;
import io.epochstore.launcher.ClusterOptions;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.launcher.NetworkPartition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code epochstore bench}: runs a workload file on a new local cluster. */
@Command(
        name = "bench",
        description =
                "Run a workload on a new local cluster, check every answer, and report. Exits with 0 if the run passes.",
        sortOptions = false,
        subcommands = {
            MicroCommand.class,
            OverloadCommand.class,
            DiskCommand.class,
            ScheduleCommand.class,
            GenerateCommand.class,
            MergeCommand.class
        })
public final class BenchCommand extends SupervisedCommand {
    @Parameters(arity = "0..1", paramLabel = "WORKLOAD.json", description = "A workload file; see docs/benchmark.md.")
    private @Nullable Path workloadFile;

    @Mixin
    private RateOption rate = new RateOption();

    @Mixin
    private LoadOptions load = new LoadOptions();

    @Mixin
    private SeparateClientsOption separateClients = new SeparateClientsOption();

    @Mixin
    private ServerOptions servers = new ServerOptions();

    @Mixin
    private ReportOptions output = new ReportOptions();

    @Option(names = "--check", description = "Only validate the workload, and print it as JSON with its defaults.")
    private boolean isCheckOnly;

    @Override
    protected int runCommand(Supervisor supervisor) throws IOException, InterruptedException {
        if (workloadFile == null) {
            throw new CommandLine.ParameterException(getCommandLine(), "Missing required parameter: 'WORKLOAD.json'");
        }
        Workload workload = WorkloadParser.parseFile(workloadFile);
        if (isCheckOnly) {
            supervisor.printOutput(Json.MAPPER.writeValueAsString(workload));
            return 0;
        }
        if (workload.hasPartition() && !NetworkPartition.isSupported()) {
            throw new BenchException(
                    "the workload has a partition event, which needs root and the commands nft, ss and setpriv");
        }
        double rateScale = rate.getRateScale();
        Protocol protocol = load.getProtocol();
        ClusterOptions options =
                servers.createClusterOptions(workload.cluster()).setPartitionable(workload.hasPartition());
        double peakRate = rateScale
                * workload.phases().stream()
                        .mapToDouble(Phase::opsPerSecond)
                        .max()
                        .orElse(0);
        int instanceCount =
                load.chooseInstanceCount(servers.confineGenerator(supervisor), workload.clientCount(), peakRate);
        int clientCount = separateClients.countClients(workload, 1, instanceCount);
        Report report;
        try (TemporaryCluster temporaryCluster = servers.createCluster(supervisor)) {
            LocalCluster cluster = temporaryCluster.startCluster(options, workload.getSpareNodeCount());
            ClusterAccess access = temporaryCluster.createAccess(workload.hasPartition(), supervisor::abortCommand);
            try (Generator generator = new Generator(access, protocol, Share.WHOLE, instanceCount, clientCount)) {
                separateClients.configureGenerator(generator);
                Environment environment = new Environment(
                        null,
                        (maps, _) -> new LocalFaults(workload.seed(), cluster, maps, instanceCount),
                        new Operator(cluster.getAdminClient(), cluster::createMemberClient),
                        temporaryCluster.getMonitor());
                WorkloadRun run = new WorkloadRun(workload, rateScale, generator, environment, supervisor::logProgress);
                report = ReportBuilder.buildReport(List.of(run.runWorkload()));
            }
            if (report.passed()) {
                temporaryCluster.discardLogs();
            }
        }
        return output.publishReport(report, supervisor);
    }
}
