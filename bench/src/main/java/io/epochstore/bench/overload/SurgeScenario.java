package io.epochstore.bench.overload;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.check.OperationKind;
import io.epochstore.bench.load.ClientInstance;
import io.epochstore.bench.micro.CpuStopwatch;
import io.epochstore.bench.run.Protocol;
import java.util.List;
import java.util.function.Supplier;

/** Measures the peak rate of small requests, and then offers half of it, three times it, and half of it again. */
final class SurgeScenario {
    private static final double NORMAL_LOAD_FACTOR = 0.5;
    private static final double SURGE_LOAD_FACTOR = 3;
    private static final int SURGE_WINDOW_COUNT = 3;
    private static final int RECOVERY_SECONDS = 2;
    private static final double MIN_GOODPUT_PERCENT = 90;
    private static final List<Integer> NATIVE_CONCURRENCIES = List.of(256, 1024, 4096);
    private static final List<Integer> HTTP_CONCURRENCIES = List.of(32, 128, 512);

    private final ScenarioContext context;
    private final ScenarioRecorder recorder;
    private final SmallRequests requests;
    private final int windowSeconds;

    SurgeScenario(ScenarioContext context) {
        this.context = context;
        recorder = context.recorder();
        requests = new SmallRequests(context, context.options().threadCount());
        windowSeconds = context.options().windowSeconds();
    }

    void runScenario() throws InterruptedException {
        requests.warmUp();
        // The first pass at a high concurrency still opens connections and compiles code.
        double firstPassRate = measurePeakRate();
        double initialPeakRate = Math.max(firstPassRate, measurePeakRate());
        int fallSecond = (1 + SURGE_WINDOW_COUNT) * windowSeconds;
        RunClock clock = RunClock.createStartingIn(0);
        Supplier<LoadSeries> load = requests.startLoad(
                clock,
                SmallRequests.createPhase(windowSeconds, NORMAL_LOAD_FACTOR * initialPeakRate),
                SmallRequests.createPhase(fallSecond - windowSeconds, SURGE_LOAD_FACTOR * initialPeakRate),
                SmallRequests.createPhase(RECOVERY_SECONDS + windowSeconds, NORMAL_LOAD_FACTOR * initialPeakRate));
        clock.sleepUntil(RunClock.toNanos(windowSeconds));
        CpuStopwatch stopwatch = context.startStopwatch();
        clock.sleepUntil(RunClock.toNanos(fallSecond));
        recorder.addCpuFigures("surge", stopwatch.takeReading());
        LoadSeries series = load.get();
        context.logProgress(series.formatText());

        // Servers that were still compiling had a lower peak at first, which would overstate the percentage.
        double peakRate = Math.max(initialPeakRate, measurePeakRate());
        // No deadline has passed in the surge's first window, so that window must not compensate for the later ones.
        double goodput = Math.min(
                series.slice(windowSeconds, fallSecond).computeMeanGoodput(),
                series.slice(2 * windowSeconds, fallSecond).computeMeanGoodput());
        recorder.addFigure("peak_ops_per_s", peakRate);
        recorder.addFigure("offered_ops_per_s", SURGE_LOAD_FACTOR * initialPeakRate);
        recorder.addFigure("goodput_ops_per_s", goodput);
        // A GET costs less than a PUT, so the goodput exceeds the peak if PUTs are shed first.
        double putGoodput = series.slice(2 * windowSeconds, fallSecond).computeMeanPutGoodput();
        recorder.addFigure(
                "put_goodput_percent_of_peak", 100 * putGoodput / SmallRequests.PUT_FRACTION / Math.max(1, peakRate));
        recorder.addTarget(Target.requireAtLeast(
                "goodput_percent_of_peak", 100 * goodput / Math.max(1, peakRate), MIN_GOODPUT_PERCENT));
        checkRecovery(
                series.slice(0, windowSeconds),
                series.slice(fallSecond + RECOVERY_SECONDS, series.seconds().size()));
        ClientInstance.sumCounters(requests.getClients())
                .forEach((name, count) -> recorder.addFigure("client_" + name, count.doubleValue()));
        requests.verifySavedBlobs();
    }

    private double measurePeakRate() {
        List<Integer> concurrencies = context.protocol() == Protocol.HTTP ? HTTP_CONCURRENCIES : NATIVE_CONCURRENCIES;
        return concurrencies.stream()
                .mapToDouble(concurrency -> requests.measureRate(concurrency, windowSeconds / 2.0))
                .max()
                .orElseThrow();
    }

    private void checkRecovery(LoadSeries baseline, LoadSeries recovered) {
        for (OperationKind kind : SmallRequests.KINDS) {
            String name = kind.getKey() + "_p99_ms";
            recorder.addFigure("baseline_" + name, baseline.computeP99Ms(kind));
            recorder.addTarget(Target.requireNormalLatency(
                    "recovered_" + name, recovered.computeP99Ms(kind), baseline.computeP99Ms(kind)));
        }
        recorder.addTarget(Target.requireAtMost("recovered_failed_ops", (double) recovered.countFailedOperations(), 0));
        recorder.addReferenceErrorCount(baseline.countFailedOperations());
    }
}
