package io.epochstore.bench.overload;

import io.epochstore.bench.BenchException;
import io.epochstore.bench.run.CpuAffinity;
import io.epochstore.bench.run.Protocol;
import io.epochstore.bench.run.ServerMonitor;
import io.epochstore.bench.run.TemporaryCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Runs one scenario on a cluster that has had no load, and applies the checks that all scenarios share. */
public final class ScenarioRun {
    /** The memory of a node in the sizing guide of {@code docs/performance.md}. */
    private static final int MAX_NODE_RSS_MIB = 2048;

    /** Ends a scenario that waits for an operation which never completes. */
    private static final Duration BASE_TIMEOUT = Duration.ofMinutes(10);

    /** No scenario measures for longer than this many windows. */
    private static final int MAX_WINDOW_COUNT = 20;

    private ScenarioRun() {}

    public static ScenarioResult runScenario(
            Scenario scenario,
            Protocol protocol,
            ScenarioOptions options,
            TemporaryCluster cluster,
            Consumer<String> log,
            Consumer<Throwable> fatalErrorHandler)
            throws IOException, InterruptedException {
        BitSet generatorCpus = CpuAffinity.readAllowedCpus();
        ScenarioRecorder recorder = new ScenarioRecorder();
        ServerMonitor monitor = cluster.getMonitor();
        try (ClientFactory clients = new ClientFactory(cluster, protocol, fatalErrorHandler)) {
            runWithTimeout(
                    scenario,
                    new ScenarioContext(options, protocol, cluster.getCluster(), monitor, clients, recorder, log));
            recorder.addTarget(Target.requireAtMost("incomplete_ops", (double) clients.getPendingCount(), 0));
        } finally {
            CpuAffinity.confineProcess(generatorCpus);
        }
        recorder.addTarget(
                Target.requireAtMost("node_peak_rss_mib", monitor.readPeakNodeRssBytes() / 0x1p20, MAX_NODE_RSS_MIB));
        recorder.addTarget(Target.requireAtMost(
                "exited_processes", monitor.listStoppedProcesses().size(), 0));
        return recorder.createResult(scenario, protocol);
    }

    private static void runWithTimeout(Scenario scenario, ScenarioContext context) throws InterruptedException {
        ScenarioOptions options = context.options();
        long timeoutSeconds =
                BASE_TIMEOUT.toSeconds() + options.warmupSeconds() + (long) MAX_WINDOW_COUNT * options.windowSeconds();
        FutureTask<Boolean> task = new FutureTask<>(() -> {
            switch (scenario) {
                case SURGE -> new SurgeScenario(context).runScenario();
                case RESTART -> new RestartScenario(context).runScenario();
                case UPLOADS -> new UploadsScenario(context).runScenario();
                case SLOW -> new InterferenceScenario(context).runSlowClients();
                case BULK -> new InterferenceScenario(context).runBulkTransfers();
            }
            return true;
        });
        Thread.ofPlatform().daemon().name("bench-scenario").start(task);
        try {
            task.get(timeoutSeconds, TimeUnit.SECONDS);
        } catch (TimeoutException _) {
            recordAbort(context.recorder(), "the scenario did not end within %d s".formatted(timeoutSeconds));
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof BenchException cause)) {
                throw new IllegalStateException(e);
            }
            recordAbort(context.recorder(), String.valueOf(cause.getMessage()));
        } finally {
            task.cancel(true);
        }
    }

    private static void recordAbort(ScenarioRecorder recorder, String message) {
        recorder.getProblems().addProblems("aborted", 1, () -> message);
        recorder.addTarget(Target.requireAtMost("aborted", 1, 0));
    }
}
