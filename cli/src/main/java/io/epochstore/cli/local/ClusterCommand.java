package io.epochstore.cli.local;

import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.DirectoryOption;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.common.Parsers;
import io.epochstore.cli.common.Table;
import io.epochstore.common.Json;
import io.epochstore.common.Polling;
import io.epochstore.common.WaitTimeoutException;
import io.epochstore.credentials.CredentialsDirectory;
import io.epochstore.launcher.ClusterManifest;
import io.epochstore.launcher.ClusterOptions;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.launcher.NetworkPartition;
import io.epochstore.launcher.ProcessEntry;
import io.epochstore.net.security.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

/** Runs a cluster of real processes on this machine. */
@Command(name = "cluster", description = "Start, grow and stop a local cluster.")
public final class ClusterCommand {
    /** A restarted process cannot become ready while the ledger has no quorum, and that is no failure of the restart. */
    private static final Duration READY_TIMEOUT = Duration.ofSeconds(5);

    @Mixin
    final DirectoryOption directoryOption = new DirectoryOption();

    @Mixin
    final Output output = new Output();

    /** The shape of a new cluster. */
    static final class StartOptions {
        @Option(names = "--nodes", paramLabel = "N", description = "Storage nodes. Default: 6.")
        int nodeCount = 6;

        @Option(names = "--racks", paramLabel = "N", description = "Racks. Default: 3.")
        int rackCount = 3;

        @Option(names = "--ledger-nodes", paramLabel = "N", description = "Ledger members. Default: 3.")
        int ledgerCount = 3;

        @Option(
                names = "--base-port",
                paramLabel = "PORT",
                description = "The first port; busy ones are skipped. 0 picks a free range. Default: 7400.")
        int basePort = 7400;

        @Option(names = "--partitions", paramLabel = "N", description = "A power of two. Default: 1024.")
        int partitionCount = ClusterOptions.DEFAULT_PARTITION_COUNT;

        @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting; see `epochstore settings get`.")
        List<String> settingArguments = new ArrayList<>();

        @Option(names = "--tls", description = "Generate credentials, and require TLS and tokens on every port.")
        boolean isTlsEnabled;

        @Option(
                names = "--node-capacity",
                paramLabel = "SIZE",
                converter = Parsers.ByteCountConverter.class,
                description = "The most that each node stores, such as 10GiB.")
        @Nullable
        Long nodeCapacityBytes;

        @Option(names = "--heap", paramLabel = "SIZE", description = "The maximum heap of each process, such as 256m.")
        @Nullable
        String heapSize;

        @Option(names = "--cpus", paramLabel = "LIST", description = "The CPUs of all processes, such as 0-7.")
        @Nullable
        String cpuList;

        @Option(
                names = "--jvm-option",
                paramLabel = "OPTION",
                description = "Added to every process; {name} stands for its name.")
        List<String> jvmOptions = new ArrayList<>();

        @Option(names = "--partitionable", description = "Permit `cluster partition`. Needs root and nftables.")
        boolean isPartitionable;

        @Option(
                names = "--nodes-per-process",
                paramLabel = "N",
                description = "Storage nodes in each JVM, for more nodes than the machine has memory for. Default: 1.")
        int nodesPerProcess = 1;

        ClusterOptions toClusterOptions() {
            ClusterOptions options = new ClusterOptions()
                    .setNodeCount(nodeCount)
                    .setRackCount(rackCount)
                    .setLedgerCount(ledgerCount)
                    .setBasePort(basePort)
                    .setPartitionCount(partitionCount)
                    .setTlsEnabled(isTlsEnabled)
                    .setHeapSize(heapSize)
                    .setCpuList(cpuList)
                    .setNodesPerProcess(nodesPerProcess)
                    .setPartitionable(isPartitionable);
            Optional.ofNullable(nodeCapacityBytes).ifPresent(options::setNodeCapacityBytes);
            Parsers.parseSettings(settingArguments).forEach(options::putSetting);
            jvmOptions.forEach(options::addJvmOption);
            return options;
        }
    }

    @Command(
            name = "start",
            description = "Create a cluster, or reopen the one in DIR, and return once it takes writes.")
    void startCluster(@Mixin StartOptions startOptions) {
        ClusterOptions options = startOptions.toClusterOptions();
        Path directory = directoryOption.getDirectory();
        Output.printProgress(
                Files.exists(directory.resolve(ClusterManifest.FILE_NAME))
                        ? "reopening the cluster in %s; of the options, only --set applies".formatted(directory)
                        : "creating a cluster in " + directory);
        try (LocalCluster cluster = LocalCluster.startCluster(directory, options)) {
            output.printResult(
                    describeCluster(cluster), () -> formatProcesses(cluster) + "\n\n" + formatNextSteps(cluster));
        }
    }

    @Command(name = "list", description = "List the processes.")
    void listProcesses() {
        changeCluster(_ -> {});
    }

