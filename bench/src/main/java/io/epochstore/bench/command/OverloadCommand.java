package io.epochstore.bench.command;

import io.epochstore.bench.BenchException;
import io.epochstore.bench.overload.Scenario;
import io.epochstore.bench.overload.ScenarioOptions;
import io.epochstore.bench.overload.ScenarioResult;
import io.epochstore.bench.overload.ScenarioRun;
import io.epochstore.bench.run.Protocol;
import io.epochstore.bench.run.TemporaryCluster;
import io.epochstore.common.Json;
import io.epochstore.core.Limits;
import io.epochstore.launcher.ClusterOptions;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code epochstore bench overload}: checks that a cluster keeps serving under each kind of overload. */
@Command(
        name = "overload",
        sortOptions = false,
        showDefaultValues = true,
        description = {
            "Overload new local clusters with TLS, check every answer, and compare the figures with their targets. Exits with 0 if all are met.",
            "Without --server-cpus, the servers get a quarter of the CPUs, and at most 4."
        })
public final class OverloadCommand extends SupervisedCommand {
    private static final int MAX_DEFAULT_SERVER_CPU_COUNT = 4;
    private static final int MAX_THREAD_COUNT = 16;

    @Parameters(
            arity = "0..*",
            paramLabel = "SCENARIO",
            showDefaultValue = Visibility.NEVER,
            description = "surge, restart, uploads, slow or bulk (default: all).")
    private List<String> scenarioNames =
            Stream.of(Scenario.values()).map(Scenario::getKey).toList();

    @Option(
            names = "--protocol",
            split = ",",
            paramLabel = "PROTOCOL",
            description = "native, forwarding or http; for surge also grpc or grpc-stream.")
    private List<String> protocolNames = List.of("native", "http");

    @Option(names = "--runs", paramLabel = "N", description = "Runs of each scenario over each protocol.")
    private int runCount = 1;

    @Option(
            names = "--warmup",
            paramLabel = "SECONDS",
            description = "The length of the untimed load of small requests.")
    private int warmupSeconds = 30;

    @Option(
            names = "--window",
            paramLabel = "SECONDS",
            description = "The unit of the measured periods. A surge lasts 3 windows.")
    private int windowSeconds = 5;

    @Option(names = "--clients", paramLabel = "N", description = "Clients of the node that restarts.")
    private int restartClientCount = 10_000;

    @Option(names = "--transfers", paramLabel = "N", description = "Simultaneous uploads, and slow clients.")
    private int transferCount = 1000;

    @Option(names = "--upload-clients", paramLabel = "N", description = "Clients that share the simultaneous uploads.")
    private int uploadClientCount = 100;

    @Option(names = "--bulk-size", paramLabel = "SIZE", description = "The size of each blob in the scenario bulk.")
    private String bulkSize = "32MiB";

    @Mixin
    private ServerOptions servers = new ServerOptions();

    @Option(names = "--json", description = "Print one JSON object for each run.")
    private boolean isJson;

    @Override
    protected int runCommand(Supervisor supervisor) throws IOException, InterruptedException {
        List<Scenario> scenarios = scenarioNames.stream()
                .map(name -> LoadOptions.parseConstant("scenario", name, Scenario.values()))
                .toList();
        List<Protocol> protocols = protocolNames.stream()
                .map(name -> LoadOptions.parseConstant("protocol", name, new Protocol[] {
                    Protocol.NATIVE, Protocol.FORWARDING, Protocol.HTTP, Protocol.GRPC, Protocol.GRPC_STREAM
                }))
                .toList();
        if ((protocols.contains(Protocol.GRPC) || protocols.contains(Protocol.GRPC_STREAM))
                && scenarios.stream().anyMatch(scenario -> scenario != Scenario.SURGE)) {
            throw new BenchException(
                    "the scenarios are %s, but --protocol grpc and grpc-stream run only surge",
                    String.join(", ", scenarioNames));
        }
        LoadOptions.checkRange("--runs", runCount, 1, 1000);
        servers.limitCpusByDefault(MAX_DEFAULT_SERVER_CPU_COUNT);
        ScenarioOptions options = new ScenarioOptions(
                LoadOptions.checkRange("--warmup", warmupSeconds, 0, 3600),
                LoadOptions.checkRange("--window", windowSeconds, 1, 600),
                Math.clamp(servers.confineGenerator(supervisor) - 1, 2, MAX_THREAD_COUNT),
                LoadOptions.checkRange("--clients", restartClientCount, 1, 25_000),
                LoadOptions.checkRange("--transfers", transferCount, 2, 10_000),
                LoadOptions.checkRange("--upload-clients", uploadClientCount, 1, 10_000),
                LoadOptions.checkRange(
                        "--bulk-size",
                        LoadOptions.parseSize("--bulk-size", bulkSize),
                        Limits.CHUNK_BYTES,
                        Limits.MAX_BLOB_BYTES));
        boolean hasPassed = true;
        for (int run = 0; run < runCount; run++) {
            for (Scenario scenario : scenarios) {
                for (Protocol protocol : protocols) {
                    hasPassed &= runOnNewCluster(scenario, protocol, options, supervisor);
                }
            }
        }
        return hasPassed ? 0 : 1;
    }

    private boolean runOnNewCluster(
            Scenario scenario, Protocol protocol, ScenarioOptions options, Supervisor supervisor)
            throws IOException, InterruptedException {
        ClusterOptions clusterOptions = servers.createClusterOptions(
                        ScenarioOptions.CLUSTER_SHAPE, scenario.getPartitionCount())
                .setTlsEnabled(true);
        supervisor.logProgress("%s over %s".formatted(scenario.getKey(), protocol.getKey()));
        try (TemporaryCluster cluster = servers.createCluster(supervisor)) {
            cluster.startCluster(clusterOptions, 0);
            ScenarioResult result = ScenarioRun.runScenario(
                    scenario, protocol, options, cluster, supervisor::logProgress, supervisor::abortCommand);
            supervisor.printOutput(isJson ? Json.MAPPER.writeValueAsString(result) : result.formatText());
            if (result.passed()) {
                cluster.discardLogs();
            }
            return result.passed();
        }
    }
}
