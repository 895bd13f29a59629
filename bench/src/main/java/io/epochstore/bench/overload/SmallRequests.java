package io.epochstore.bench.overload;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.check.OperationKind;
import io.epochstore.bench.load.BlobSet;
import io.epochstore.bench.load.ClientInstance;
import io.epochstore.bench.load.ClosedLoop;
import io.epochstore.bench.load.LoadContext;
import io.epochstore.bench.load.LoadRecorder;
import io.epochstore.bench.load.OpenLoop;
import io.epochstore.bench.load.Share;
import io.epochstore.bench.micro.Measurement;
import io.epochstore.bench.micro.ThroughputBenchmark;
import io.epochstore.bench.workload.Phase;
import io.epochstore.bench.workload.Workload;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Requests for blobs of 4 KiB, with 1 PUT to 8 GETs, from clients that have their own threads. */
final class SmallRequests {
    static final List<OperationKind> KINDS = List.of(OperationKind.GET, OperationKind.PUT);
    static final double PUT_FRACTION = 1.0 / 9;

    private static final int BLOB_BYTES = 4 << 10;
    private static final int PRELOAD_BLOBS_PER_WINDOW_SECOND = 4000;

    /** Waiting reads of a hot blob share one request, so with skew an overloaded client would answer most reads itself. */
    private static final Phase.ReadChoice UNIFORM_READS = new Phase.ReadChoice(0, 0, 0, 0, 0, 0);

    private static final int WARMUP_CONCURRENCY = 32;
    private static final int WARMUP_CYCLE_SECONDS = 3;
    private static final int WARMUP_OPS_PER_SECOND = 500;

    private final ScenarioContext context;
    private final LoadContext load;
    private final BlobSet blobs;

    /** Creates {@code clientCount} clients, and writes the preload. */
    SmallRequests(ScenarioContext context, int clientCount) {
        this.context = context;
        ClientFactory factory = context.clients();
        List<ClientInstance> clients = factory.createGroup(clientCount, clientCount, factory::createDefaultClient);
        // The drivers bound their backlog. The generator's own limit would shed reads before writes, and change the
        // mix.
        load = LoadContext.create(createWorkload(List.of()), 0, clients, Share.WHOLE)
                .withMemoryBytes(Long.MAX_VALUE);
        // Other clients write the preload and read back, so that the measured ones open no connections in advance.
        List<ClientInstance> auditClients = factory.createGroup(clientCount, clientCount, factory::createJavaClient);
        List<ClientInstance> auditInstances = IntStream.range(0, clientCount)
                .mapToObj(index -> auditClients
                        .get(index)
                        .withAcknowledgedBlobs(clients.get(index).acknowledgedBlobs()))
                .toList();
        blobs = new BlobSet(load.withInstances(auditInstances));
        blobs.writePreload();
    }

    List<ClientInstance> getClients() {
        return load.instances();
    }

    static Phase createPhase(double seconds, double opsPerSecond) {
        return new Phase(seconds, opsPerSecond, PUT_FRACTION, 1 - PUT_FRACTION, 1, 0, UNIFORM_READS);
    }

    /** Alternates a second of full load with a light load, in which the servers' low-priority compilers get CPU time. */
    void warmUp() {
        for (int second = 0; second < context.options().warmupSeconds(); second += WARMUP_CYCLE_SECONDS) {
            runClosedLoop(WARMUP_CONCURRENCY, 1);
            LoadSeries series = offerLoad(createPhase(WARMUP_CYCLE_SECONDS - 1, WARMUP_OPS_PER_SECOND));
            context.recorder().addReferenceErrorCount(series.countFailedOperations());
        }
    }

    /** Returns the operations per second of a closed loop, after an untimed one in which HTTP clients connect. */
    double measureRate(int concurrency, double seconds) {
        runClosedLoop(concurrency, seconds / 5);
        Measurement measurement = runClosedLoop(concurrency, seconds);
        context.logProgress(measurement.formatText());
        return Objects.requireNonNull(measurement.figures().get("ops_per_s"));
    }

    /** Offers {@code phases} in an open loop, and returns when all operations have ended. */
    LoadSeries offerLoad(Phase... phases) {
        return startLoad(RunClock.createStartingIn(0), phases).get();
    }

    /** Starts to offer {@code phases} at time 0 of {@code clock}. The result waits until all operations have ended. */
    Supplier<LoadSeries> startLoad(RunClock clock, Phase... phases) {
        Workload workload = createWorkload(List.of(phases));
        List<LoadRecorder> recorders = load.instances().stream()
                .map(client -> new LoadRecorder(
                        client.index(),
                        workload.getDurationSeconds(),
                        context.recorder().getProblems()))
                .toList();
        List<CompletableFuture<?>> completions = IntStream.range(0, recorders.size())
                .<CompletableFuture<?>>mapToObj(
                        index -> new OpenLoop(load, index, workload, 1, clock, recorders.get(index)).startLoad())
                .toList();
        return () -> {
            ClosedLoop.waitForAll(completions);
            return collectSeries(recorders);
        };
    }

    /** Reads every acknowledged blob. */
    void verifySavedBlobs() {
        context.recorder().addLostCount(blobs.countLostBlobs(context.recorder().getProblems()));
    }

    private Measurement runClosedLoop(int concurrency, double seconds) {
        Measurement measurement = new ThroughputBenchmark(load, context.monitor(), concurrency, Integer.MAX_VALUE)
                .measureThroughput("concurrency " + concurrency + ":", createPhase(seconds, 0));
        context.recorder().addReferenceErrorCount(measurement.errors());
        if (measurement.errors() > 0) {
            context.recorder().getProblems().addProblems("closed_loop", measurement.errors(), measurement::formatText);
        }
        return measurement;
    }

    private LoadSeries collectSeries(List<LoadRecorder> recorders) {
        for (LoadRecorder recorder : recorders) {
            recorder.classifyFailures(_ -> false);
            context.recorder().addWrongCount(recorder.getWrongCount());
        }
        return LoadSeries.mergeRecorders(recorders);
    }

    private Workload createWorkload(List<Phase> phases) {
        return new Workload(
                "overload",
                1,
                ScenarioOptions.CLUSTER_SHAPE,
                PRELOAD_BLOBS_PER_WINDOW_SECOND * context.options().windowSeconds(),
                0,
                0,
                1,
                List.of(new Workload.SizeBucket(1, BLOB_BYTES, BLOB_BYTES)),
                phases,
                List.of(),
                0);
    }
}
