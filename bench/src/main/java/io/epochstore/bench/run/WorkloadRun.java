package io.epochstore.bench.run;

import io.epochstore.admin.client.AdminException;
import io.epochstore.bench.BenchException;
import io.epochstore.bench.RunClock;
import io.epochstore.bench.check.FailurePolicy;
import io.epochstore.bench.check.Fault;
import io.epochstore.bench.check.MapTimeline;
import io.epochstore.bench.check.ProblemLog;
import io.epochstore.bench.event.EventResult;
import io.epochstore.bench.event.EventRunner;
import io.epochstore.bench.event.FaultInjector;
import io.epochstore.bench.load.BlobSet;
import io.epochstore.bench.load.ClientInstance;
import io.epochstore.bench.load.ClosedLoop;
import io.epochstore.bench.load.LoadContext;
import io.epochstore.bench.load.LoadRecorder;
import io.epochstore.bench.load.OpenLoop;
import io.epochstore.bench.load.PreloadBarrier;
import io.epochstore.bench.load.SecondStatistics;
import io.epochstore.bench.report.GeneratorResult;
import io.epochstore.bench.workload.Workload;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One generator's part of a run: preload, load and events, the wait for 3 copies, and the read-back. */
public final class WorkloadRun {
    private static final double LOCAL_START_DELAY_SECONDS = 0.2;
    private static final int PRELOAD_SAMPLE_COUNT = 10_000;

    /** A third of the time after which a client closes an idle connection. */
    private static final long KEEPALIVE_INTERVAL_NANOS = 20 * RunClock.NANOS_PER_SECOND;

    private final Workload workload;
    private final double rateScale;
    private final Generator generator;
    private final Environment environment;
    private final Consumer<String> log;
    private final ProblemLog problems = new ProblemLog();
    private final List<LoadRecorder> recorders;
    private final long startMillis;
    private Map<String, Double> serverCpuSeconds = Map.of();
    private double generatorCpuSeconds;

    public WorkloadRun(
            Workload workload, double rateScale, Generator generator, Environment environment, Consumer<String> log) {
        Instant startTime = environment.startTime();
        this.workload = workload;
        this.rateScale = rateScale;
        this.generator = generator;
        this.environment = environment;
        this.log = log;
        this.startMillis = startTime == null ? 0 : startTime.toEpochMilli();
        this.recorders = generator.getInstances().stream()
                .map(instance -> new LoadRecorder(instance.index(), workload.getDurationSeconds(), problems))
                .toList();
    }

    public GeneratorResult runWorkload() throws InterruptedException {
        openConnections();
        log.accept("preloading %,d blobs".formatted(workload.preloadBlobCount()));
        LoadContext context = LoadContext.create(workload, startMillis, generator.getInstances(), generator.getShare());
        BlobSet blobs = new BlobSet(context);
        if (workload.retentionSeconds() == 0) {
            blobs.writePreload();
            return runLoad(context, blobs, null);
        }
        try (var namespace = new ExpiringNamespace(
                generator, blobs, problems, "bench-" + startMillis, workload.retentionSeconds())) {
            namespace.writePreload();
            return runLoad(context, blobs, namespace);
        }
    }

    private GeneratorResult runLoad(LoadContext context, BlobSet blobs, @Nullable ExpiringNamespace namespace)
            throws InterruptedException {
        long lostPreloadCount = 0;
        if (generator.needsOpenConnections()) {
            // Gives each client a latency estimate and compiles the read path, which the load would otherwise do at
            // full rate.
            log.accept("reading back a sample of the preload");
            lostPreloadCount = blobs.countLostBlobs(problems, PRELOAD_SAMPLE_COUNT);
        }
        if (generator.getShare().count() > 1) {
            log.accept("waiting for the other generators' preload");
            new PreloadBarrier(context).waitForGenerators(createClock(), -RunClock.toNanos(workload.warmupSeconds()));
        }
        keepConnectionsOpen();
        long initialBytesMoved = generator.getAdmin().getStatus().bytesMoved();
        Map<String, Long> initialCounters = ClientInstance.sumCounters(generator.getInstances());

        RunClock clock = createClock();
        MapTimeline maps = generator.getObserver().startTimeline(clock);
        FaultInjector injector = environment.injectorFactory().apply(maps, clock);
        long endNanos = RunClock.toNanos(workload.getDurationSeconds());
        long deadlineNanos = endNanos + RunClock.toNanos(workload.settleTimeoutSeconds());
        try (EventRunner events =
                new EventRunner(workload, clock, maps, generator.getFaults(), injector, environment.operator())) {
            events.startEvents();
            List<CompletableFuture<?>> loads = offerLoad(context, clock, endNanos);
            if (namespace != null) {
                log.accept("checked that %,d blobs have expired"
                        .formatted(namespace.stopExpiry(clock, context.catalog().getMaxSize())));
            }
            log.accept("waiting for the events to end and for 3 copies of every blob");
            events.finishEvents(deadlineNanos);
            ClosedLoop.waitForAll(loads);
            Map<String, Long> counters = ClientInstance.sumCounters(generator.getInstances());
            counters.replaceAll((key, value) -> value - initialCounters.getOrDefault(key, 0L));
            BlobSet.CopyAudit audit = blobs.waitForCopies(maps::getLatestMap, clock, deadlineNanos, problems);

            long blobCount = blobs.countBlobs();
            log.accept("reading back %,d blobs".formatted(blobCount));
            long lostCount = Math.max(lostPreloadCount, blobs.countLostBlobs(problems));
            List<Fault> faults = generator.getFaults().listFaults();
            FailurePolicy policy = new FailurePolicy(
                    faults, maps, injector.listLedgerNames(), workload.cluster().ledgerCount());
            recorders.parallelStream().forEach(recorder -> recorder.classifyFailures(policy::isPermitted));
            GeneratorResult.Observations observations = new GeneratorResult.Observations(
                    serverCpuSeconds,
                    readBytesMoved(initialBytesMoved),
                    maps.getLatestMap().epoch() - maps.getMapAt(0).epoch(),
                    maps.computeSecondsBelowTwoCopies(faults, 0, audit.reachedNanos()),
                    RunClock.toSeconds(Math.max(0, audit.reachedNanos() - endNanos)),
                    listCrashedProcesses(maps.getLatestMap()));
            return createResult(
                    countOutcomes(blobs, blobCount, lostCount, audit), observations, counters, events.listResults());
        }
    }

