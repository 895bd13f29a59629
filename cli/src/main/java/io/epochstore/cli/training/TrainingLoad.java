package io.epochstore.cli.training;

import io.epochstore.bench.BenchException;
import io.epochstore.bench.RunClock;
import io.epochstore.bench.check.ProblemLog;
import io.epochstore.bench.load.BlobSet;
import io.epochstore.bench.load.LoadContext;
import io.epochstore.bench.load.LoadRecorder;
import io.epochstore.bench.load.OperationRunner;
import io.epochstore.bench.load.Share;
import io.epochstore.bench.run.ClusterAccess;
import io.epochstore.bench.run.Generator;
import io.epochstore.bench.run.Protocol;
import io.epochstore.bench.workload.Phase;
import io.epochstore.bench.workload.Workload;
import io.epochstore.bench.workload.WorkloadParser;
import io.epochstore.common.Polling;
import io.epochstore.core.runtime.EventLoop;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Rounds of a fixed number of operations of one kind. Few are in progress at a time, so a slow machine takes longer
 * for the same work and the same bytes. Failures are part of the training, and are ignored.
 */
final class TrainingLoad implements AutoCloseable {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** This share of a round may be in progress, so that a node that does not answer does not stop the load at once. */
    private static final int CONCURRENCY_DIVISOR = 20;

    private static final String SMALL_SIZES = """
            [{"weight": 0.99, "min_bytes": 0, "max_bytes": 8192}, {"weight": 0.01, "min_bytes": 8192, "max_bytes": 65536}]""";
    private static final String LARGE_SIZES = """
            [{"weight": 0.94, "min_bytes": 65537, "max_bytes": 200000}, {"weight": 0.06, "min_bytes": 200000, "max_bytes": 2500000}]""";

    /** With {@link ServerTraining}'s rounds they write about 200 MB, of which the cluster keeps up to four copies. */
    static final List<Shape> SHAPES = List.of(
            new Shape(Protocol.NATIVE, false, 1, 10_000),
            new Shape(Protocol.NATIVE, false, 200, 400),
            new Shape(Protocol.NATIVE, true, 1, 120),
            new Shape(Protocol.FORWARDING, false, 1, 300),
            new Shape(Protocol.HTTP, false, 30, 1_200),
            new Shape(Protocol.HTTP, true, 1, 80),
            new Shape(Protocol.GRPC, false, 1, 1_200),
            new Shape(Protocol.GRPC_STREAM, false, 1, 600),
            new Shape(Protocol.GRPC_STREAM, true, 1, 80));

    /** {@code clientCount} clients, each with its own TLS handshakes, share the {@code operationCount} operations of a round. */
    record Shape(Protocol protocol, boolean hasLargeBlobs, int clientCount, int operationCount) {}

    private final Generator generator;
    private final EventLoop loop;
    private final OperationRunner runner;
    private final Phase phase;
    private final RunClock clock = RunClock.createStartingIn(0);
    private final int operationCount;
    private final int maxRunningCount;
    private int startedCount;
    private int runningCount;

    /** Connects, and writes the first blobs. A round has {@code scale} times the operations of {@code shape}. */
    TrainingLoad(ClusterAccess access, Shape shape, double scale) {
        operationCount = (int) Math.ceil(scale * shape.operationCount());
        maxRunningCount = Math.max(4, operationCount / CONCURRENCY_DIVISOR);
        Workload workload = createWorkload(shape.hasLargeBlobs(), Math.max(5, operationCount / 20));
        phase = workload.phases().getFirst();
        generator = new Generator(access, shape.protocol(), Share.WHOLE, 1, shape.clientCount());
        loop = generator.getInstances().getFirst().loop();
        LoadContext context =
                LoadContext.create(workload, SHAPES.indexOf(shape), generator.getInstances(), Share.WHOLE);
        Polling.waitUntil("the first blobs to be written", TrainingCluster.STEP_TIMEOUT, () -> tryPreload(context));
        runner = new OperationRunner(context, 0, clock, new LoadRecorder(0, 1, new ProblemLog()));
    }

    /** Spreads a round's operations over at least a second, and returns a future that completes once all have ended. */
    CompletableFuture<?> startRound() {
        var completion = new CompletableFuture<Boolean>();
        loop.execute(() -> {
            startedCount = 0;
            runTick(clock.readNanos(), completion);
        });
        return completion;
    }

    @Override
    public void close() {
        generator.close();
    }

    /** New servers on few CPUs can miss all attempts of a write. */
    private static boolean tryPreload(LoadContext context) {
        try {
            new BlobSet(context).writePreload();
            return true;
        } catch (BenchException e) {
            System.err.println(e.getMessage());
            return false;
        }
    }

    private static Workload createWorkload(boolean hasLargeBlobs, int preloadCount) {
        double putFraction = hasLargeBlobs ? 0.25 : 0.13;
        String json = String.format(
                Locale.ROOT,
                """
            {"cluster": {"nodes": 4}, "preload_blobs": %d, "sizes": %s,
             "phases": [{"duration_s": 1, "ops_per_s": 1, "mix": {"put": %.2f, "get": %.2f, "find_missing": 0.02},
                         "find_missing_batch": 10, "duplicate_put_fraction": 0.2, "absent_fraction": 0.05,
                         "read_after_write_fraction": 0.05, "recent_fraction": 0.25, "hot_blobs": 2,
                         "hot_fraction": 0.05, "zipf_exponent": 0.8}]}""",
                preloadCount,
                hasLargeBlobs ? LARGE_SIZES : SMALL_SIZES,
                putFraction,
                0.98 - putFraction);
        return WorkloadParser.parseJson(json.getBytes(StandardCharsets.UTF_8));
    }

    private void runTick(long startNanos, CompletableFuture<Boolean> completion) {
        long nowNanos = clock.readNanos();
        long dueCount = Math.min(operationCount * (nowNanos - startNanos) / RunClock.NANOS_PER_SECOND, operationCount);
        while (startedCount < dueCount && runningCount < maxRunningCount) {
            startedCount++;
            runningCount++;
            runner.startOperation(phase, nowNanos, nowNanos, () -> runningCount--);
        }
        if (startedCount == operationCount && runningCount == 0) {
            completion.complete(true);
        } else {
            loop.schedule(TICK_NANOS, () -> runTick(startNanos, completion));
        }
    }
}
