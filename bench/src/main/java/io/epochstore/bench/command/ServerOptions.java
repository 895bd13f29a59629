package io.epochstore.bench.command;

import io.epochstore.bench.BenchException;
import io.epochstore.bench.run.CpuAffinity;
import io.epochstore.bench.run.TemporaryCluster;
import io.epochstore.bench.workload.Workload;
import io.epochstore.launcher.ClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the local cluster that a benchmark starts. */
public final class ServerOptions {
    private static final int PARTITIONS_PER_NODE = 64;

    @Option(
            names = "--server-cpus",
            paramLabel = "LIST",
            description = "Confine the servers to these CPUs, such as 0-15, and the generator to the others.")
    private @Nullable String cpuList;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "The directory for the cluster's data and logs (default: a temporary one).")
    private @Nullable Path directory;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "A cluster setting, which overrides the workload's.")
    private Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--partitions",
            paramLabel = "N",
            description = "The number of partitions, a power of two (default: from the number of nodes).")
    private @Nullable Integer partitionCount;

    @Option(names = "--base-port", paramLabel = "PORT", description = "The first port (default: free ports).")
    private @Nullable Integer basePort;

    @Option(names = "--tls", description = "Require TLS and tokens on every port.")
    private boolean isTlsEnabled;

    @Option(names = "--server-heap", paramLabel = "SIZE", description = "The maximum heap of each server, such as 1g.")
    private @Nullable String heapSize;

    @Option(
            names = "--server-jvm-option",
            paramLabel = "OPTION",
            description = "A JVM option of each server, in which {name} is the process's name.")
    private List<String> jvmOptions = new ArrayList<>();

    /** Unless {@code --server-cpus} is set, sets it to the first quarter of this process's CPUs, at most {@code maxCount}. */
    public void limitCpusByDefault(int maxCount) throws IOException {
        if (cpuList == null) {
            BitSet allowedCpus = CpuAffinity.readAllowedCpus();
            BitSet serverCpus = new BitSet();
            allowedCpus.stream()
                    .limit(Math.clamp(allowedCpus.cardinality() / 4, 1, maxCount))
                    .forEach(serverCpus::set);
            cpuList = CpuAffinity.formatCpuList(serverCpus);
        }
    }

    /** Applies {@code --server-cpus} to this process, and returns the number of CPUs that the generator can count on. */
    public int confineGenerator(Supervisor supervisor) throws IOException {
        int cpuCount = cpuList == null ? 0 : CpuAffinity.confineToOtherCpus(CpuAffinity.parseCpuList(cpuList));
        if (cpuList != null && cpuCount == 0) {
            supervisor.logProgress("warning: --server-cpus leaves no CPU, so the generator shares the servers' CPUs");
        }
        return cpuCount > 0 ? cpuCount : Runtime.getRuntime().availableProcessors() / 3;
    }

    public TemporaryCluster createCluster(Supervisor supervisor) throws IOException {
        return new TemporaryCluster(directory, supervisor::logProgress);
    }

    public ClusterOptions createClusterOptions(Workload.ClusterShape shape) {
        int scaledPartitionCount = Math.clamp(
                Integer.highestOneBit(shape.nodeCount() * PARTITIONS_PER_NODE),
                ClusterOptions.DEFAULT_PARTITION_COUNT,
                1 << 16);
        return createClusterOptions(shape, scaledPartitionCount);
    }

    public ClusterOptions createClusterOptions(Workload.ClusterShape shape, int defaultPartitionCount) {
        try {
            ClusterOptions options = new ClusterOptions()
                    .setNodeCount(shape.nodeCount())
                    .setRackCount(shape.rackCount())
                    .setLedgerCount(shape.ledgerCount())
                    .setPartitionCount(Objects.requireNonNullElse(partitionCount, defaultPartitionCount))
                    .setCpuList(cpuList == null ? null : CpuAffinity.formatCpuList(CpuAffinity.parseCpuList(cpuList)))
                    .setHeapSize(heapSize)
                    .setAttached(true)
                    .setTlsEnabled(isTlsEnabled);
            shape.settings().forEach(options::putSetting);
            settings.forEach(options::putSetting);
            jvmOptions.forEach(options::addJvmOption);
            return basePort == null ? options : options.setBasePort(basePort);
        } catch (IllegalArgumentException e) {
            throw new BenchException("%s", String.valueOf(e.getMessage()));
        }
    }
}
