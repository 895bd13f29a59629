package io.epochstore.bench.micro;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.check.OperationKind;
import io.epochstore.bench.check.ProblemLog;
import io.epochstore.bench.load.ClientInstance;
import io.epochstore.bench.load.ClosedLoop;
import io.epochstore.bench.load.LoadContext;
import io.epochstore.bench.load.LoadRecorder;
import io.epochstore.bench.load.OperationRunner;
import io.epochstore.bench.report.LatencySummary;
import io.epochstore.bench.run.ServerMonitor;
import io.epochstore.bench.workload.Phase;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A closed loop: a fixed number of operations is in progress, and each one that ends starts the next. */
public final class ThroughputBenchmark {
    private final LoadContext context;
    private final ServerMonitor monitor;
    private final int concurrency;
    private final long maxPutCount;

    /** Creates a benchmark whose runs end early after about {@code maxPutCount} PUTs, which bounds the disk usage. */
    public ThroughputBenchmark(LoadContext context, ServerMonitor monitor, int concurrency, long maxPutCount) {
        this.context = context;
        this.monitor = monitor;
        this.concurrency = concurrency;
        this.maxPutCount = maxPutCount;
    }

    /** Runs the mix of {@code phase} for its duration. Its rate is ignored. */
    public Measurement measureThroughput(String mode, Phase phase) {
        ProblemLog problems = new ProblemLog();
        List<ClientInstance> instances = context.instances();
        List<LoadRecorder> recorders = instances.stream()
                .map(instance -> new LoadRecorder(instance.index(), phase.durationSeconds(), problems))
                .toList();
        long maxOperationCount = (long) Math.ceil(maxPutCount / phase.putFraction() / instances.size());
        CpuStopwatch stopwatch = new CpuStopwatch(monitor);
        RunClock clock = RunClock.createStartingIn(0);
        long endNanos = RunClock.toNanos(phase.durationSeconds());
        ClosedLoop.runInParallel(instances.size(), index -> {
            OperationRunner runner = new OperationRunner(context, index, clock, recorders.get(index));
            Iterator<Long> sequence = Stream.iterate(
                            0L, count -> count < maxOperationCount && clock.readNanos() < endNanos, count -> count + 1)
                    .iterator();
            int instanceConcurrency = (concurrency + index) / instances.size();
            return ClosedLoop.startTasks(instances.get(index).loop(), sequence, instanceConcurrency, (_, onDone) -> {
                long nowNanos = clock.readNanos();
                runner.startOperation(phase, nowNanos, nowNanos, onDone);
            });
        });
        CpuStopwatch.Reading reading = stopwatch.takeReading();

        recorders.forEach(recorder -> recorder.classifyFailures(_ -> false));
        LatencySummary latency =
                LatencySummary.summarize(LoadRecorder.mergeSeries(recorders), List.of(OperationKind.values()));
        double opsPerSecond = latency.count() / reading.seconds();
        Map<String, Double> figures = new LinkedHashMap<>();
        figures.put("ops_per_s", opsPerSecond);
        if (phase.putFraction() + phase.getFraction() == 0) {
            figures.put("digests_per_s", opsPerSecond * phase.batchSize());
        } else {
            figures.put("mb_per_s", opsPerSecond * context.catalog().getMaxSize() / 1e6);
        }
        figures.put("p50_ms", latency.p50Ms());
        figures.put("p99_ms", latency.p99Ms());
        figures.put("server_cpu_us_per_op", reading.serverCpuSeconds() * 1e6 / Math.max(1, latency.count()));
        figures.putAll(reading.createFigures());
        long errorCount = recorders.stream()
                .mapToLong(recorder -> recorder.getWrongCount() + recorder.getFailedCount())
                .sum();
        return new Measurement(mode, errorCount, figures, problems.getSamples());
    }
}
