package io.epochstore.bench.run;

import io.epochstore.launcher.ClusterManifest;
import io.epochstore.launcher.ClusterOptions;
import io.epochstore.launcher.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A local cluster for one run. Closing it kills its processes and deletes its data, and its logs unless they are kept. */
public final class TemporaryCluster implements AutoCloseable {
    private final Path directory;
    private final Consumer<String> log;
    private @Nullable LocalCluster cluster;
    private @Nullable ServerMonitor monitor;
    private boolean keepsLogs = true;

    /** Uses a new directory inside {@code requestedDirectory}, which may be a mount point or receive other files, such as the report. */
    public TemporaryCluster(@Nullable Path requestedDirectory, Consumer<String> log) throws IOException {
        this.log = log;
        directory = requestedDirectory == null
                ? Files.createTempDirectory("epochstore-bench-")
                : Files.createTempDirectory(Files.createDirectories(requestedDirectory), "bench-");
        if (Files.getFileStore(directory).type().equals("tmpfs")) {
            log.accept("warning: %s is in memory, where fsync costs nothing; choose a disk with --dir"
                    .formatted(directory));
        }
    }

    /** Starts the cluster with {@code spareNodeCount} more nodes that are not added, and returns once it has settled. */
    public LocalCluster startCluster(ClusterOptions options, int spareNodeCount) {
        log.accept("starting the cluster in " + directory);
        LocalCluster started = LocalCluster.startCluster(directory, options);
        cluster = started;
        monitor = new ServerMonitor(started);
        if (spareNodeCount > 0) {
            started.spawnNodes(spareNodeCount);
        }
        started.getAdminClient().waitUntilSettled(Duration.ofMinutes(2));
        return started;
    }

    public LocalCluster getCluster() {
        return Objects.requireNonNull(cluster);
    }

    public ServerMonitor getMonitor() {
        return Objects.requireNonNull(monitor);
    }

    public ClusterAccess createAccess(boolean isPartitionable, Consumer<Throwable> fatalErrorHandler)
            throws IOException {
        return ClusterAccess.createLocal(getCluster(), isPartitionable, fatalErrorHandler);
    }

    /** Marks the run as successful, so that its logs are not needed. */
    public void discardLogs() {
        keepsLogs = false;
    }

    @Override
    public void close() {
        Thread.interrupted(); // The interrupt that aborted the run must not abort the cleanup.
        if (monitor != null) {
            monitor.close();
        }
        if (cluster == null && !Files.exists(directory.resolve(ClusterManifest.FILE_NAME))) {
            return;
        }
        try (LocalCluster stopped = cluster != null ? cluster : LocalCluster.openCluster(directory)) {
            if (keepsLogs) {
                stopped.killAll();
                stopped.getManifest().listProcesses().forEach(process -> stopped.wipeProcess(process.name()));
                log.accept("the logs are kept in " + directory);
            } else {
                stopped.destroyCluster();
            }
        }
    }
}
