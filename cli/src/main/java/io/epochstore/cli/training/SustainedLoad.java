package io.epochstore.cli.training;

import io.epochstore.admin.client.AdminClient;
import io.epochstore.bench.RunClock;
import io.epochstore.bench.check.ProblemLog;
import io.epochstore.bench.load.BlobSet;
import io.epochstore.bench.load.LoadContext;
import io.epochstore.bench.load.LoadRecorder;
import io.epochstore.bench.load.OpenLoop;
import io.epochstore.bench.load.Share;
import io.epochstore.bench.run.ClusterAccess;
import io.epochstore.bench.run.Generator;
import io.epochstore.bench.run.Protocol;
import io.epochstore.bench.workload.Workload;
import io.epochstore.bench.workload.WorkloadParser;
import io.epochstore.core.runtime.Endpoint;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * An open loop of small blobs, dense enough to meet every race with a change of the map. The optimizing compiler leaves
 * out a branch that the training never took, and discards the compiled method when a server first takes it.
 */
final class SustainedLoad implements AutoCloseable {
    private static final int INSTANCE_COUNT = 3;
    private static final int MAX_CPU_COUNT = 16;

    /** The rate is for each CPU. */
    private static final String WORKLOAD = """
            {"cluster": {"nodes": 4}, "preload_blobs": 10000, "warmup_s": 2,
             "sizes": [{"weight": 0.98, "min_bytes": 0, "max_bytes": 8192},
                       {"weight": 0.0195, "min_bytes": 8192, "max_bytes": 65536},
                       {"weight": 0.0005, "min_bytes": 65536, "max_bytes": 3000000}],
             "phases": [{"duration_s": 600, "ops_per_s": 3300, "mix": {"put": 0.15, "get": 0.84, "find_missing": 0.01},
                         "find_missing_batch": 20, "duplicate_put_fraction": 0.2, "absent_fraction": 0.05,
                         "read_after_write_fraction": 0.05, "recent_fraction": 0.25, "hot_blobs": 2,
                         "hot_fraction": 0.05, "zipf_exponent": 0.8}]}""";

    private final Generator generator;

    @SuppressWarnings("FutureReturnValueIgnored") // The load runs until it is closed.
    SustainedLoad(List<Endpoint> seeds, AdminClient admin) {
        Workload workload = WorkloadParser.parseJson(WORKLOAD.getBytes(StandardCharsets.UTF_8));
        var access = new ClusterAccess(seeds, admin, null, false, SustainedLoad::reportError);
        generator = new Generator(access, Protocol.NATIVE, Share.WHOLE, INSTANCE_COUNT);
        LoadContext context = LoadContext.create(workload, 0, generator.getInstances(), Share.WHOLE);
        new BlobSet(context).writePreload();
        RunClock clock = RunClock.createStartingIn(workload.warmupSeconds());
        int cpuCount = Math.min(Runtime.getRuntime().availableProcessors(), MAX_CPU_COUNT);
        for (int index = 0; index < INSTANCE_COUNT; index++) {
            var recorder = new LoadRecorder(index, workload.getDurationSeconds(), new ProblemLog());
            new OpenLoop(context, index, workload, cpuCount, clock, recorder).startLoad();
        }
    }

    @Override
    public void close() {
        generator.close();
    }

    private static void reportError(Throwable error) {
        Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), error);
    }
}
