package io.epochstore.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochstore.common.Polling;
import io.epochstore.core.process.SchedulerSample;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class CompilerPriorityTest {
    private static final long COLD_NANOS = 1_000_000_000L;
    private static final long WARM_NANOS = 5_000_000_000L;

    @Test
    void measuresAndLowersOnlyTheNamedThread() throws Exception {
        Path currentThread = Path.of("/proc/thread-self");
        int initialNiceValue = CompilerPriority.readNiceValue(currentThread);
        assumeTrue(initialNiceValue < 10, "the tests run at a low priority already");
        var started = new CompletableFuture<Boolean>();
        var isStopped = new AtomicBoolean();
        Thread.ofPlatform().name("busy-thread").daemon().start(() -> {
            started.complete(true);
            while (!isStopped.get()) {
                Thread.onSpinWait();
            }
        });
        try {
            started.join();
            Path taskDirectory = CompilerPriority.findThread("busy-thread").orElseThrow();
            Polling.waitUntil(
                    "200 ms of CPU time", Duration.ofMinutes(1), () -> readRunNanos(taskDirectory) > 200_000_000);

            CompilerPriority.setNiceValue(taskDirectory, 10);

            assertThat(CompilerPriority.readNiceValue(taskDirectory)).isEqualTo(10);
            assertThat(CompilerPriority.readNiceValue(currentThread)).isEqualTo(initialNiceValue);
        } finally {
            isStopped.set(true);
        }
    }

    @Test
    void staysNormalUntilTheProcessIsWarmAndKeepsUp() {
        var priority = new CompilerPriority();

        assertThat(recordSamples(priority, 20, COLD_NANOS, 0)).containsOnly(false);
        assertThat(recordSamples(priority, 20, WARM_NANOS, 1)).containsOnly(false);
        assertThat(recordSamples(priority, 2, WARM_NANOS, 0.9)).containsExactly(false, true);
    }

    @Test
    void returnsToNormalForALastingOverloadButNotForABurst() {
        var priority = new CompilerPriority();
        recordSamples(priority, 2, WARM_NANOS, 0.1);

        assertThat(recordSamples(priority, 1, WARM_NANOS, 1)).containsOnly(true);
        assertThat(recordSamples(priority, 1, WARM_NANOS, 0.9)).containsOnly(true);
        assertThat(recordSamples(priority, 3, WARM_NANOS, 1)).containsExactly(true, false, false);
    }

    /** Returns for each sample whether the priority is low after it. */
    private static List<Boolean> recordSamples(
            CompilerPriority priority, int count, long optimizerRunNanos, double maxBusyShare) {
        List<Boolean> results = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            results.add(priority.recordSample(optimizerRunNanos, maxBusyShare));
        }
        return results;
    }

    private static long readRunNanos(Path taskDirectory) {
        try {
            return SchedulerSample.read(taskDirectory).runNanos();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
