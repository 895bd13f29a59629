package io.epochstore.bench.micro;

import io.epochstore.admin.api.NodeStatus;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.bench.BenchException;
import io.epochstore.bench.run.ServerMonitor;
import io.epochstore.core.map.OperationType;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.launcher.ProcessEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Times the maintenance of one node in an idle cluster, and compares its peers' read rate with that of the disk. */
public final class MaintenanceBenchmark {
    private static final Duration TIMEOUT = Duration.ofHours(1);
    private static final String READ_BYTES_PREFIX = "read_bytes: ";
    private static final int QUEUE_DEPTH = 16;

    private final LocalCluster cluster;
    private final ServerMonitor monitor;

    public MaintenanceBenchmark(LocalCluster cluster, ServerMonitor monitor) {
        this.cluster = cluster;
        this.monitor = monitor;
    }

    public Measurement measureMaintenance() throws IOException {
        AdminClient admin = cluster.getAdminClient();
        admin.waitUntilSettled(TIMEOUT);
        NodeStatus node = admin.requireFreshNodes().getLast();
        double diskBytesPerSecond = measureDiskRate();

        long initialReadBytes = sumReadBytes();
        CpuStopwatch stopwatch = new CpuStopwatch(monitor);
        admin.runOperation(OperationType.MAINTENANCE, List.of(node.name()), TIMEOUT);
        CpuStopwatch.Reading reading = stopwatch.takeReading();
        long readBytes = sumReadBytes() - initialReadBytes;
        admin.runOperation(OperationType.RESUME, List.of(node.name()), TIMEOUT);

        Map<String, Double> figures = new LinkedHashMap<>();
        figures.put("node_mb", node.usedBytes() / 1e6);
        figures.put("read_mb", readBytes / 1e6);
        figures.put("mb_per_s", readBytes / 1e6 / reading.seconds());
        figures.put("disk_mb_per_s", diskBytesPerSecond / 1e6);
        figures.putAll(reading.createFigures());
        return new Measurement(MicroMode.MAINTENANCE.getKey(), 0, figures, List.of());
    }

    /** Returns the bytes that the running nodes have read from block devices. */
    private long sumReadBytes() throws IOException {
        long byteCount = 0;
        for (ProcessEntry.Node node : cluster.getManifest().nodes()) {
            if (cluster.findProcess(node.name()).isPresent()) {
                byteCount += Files.readAllLines(Path.of("/proc", Long.toString(node.pid()), "io")).stream()
                        .filter(line -> line.startsWith(READ_BYTES_PREFIX))
                        .mapToLong(line -> Long.parseLong(line.substring(READ_BYTES_PREFIX.length())))
                        .sum();
            }
        }
        return byteCount;
    }

    /** Reads the files of all nodes' blobs past the page cache, and returns the bytes per second. */
    private double measureDiskRate() throws IOException {
        List<Path> files;
        try (Stream<Path> paths = Files.walk(cluster.getDirectory())) {
            files = paths.filter(path -> path.toString().endsWith(".segment")
                            || path.toString().endsWith(".blob"))
                    .toList();
        }
        long startNanos = System.nanoTime();
        long byteCount = files.stream()
                .gather(Gatherers.mapConcurrent(QUEUE_DEPTH, MaintenanceBenchmark::readFile))
                .reduce(0L, Long::sum);
        return byteCount * 1e9 / (System.nanoTime() - startNanos);
    }

    /** Uses {@code dd}, since Java has no supported API for direct reads. */
    private static long readFile(Path file) {
        try {
            Process process = new ProcessBuilder(
                            "dd", "if=" + file, "of=/dev/null", "bs=1M", "iflag=direct", "status=none")
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            if (process.onExit().join().exitValue() != 0) {
                throw new BenchException("dd cannot read %s past the page cache", file);
            }
            return Files.size(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
