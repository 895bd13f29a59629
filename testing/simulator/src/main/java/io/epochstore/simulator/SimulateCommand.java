package io.epochstore.simulator;

import io.epochstore.simulator.cluster.Violation;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** {@code bin/simulate}: runs a range of seeds on several threads, or traces one. */
@CommandLine.Command(
        name = "simulate",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Runs simulated clusters under faults, and exits with 1 if an invariant is violated.")
public final class SimulateCommand implements Callable<Integer> {
    @Option(names = "--seed", description = "The first seed.")
    private long firstSeed;

    @Option(names = "--count", description = "The number of seeds.")
    private long seedCount = 1000;

    @Option(names = "--threads", description = "The number of threads.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--max-failures", description = "Stop after this many seeds have failed.")
    private int maxFailureCount = 20;

    @Option(names = "--trace", description = "Run only the first seed, and print every fault, epoch and request.")
    private boolean isTracing;

    private final Map<String, Long> counters = new TreeMap<>();
    private long runCount;
    private long stepCount;
    private volatile int failureCount;

    public static void main(String[] args) {
        System.exit(new CommandLine(new SimulateCommand()).execute(args));
    }

    @Override
    public Integer call() {
        if (seedCount < 1 || threadCount < 1 || maxFailureCount < 1) {
            System.err.println("--count, --threads and --max-failures must be positive");
            return CommandLine.ExitCode.USAGE;
        }
        return isTracing ? traceSeed() : runSeeds();
    }

    private int traceSeed() {
        Violation violation = RunResult.runSeed(firstSeed, System.out::println).violation();
        if (violation != null) {
            violation.printStackTrace(System.out);
        }
        return violation == null ? 0 : 1;
    }

    private int runSeeds() {
        long startNanos = System.nanoTime();
        AtomicLong nextOffset = new AtomicLong();
        Runnable worker = () -> {
            for (long offset = nextOffset.getAndIncrement();
                    offset < seedCount && failureCount < maxFailureCount;
                    offset = nextOffset.getAndIncrement()) {
                recordResult(RunResult.runSeed(firstSeed + offset, null));
            }
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            CompletableFuture.allOf(Stream.generate(() -> CompletableFuture.runAsync(worker, executor))
                            .limit(threadCount)
                            .toArray(CompletableFuture[]::new))
                    .join();
        }
        counters.forEach((name, count) -> System.out.printf("%-44s %,13d%n", name, count));
        System.out.printf(
                "%,d seeds, %d failed, %,d steps, %.0f s%n",
                runCount, failureCount, stepCount, (System.nanoTime() - startNanos) / 1e9);
        return failureCount == 0 ? 0 : 1;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Every update holds the lock.
    private synchronized void recordResult(RunResult result) {
        runCount++;
        stepCount += result.stepCount();
        result.counters().forEach((name, count) -> counters.merge(name, count, Long::sum));
        if (result.violation() != null) {
            failureCount++;
            System.out.printf("seed %d: %s%n", result.seed(), result.violation().getMessage());
        }
    }
}
