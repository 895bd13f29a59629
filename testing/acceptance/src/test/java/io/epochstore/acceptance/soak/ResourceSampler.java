package io.epochstore.acceptance.soak;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.admin.api.NodeStatus;
import io.epochstore.core.map.NodeState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Samples the gauges, from outside the process where the operating system knows them. Prints every sample. */
final class ResourceSampler {
    private static final int INDEX_BYTES_PER_COPY = 75;

    private final ClusterFixture fixture;
    private final LoadedCluster cluster;
    private final Map<String, Series> seriesByKey = new LinkedHashMap<>();
    private final AtomicInteger maxPreviousSetCount = new AtomicInteger();

    ResourceSampler(ClusterFixture fixture, LoadedCluster cluster) {
        this.fixture = fixture;
        this.cluster = cluster;
        cluster.observer()
                .addMapListener(map -> map.assignments()
                        .forEach(assignment -> maxPreviousSetCount.accumulateAndGet(
                                assignment.previous().size(), Math::max)));
    }

    Collection<Series> listSeries() {
        return seriesByKey.values();
    }

    /** {@code expiringBlobCount} is the number of retained blobs besides those of the cluster's load. */
    void sampleCluster(long expiringBlobCount) {
        long copyCount = cluster.admin().listNodes().stream()
                .filter(node -> node.state() != NodeState.RETIRED)
                .mapToLong(NodeStatus::blobCount)
                .sum();
        long surplusCount = copyCount - 3 * (cluster.load().listSavedBlobs().size() + expiringBlobCount);
        addSample("cluster", Gauge.SURPLUS_COPIES_PERMILLE, 1000 * surplusCount / copyCount);
        addSample(
                "cluster",
                Gauge.UNSETTLED_PARTITIONS,
                cluster.admin().getStatus().unsettledPartitions());
        addSample("cluster", Gauge.MAX_PREVIOUS_SETS, maxPreviousSetCount.getAndSet(0));
    }

    void sampleNode(String name) throws IOException, InterruptedException {
        String metrics = new String(
                fixture.sendRequest(fixture.createRequest(name, "/metrics")).body(), StandardCharsets.UTF_8);
        sampleProcess(name, extractNumber(metrics, "^epochstore_node_used_bytes\\S* (\\S+)"));
        addSample(
                name,
                Gauge.RECLAIMABLE_KIB,
                extractNumber(metrics, "^epochstore_node_reclaimable_bytes\\S* (\\S+)") >> 10);
        long indexBytes = extractNumber(metrics, "^epochstore_node_index_bytes\\S* (\\S+)");
        long copyCount = extractNumber(metrics, "^epochstore_node_blobs\\S* (\\S+)");
        addSample(name, Gauge.INDEX_OVERHEAD_KIB, (indexBytes - INDEX_BYTES_PER_COPY * copyCount) >> 10);
    }

    void sampleProcess(String name, long contentBytes) throws IOException {
        String dataDirectory =
                cluster.processes().getManifest().getProcess(name).dataDir();
        long allocatedKib = extractNumber(runProgram("du", "-sk", dataDirectory), "^(\\d+)");
        addSample(name, Gauge.DISK_OVERHEAD_KIB, allocatedKib - (contentBytes >> 10));

        String pid = getPid(name);
        String status = Files.readString(Path.of("/proc", pid, "status"));
        addSample(name, Gauge.RESIDENT_KIB, extractNumber(status, "^RssAnon:\\s+(\\d+)"));
        addSample(name, Gauge.THREADS, extractNumber(status, "^Threads:\\s+(\\d+)"));
        try (Stream<Path> descriptors = Files.list(Path.of("/proc", pid, "fd"))) {
            addSample(name, Gauge.FILE_DESCRIPTORS, descriptors.count());
        }
    }

    /** Runs a full collection, which also frees native memory that the process would otherwise have kept. */
    void sampleLiveHeap(String name) {
        String histogram = fixture.runJcmd(name, "GC.class_histogram");
        // The serial collector compacts fully only every fourth time, and otherwise leaves filler in place of garbage.
        long fillerBytes = histogram
                .lines()
                .filter(line -> line.contains("jdk.internal.vm.Filler"))
                .mapToLong(line -> extractNumber(line, "^\\s*\\d+:\\s+\\d+\\s+(\\d+)"))
                .sum();
        long totalBytes = extractNumber(histogram, "^Total\\s+\\d+\\s+(\\d+)");
        addSample(name, Gauge.LIVE_HEAP_KIB, (totalBytes - fillerBytes) >> 10);
    }

    private String getPid(String name) {
        return Long.toString(cluster.processes().findProcess(name).orElseThrow().pid());
    }

    private void addSample(String subject, Gauge gauge, long value) {
        seriesByKey
                .computeIfAbsent(subject + " " + gauge, _ -> new Series(subject, gauge))
                .addSample(value);
        System.out.printf("sample %s %s %d%n", subject, gauge, value);
    }

    /** Ignores the exit code, since {@code du} fails if a file is deleted while it runs. */
    private static String runProgram(String... command) {
        return Commands.runProcess(new ProcessBuilder(command)).stdout();
    }

    private static long extractNumber(String text, String pattern) {
        Matcher matcher = Pattern.compile(pattern, Pattern.MULTILINE).matcher(text);
        if (!matcher.find()) {
            throw new IllegalStateException("no match of pattern=%s in: %s".formatted(pattern, text));
        }
        return (long) Double.parseDouble(matcher.group(1));
    }
}
