package io.epochstore.cli.server;

import io.epochstore.core.process.CFunction;
import io.epochstore.core.process.SchedulerSample;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the priority of the JVM's optimizing compiler follow its queue. Once the hot paths are compiled it would only delay requests,
 * since the first failure or drain makes every process recompile at once. But while it has a lasting backlog, a low priority keeps
 * a process on busy CPUs slow, and so its CPUs busy. See {@code journal/cold-start.md}.
 */
final class CompilerPriority {
    private static final Logger LOG = LoggerFactory.getLogger(CompilerPriority.class);
    private static final String THREAD_NAME_PREFIX = "C2 Compiler";
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
    private static final int LOW_NICE_VALUE = 10;
    private static final int PRIO_PROCESS = 0;

    /** An empty queue before this much work only shows that the load has not come yet. */
    private static final Duration WARM_UP_CPU_TIME = Duration.ofSeconds(2);

    // The thread runs or waits for a CPU exactly while its queue has a method.
    private static final double IDLE_SHARE = 0.5;
    private static final double BACKLOG_SHARE = 0.8;
    private static final int BACKLOG_SAMPLE_COUNT = 3;

    private SchedulerSample lastSample;
    private int backlogSampleCount;
    private boolean isLow;

    CompilerPriority(SchedulerSample firstSample) {
        lastSample = firstSample;
    }

    static void startControl() {
        Thread.ofPlatform().name("compiler-priority").daemon().start(() -> {
            try {
                Optional<Path> taskDirectory = findThread(THREAD_NAME_PREFIX);
                if (taskDirectory.isPresent()) {
                    controlThread(taskDirectory.get());
                }
            } catch (IOException | InterruptedException e) {
                LOG.debug("the compiler keeps its priority", e);
            }
        });
    }

    /** Returns the directory in {@code /proc} of a thread of this process whose name starts with {@code namePrefix}. */
    static Optional<Path> findThread(String namePrefix) throws IOException {
        try (Stream<Path> taskDirectories = Files.list(Path.of("/proc/self/task"))) {
            return taskDirectories
                    .filter(directory -> hasName(directory, namePrefix))
                    .findFirst();
        }
    }

    /** Returns whether the thread should have the low priority from now on. */
    boolean recordSample(SchedulerSample sample) {
        long busyNanos = sample.runNanos() - lastSample.runNanos() + sample.waitNanos() - lastSample.waitNanos();
        double busyShare = (double) busyNanos / (sample.timeNanos() - lastSample.timeNanos());
        lastSample = sample;
        backlogSampleCount = busyShare >= BACKLOG_SHARE ? backlogSampleCount + 1 : 0;
        isLow = isLow
                ? backlogSampleCount < BACKLOG_SAMPLE_COUNT
                : busyShare < IDLE_SHARE && sample.runNanos() >= WARM_UP_CPU_TIME.toNanos();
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

    private static void controlThread(Path taskDirectory) throws IOException, InterruptedException {
        int normalNiceValue = readNiceValue(taskDirectory);
        var priority = new CompilerPriority(SchedulerSample.read(taskDirectory));
        while (normalNiceValue < LOW_NICE_VALUE) {
            Thread.sleep(SAMPLE_INTERVAL);
            boolean wasLow = priority.isLow;
            if (priority.recordSample(SchedulerSample.read(taskDirectory)) != wasLow) {
                setNiceValue(taskDirectory, wasLow ? normalNiceValue : LOW_NICE_VALUE);
            }
        }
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
