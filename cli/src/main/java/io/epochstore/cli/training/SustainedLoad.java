package io.epochstore.cli.training;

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
import java.nio.charset.StandardCharsets;
import java.util.Collections;

/**
 * An open loop that is dense enough to meet every race with a change of the map, with bursts that fill the queues. The
 * optimizing compiler leaves out a branch that was never taken, and discards the compiled method when a server first takes it.
 */
final class SustainedLoad implements AutoCloseable {
    private static final int INSTANCE_COUNT = 2;
    private static final int BURST_COUNT = 300;

    private static final String WORKLOAD = """
            {"cluster": {"nodes": 4}, "preload_blobs": 2000, "warmup_s": 0,
             "sizes": [{"weight": 0.98, "min_bytes": 0, "max_bytes": 8192},
                       {"weight": 0.019, "min_bytes": 8192, "max_bytes": 65536},
                       {"weight": 0.001, "min_bytes": 65536, "max_bytes": 5000000}],
             "phases": [%s]}""";

    /** The rate is a multiple of the load's. */
    private static final String PHASE = """
            {"duration_s": %s, "ops_per_s": %s, "mix": {"put": 0.15, "get": 0.84, "find_missing": 0.01},
             "find_missing_batch": 20, "duplicate_put_fraction": 0.2, "absent_fraction": 0.05,
             "read_after_write_fraction": 0.05, "recent_fraction": 0.25, "hot_blobs": 2,
             "hot_fraction": 0.05, "zipf_exponent": 0.8}""";

    private static final String PHASE_PAIR = PHASE.formatted(2.95, 1) + "," + PHASE.formatted(0.05, 10);

    /** Large blobs that start together, so that they wait for grants and the gateways spool them. */
    private static final String UPLOADS = """
            {"seed": 1, "cluster": {"nodes": 4}, "warmup_s": 0,
             "sizes": [{"weight": 0.3, "min_bytes": 65537, "max_bytes": 1048576},
                       {"weight": 0.7, "min_bytes": 1048577, "max_bytes": 2500000}],
             "phases": [{"duration_s": 0.1, "ops_per_s": 10, "mix": {"put": 1}}]}""";

    private final Generator generator;

    /** The load over {@link Protocol#NATIVE} must start first, since it writes the blobs that every load reads. */
    SustainedLoad(ClusterAccess access, Protocol protocol, int opsPerSecond, int uploadCount) {
        generator = new Generator(access, protocol, Share.WHOLE, INSTANCE_COUNT);
        try {
            startLoad(WORKLOAD.formatted(String.join(",", Collections.nCopies(BURST_COUNT, PHASE_PAIR))), opsPerSecond);
            startLoad(UPLOADS, uploadCount);
        } catch (RuntimeException e) {
            generator.close();
            throw e;
        }
    }

    @Override
    public void close() {
        generator.close();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The load runs until it is closed.
    private void startLoad(String json, int rateScale) {
        Workload workload = WorkloadParser.parseJson(json.getBytes(StandardCharsets.UTF_8));
        LoadContext context =
                LoadContext.create(workload, generator.getProtocol().ordinal(), generator.getInstances(), Share.WHOLE);
        if (generator.getProtocol() == Protocol.NATIVE) {
            new BlobSet(context).writePreload();
        }
        RunClock clock = RunClock.createStartingIn(0);
        for (int index = 0; index < INSTANCE_COUNT; index++) {
            var recorder = new LoadRecorder(index, workload.getDurationSeconds(), new ProblemLog());
            new OpenLoop(context, index, workload, rateScale, clock, recorder).startLoad();
        }
    }
}
