package io.epochstore.bench.micro;

import io.epochstore.admin.client.AdminClient;
import io.epochstore.bench.BenchException;
import io.epochstore.bench.RunClock;
import io.epochstore.bench.check.ProblemLog;
import io.epochstore.bench.load.BlobSet;
import io.epochstore.bench.load.LoadContext;
import io.epochstore.bench.run.Generator;
import io.epochstore.bench.run.ServerMonitor;
import io.epochstore.common.Polling;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.launcher.LocalCluster;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Times the removal of one node from an idle cluster, and compares the bytes moved with the bytes that it held. */
public final class MovementBenchmark {
    private static final Duration TIMEOUT = Duration.ofHours(1);
    /** Nodes report the bytes that they fetched in heartbeats, which the ledger sums up with a delay. */
    private static final Duration STATISTICS_DELAY = Duration.ofSeconds(3);

    private final LocalCluster cluster;
    private final Generator generator;
    private final LoadContext context;
    private final ServerMonitor monitor;

    public MovementBenchmark(LocalCluster cluster, Generator generator, LoadContext context, ServerMonitor monitor) {
        this.cluster = cluster;
        this.generator = generator;
        this.context = context;
        this.monitor = monitor;
    }

    /** Drains a live node, or for {@link MicroMode#REPAIR} kills it and retires it once it is down. */
    public Measurement measureMovement(MicroMode mode) throws InterruptedException {
        AdminClient admin = generator.getAdmin();
        admin.waitUntilSettled(TIMEOUT);
        ProblemLog problems = new ProblemLog();
        BlobSet blobs = new BlobSet(context);
        long errorCount = countMissingCopies(blobs, problems);
        ClusterMap map = generator.getObserver().getMap();
        List<NodeInfo> activeNodes = map.nodes().stream()
                .filter(node -> node.state() == NodeState.ACTIVE)
                .toList();
        if (activeNodes.size() <= ReplicaSet.SIZE) {
            throw new BenchException(
                    "only %d active nodes are left, and each run removes one; raise --nodes", activeNodes.size());
        }
        NodeInfo node = activeNodes.getFirst();
        long minimumBytes = blobs.sumBytes(
                digest -> map.getAssignment(map.getPartition(digest)).current().contains(node.id()));
        if (mode == MicroMode.REPAIR) {
            cluster.killProcess(node.name());
            admin.waitUntil(
                    node.name() + " to be DOWN",
                    TIMEOUT,
                    () -> admin.findNode(node.name()).orElseThrow().health() != NodeHealth.UP);
        }
        Polling.sleep(STATISTICS_DELAY);
        long initialBytesMoved = admin.getStatus().bytesMoved();

        CpuStopwatch stopwatch = new CpuStopwatch(monitor);
        admin.runOperation(
                mode == MicroMode.REPAIR ? OperationType.RETIRE : OperationType.DRAIN, List.of(node.name()), TIMEOUT);
        admin.waitUntilSettled(TIMEOUT);
        CpuStopwatch.Reading reading = stopwatch.takeReading();

        Polling.sleep(STATISTICS_DELAY);
        long movedBytes = admin.getStatus().bytesMoved() - initialBytesMoved;
        errorCount += countMissingCopies(blobs, problems);
        Map<String, Double> figures = new LinkedHashMap<>();
        figures.put("mb_per_s", minimumBytes / 1e6 / reading.seconds());
        figures.put("minimum_mb", minimumBytes / 1e6);
        figures.put("moved_mb", movedBytes / 1e6);
        figures.put("moved_to_minimum", (double) movedBytes / Math.max(1, minimumBytes));
        figures.putAll(reading.createFigures());
        return new Measurement(mode.getKey(), errorCount, figures, problems.getSamples());
    }

    private long countMissingCopies(BlobSet blobs, ProblemLog problems) throws InterruptedException {
        return blobs.waitForCopies(
                        generator.getObserver()::getMap, RunClock.createStartingIn(0), RunClock.toNanos(60), problems)
                .underReplicatedCount();
    }
}