    private void openConnections() {
        if (generator.needsOpenConnections()) {
            long failureCount = generator.openConnections();
            log.accept("%,d clients have pinged every active node, with %,d failures"
                    .formatted(generator.getClientCount(), failureCount));
        }
    }

    /** Returns at most {@link #KEEPALIVE_INTERVAL_NANOS} before the warm-up. */
    private void keepConnectionsOpen() throws InterruptedException {
        RunClock clock = createClock();
        long lastPingNanos = -RunClock.toNanos(workload.warmupSeconds()) - KEEPALIVE_INTERVAL_NANOS;
        while (generator.needsOpenConnections() && clock.readNanos() < lastPingNanos) {
            long pingNanos = Math.min(lastPingNanos, clock.readNanos() + KEEPALIVE_INTERVAL_NANOS);
            clock.sleepUntil(pingNanos);
            openConnections();
        }
    }

    private RunClock createClock() {
        if (environment.startTime() == null) {
            return RunClock.createStartingIn(workload.warmupSeconds() + LOCAL_START_DELAY_SECONDS);
        }
        double delaySeconds = (startMillis - System.currentTimeMillis()) / 1e3;
        if (delaySeconds < workload.warmupSeconds()) {
            throw new BenchException(
                    "the preload ended %.1f s after the warm-up should have begun; choose a later --start-time",
                    workload.warmupSeconds() - delaySeconds);
        }
        return RunClock.createStartingIn(delaySeconds);
    }

    /** Returns at the end of the last phase, with a future for the remaining operations of each instance. */
    private List<CompletableFuture<?>> offerLoad(LoadContext context, RunClock clock, long endNanos)
            throws InterruptedException {
        log.accept("warming up for %.0f s, then running for %.0f s"
                .formatted(workload.warmupSeconds(), workload.getDurationSeconds()));
        generator.scheduleClientStarts(clock);
        List<CompletableFuture<?>> loads = new ArrayList<>();
        for (int index = 0; index < recorders.size(); index++) {
            loads.add(new OpenLoop(context, index, workload, rateScale, clock, recorders.get(index)).startLoad());
        }
        ServerMonitor monitor = environment.monitor();
        clock.sleepUntil(0);
        double initialGeneratorCpu = ServerMonitor.readOwnCpuSeconds();
        Map<String, Double> initialServerCpu = monitor == null ? Map.of() : monitor.readCpuSeconds();
        clock.sleepUntil(endNanos);
        generatorCpuSeconds = ServerMonitor.readOwnCpuSeconds() - initialGeneratorCpu;
        serverCpuSeconds = monitor == null ? Map.of() : monitor.readCpuSecondsSince(initialServerCpu);
        return loads;
    }

    private long readBytesMoved(long initialBytesMoved) {
        try {
            return Math.max(0, generator.getAdmin().getStatus().bytesMoved() - initialBytesMoved);
        } catch (AdminException e) {
            log.accept("warning: bytes_moved is reported as 0, because the ledger does not answer: " + e.getMessage());
            return 0;
        }
    }

    private List<String> listCrashedProcesses(ClusterMap map) {
        ServerMonitor monitor = environment.monitor();
        Set<String> killedNames = generator.getFaults().listAffectedProcesses(Fault::stopsProcess);
        Set<String> retiredNames = map.nodes().stream()
                .filter(node -> node.state() == NodeState.RETIRED)
                .map(NodeInfo::name)
                .collect(Collectors.toSet());
        return monitor == null
                ? List.of()
                : monitor.listStoppedProcesses().stream()
                        .filter(name -> !killedNames.contains(name) && !retiredNames.contains(name))
                        .toList();
    }

    private GeneratorResult.Counts countOutcomes(
            BlobSet blobs, long blobCount, long lostCount, BlobSet.CopyAudit audit) {
        return new GeneratorResult.Counts(
                recorders.stream().mapToLong(LoadRecorder::getWrongCount).sum() + blobs.getBadCheckCount(),
                recorders.stream().mapToLong(LoadRecorder::getFailedCount).sum(),
                recorders.stream().mapToLong(LoadRecorder::getPermittedCount).sum(),
                blobCount,
                lostCount,
                audit.underReplicatedCount());
    }

    private GeneratorResult createResult(
            GeneratorResult.Counts counts,
            GeneratorResult.Observations observations,
            Map<String, Long> counters,
            List<EventResult> events) {
        GeneratorResult.Run run = new GeneratorResult.Run(
                workload.name(),
                workload.seed(),
                rateScale,
                generator.getProtocol().getKey(),
                workload.clientCount(),
                workload.getDurationSeconds(),
                generator.getShare().count(),
                startMillis);
        return new GeneratorResult(
                GeneratorResult.FORMAT_VERSION,
                run,
                generator.getShare().index(),
                generator.getClientCount(),
                counts,
                observations,
                generatorCpuSeconds,
                counters,
                problems.getCounts(),
                problems.getSamples(),
                events,
                LoadRecorder.mergeSeries(recorders).stream()
                        .map(SecondStatistics::createSnapshot)
                        .toList());
    }
}
