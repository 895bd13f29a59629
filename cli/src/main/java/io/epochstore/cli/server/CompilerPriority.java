package io.epochstore.cli.server;

import io.epochstore.core.process.CFunction;
import io.epochstore.core.process.SchedulerSample;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the JVM's compilers a low priority unless the process is cold or overloaded. They have a backlog for a minute after a start, and at the normal
 * priority they would take the CPU from the event loops for milliseconds at a time. But a low priority keeps a cold process on busy CPUs
 * slow, and so its CPUs busy. See {@code journal/thread-priorities.md}.
 */
final class CompilerPriority {
    private static final Logger LOG = LoggerFactory.getLogger(CompilerPriority.class);
    private static final String OPTIMIZER_NAME_PREFIX = "C2 Compiler";
    private static final String BASELINE_NAME_PREFIX = "C1 Compiler";
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);
    private static final int LOW_NICE_VALUE = 10;
    private static final int PRIO_PROCESS = 0;

    /** The optimizing compiler needs about this long for the hottest methods. */
    private static final Duration WARM_UP_CPU_TIME = Duration.ofSeconds(4);

    // Shares of the time in which a thread runs or waits for a CPU. A compiler does so exactly while its queue has a
    // method.
    private static final double BACKLOG_SHARE = 0.5;
    private static final double OVERLOAD_SHARE = 0.98;

    /** The priority changes once this many consecutive samples ask for it. */
    private static final int CHANGE_SAMPLE_COUNT = 2;

    private int dissentingSampleCount;
    private boolean isLow;

    static void startControl() {
        Thread.ofPlatform().name("compiler-priority").daemon().start(() -> {
            try {
                Optional<Path> optimizer = findThread(OPTIMIZER_NAME_PREFIX);
                if (optimizer.isPresent()) {
                    controlThreads(
                            optimizer.get(), findThread(BASELINE_NAME_PREFIX).orElse(optimizer.get()));
                }
            } catch (IOException | InterruptedException e) {
                LOG.debug("the compilers keep their priority", e);
            }
        });
    }

    /** Returns the directory in {@code /proc} of a thread of this process whose name starts with {@code namePrefix}. */
    static Optional<Path> findThread(String namePrefix) throws IOException {
        return listThreads().stream()
                .filter(directory -> hasName(directory, namePrefix))
                .findFirst();
    }

    /**
     * Returns whether the compilers should have the low priority from now on.
     *
     * @param optimizerRunNanos the CPU time of the optimizing compiler so far
     * @param maxBusyShare that of the busiest other thread since the last sample
     */
    boolean recordSample(long optimizerRunNanos, double maxBusyShare) {
        boolean shouldBeLow = isWarm(optimizerRunNanos) && maxBusyShare < OVERLOAD_SHARE;
        dissentingSampleCount = shouldBeLow == isLow ? 0 : dissentingSampleCount + 1;
        if (dissentingSampleCount == CHANGE_SAMPLE_COUNT) {
            dissentingSampleCount = 0;
            isLow = shouldBeLow;
        }
        return isLow;
    }

    /** Raising a priority needs root or an {@code RLIMIT_NICE} of 20, which the systemd units set. Otherwise it has no effect. */
    static void setNiceValue(Path taskDirectory, int niceValue) {
        int threadId = Integer.parseInt(taskDirectory.getFileName().toString());
        new CFunction("setpriority").call(PRIO_PROCESS, threadId, niceValue, 0, 0);
    }

    /** The nice value is field 19 of {@code stat}, whose field 2 is the name in parentheses. */
    static int readNiceValue(Path taskDirectory) throws IOException {
        String statistics = Files.readString(taskDirectory.resolve("stat"));
        return Integer.parseInt(
                statistics.substring(statistics.lastIndexOf(')') + 2).split(" ", -1)[16]);
    }

    private static void controlThreads(Path optimizer, Path baseline) throws IOException, InterruptedException {
        int normalNiceValue = readNiceValue(optimizer);
        var priority = new CompilerPriority();
        SchedulerSample lastSample = SchedulerSample.read(optimizer);
        Map<Path, SchedulerSample> lastSamples = Map.of();
        while (normalNiceValue < LOW_NICE_VALUE) {
            Thread.sleep(SAMPLE_INTERVAL);
            SchedulerSample sample = SchedulerSample.read(optimizer);
            // The load matters only to a warm process with a backlog, so any other reads one file.
            Map<Path, SchedulerSample> samples =
                    isWarm(sample.runNanos()) && computeBusyShare(lastSample, sample) >= BACKLOG_SHARE
                            ? sampleOtherThreads(List.of(optimizer, baseline))
                            : Map.of();
            boolean wasLow = priority.isLow;
            boolean isFirstOfBacklog = lastSamples.isEmpty() && !samples.isEmpty();
            if (!isFirstOfBacklog
                    && priority.recordSample(sample.runNanos(), computeMaxBusyShare(lastSamples, samples)) != wasLow) {
                setNiceValue(optimizer, wasLow ? normalNiceValue : LOW_NICE_VALUE);
                setNiceValue(baseline, wasLow ? normalNiceValue : LOW_NICE_VALUE);
            }
            lastSample = sample;
            lastSamples = samples;
        }
    }

    private static boolean isWarm(long optimizerRunNanos) {
        return optimizerRunNanos >= WARM_UP_CPU_TIME.toNanos();
    }

    private static List<Path> listThreads() throws IOException {
        try (Stream<Path> taskDirectories = Files.list(Path.of("/proc/self/task"))) {
            return taskDirectories.toList();
        }
    }

    private static Map<Path, SchedulerSample> sampleOtherThreads(List<Path> compilers) throws IOException {
        Map<Path, SchedulerSample> samples = new HashMap<>();
        for (Path thread : listThreads()) {
            try {
                samples.put(thread, SchedulerSample.read(thread));
            } catch (IOException _) {
                // The thread has ended.
            }
        }
        samples.keySet().removeAll(compilers);
        return samples;
    }

    private static double computeMaxBusyShare(
            Map<Path, SchedulerSample> earlierSamples, Map<Path, SchedulerSample> samples) {
        return samples.entrySet().stream()
                .filter(entry -> earlierSamples.containsKey(entry.getKey()))
                .mapToDouble(entry ->
                        computeBusyShare(Objects.requireNonNull(earlierSamples.get(entry.getKey())), entry.getValue()))
                .max()
                .orElse(0);
    }

    private static double computeBusyShare(SchedulerSample earlier, SchedulerSample later) {
        long busyNanos = later.runNanos() - earlier.runNanos() + later.waitNanos() - earlier.waitNanos();
        return (double) busyNanos / (later.timeNanos() - earlier.timeNanos());
    }

    private static boolean hasName(Path taskDirectory, String namePrefix) {
        try {
            return Files.readString(taskDirectory.resolve("comm")).startsWith(namePrefix);
        } catch (IOException _) {
            // The thread has ended.
            return false;
        }
    }
}