    @Command(name = "spawn", description = "Start more storage nodes, which are PENDING until `node add`.")
    void spawnProcesses(
            @Option(names = "--count", paramLabel = "N", defaultValue = "1", description = "Default: 1.") int count,
            @Option(names = "--ledger", description = "Start ledger processes instead, for `ledger members --add`.")
                    boolean isLedger) {
        if (count < 1) {
            throw new CommandException(ExitCode.USAGE, "--count is %d, expected at least 1".formatted(count));
        }
        try (LocalCluster cluster = LocalCluster.openCluster(directoryOption.getDirectory())) {
            List<String> names = isLedger
                    ? Stream.generate(cluster::spawnLedgerMember).limit(count).toList()
                    : cluster.spawnNodes(count);
            String nextCommand = isLedger
                    ? cluster.getManifest().ledger().stream()
                            .filter(member -> names.contains(member.name()))
                            .map(member -> " --add " + member.formatMemberAddress())
                            .collect(Collectors.joining("", "ledger members", ""))
                    : "node add " + String.join(" ", names);
            output.printResult(
                    describeCluster(cluster).putPOJO("spawned", names),
                    () -> "started %s; next:%n  %s".formatted(String.join(", ", names), formatCommand(nextCommand)));
        }
    }

    @Command(name = "restart", description = "Stop processes if they run, and start them with the same data and ports.")
    void restartProcesses(@Parameters(paramLabel = "NAME", arity = "1..*") List<String> names) {
        changeCluster(cluster -> {
            cluster.restartProcesses(names.toArray(String[]::new));
            try {
                cluster.waitUntilReady(names, READY_TIMEOUT);
            } catch (WaitTimeoutException e) {
                Output.printProgress("warning: the processes run, but " + e.getMessage());
            }
        });
    }

    @Command(name = "stop", description = "Stop the named processes, or all. The data stays.")
    void stopProcesses(@Parameters(paramLabel = "NAME", arity = "0..*") @Nullable List<String> names) {
        changeCluster(cluster -> {
            if (names == null) {
                cluster.stopAll();
            } else {
                names.forEach(cluster.getManifest()::getProcess);
                names.forEach(cluster::stopProcess);
            }
        });
    }

    @Command(
            name = "partition",
            description = "Drop the traffic between the named processes and the rest, for a while.")
    void partitionNetwork(
            @Parameters(paramLabel = "NAME", arity = "1..*") List<String> names,
            @Option(
                            names = "--duration",
                            paramLabel = "DURATION",
                            required = true,
                            description = "Such as 30s. Ctrl-C heals it sooner.")
                    Duration duration,
            @Option(
                            names = "--direction",
                            paramLabel = "DIRECTION",
                            defaultValue = "both",
                            description = "Whose requests are dropped: both (default), from_group or to_group.")
                    NetworkPartition.Direction direction) {
        changeCluster(cluster -> {
            try (var _ = cluster.partitionNetwork(names, List.of(), direction)) {
                Output.printProgress("cut off " + String.join(", ", names));
                Polling.sleep(duration);
            }
        });
    }

    /** Applies {@code change} and prints the processes. */
    private void changeCluster(Consumer<LocalCluster> change) {
        try (LocalCluster cluster = LocalCluster.openCluster(directoryOption.getDirectory())) {
            change.accept(cluster);
            output.printResult(describeCluster(cluster), () -> formatProcesses(cluster));
        }
    }

    /** Returns the manifest without its token, and with the names of the running processes. */
    private static ObjectNode describeCluster(LocalCluster cluster) {
        ObjectNode document = Json.MAPPER.valueToTree(cluster.getManifest());
        document.remove("admin_token");
        return document.put("dir", cluster.getDirectory().toString()).putPOJO("running", cluster.listRunningNames());
    }

    private static String formatProcesses(LocalCluster cluster) {
        Table table = new Table("NAME", "RACK", "PID", "URL");
        List<String> runningNames = cluster.listRunningNames();
        for (ProcessEntry entry : cluster.getManifest().listProcesses()) {
            String pid = runningNames.contains(entry.name()) ? String.valueOf(entry.pid()) : "stopped";
            switch (entry) {
                case ProcessEntry.Ledger member -> table.addRow(member.name(), "-", pid, member.adminUrl());
                case ProcessEntry.Node node -> table.addRow(node.name(), node.rack(), pid, node.httpUrl());
            }
        }
        return table.formatRows();
    }

    private String formatNextSteps(LocalCluster cluster) {
        ClusterManifest manifest = cluster.getManifest();
        CredentialsDirectory credentials = cluster.getCredentials();
        String curl = manifest.caFile() == null
                ? "curl"
                : "curl --cacert %s -H @<(sed 's/^/Authorization: Bearer /' %s)"
                        .formatted(
                                quoteWord(manifest.caFile()),
                                quoteWord(credentials.getTokenFile(Role.WRITE).toString()));
        return String.join(
                "\n  ",
                "The cluster takes writes. Try:",
                formatCommand("put README.md"),
                "%s --data-binary @README.md %s/cas"
                        .formatted(curl, manifest.nodes().getFirst().httpUrl()),
                formatCommand("status"),
                formatCommand("node drain node-1"),
                formatCommand("cluster stop")
                        + "\nDashboard: %s, with the token in %s"
                                .formatted(
                                        manifest.ledger().getFirst().adminUrl(), credentials.getTokenFile(Role.ADMIN)));
    }

    /** Returns a command line that the user can paste. */
    private String formatCommand(String arguments) {
        String directory = directoryOption.isGiven()
                ? " --dir " + quoteWord(directoryOption.getDirectory().toString())
                : "";
        return quoteWord(System.getProperty("epochstore.command", "epochstore")) + " " + arguments + directory;
    }

    private static String quoteWord(String word) {
        return word.matches("[\\w./-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }
}
