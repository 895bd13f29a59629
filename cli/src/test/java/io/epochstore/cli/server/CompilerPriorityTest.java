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
    private SchedulerSample sample = new SchedulerSample(0, 0, 0, 0);
    private final CompilerPriority priority = new CompilerPriority(sample);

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
    void staysNormalBeforeTheLoadAndThroughoutABacklog() {
        assertThat(recordSeconds(10, 0.05, 0)).containsOnly(false);
        assertThat(recordSeconds(60, 0.2, 0.8)).containsOnly(false);
        assertThat(recordSeconds(1, 0.1, 0.1)).containsOnly(true);
    }

    @Test
    void returnsToNormalForALastingBacklogButNotForABurst() {
        recordSeconds(5, 1, 0);
        recordSeconds(1, 0, 0);

        assertThat(recordSeconds(2, 0.1, 0.9)).containsOnly(true);
        assertThat(recordSeconds(1, 0, 0)).containsOnly(true);
        assertThat(recordSeconds(4, 0.1, 0.9)).containsExactly(true, true, false, false);
    }

    /** Returns for each second whether the priority is low after it. */
    private List<Boolean> recordSeconds(int count, double runShare, double waitShare) {
        List<Boolean> results = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            sample = new SchedulerSample(
                    sample.timeNanos() + 1_000_000_000,
                    sample.runNanos() + (long) (runShare * 1e9),
                    sample.waitNanos() + (long) (waitShare * 1e9),
                    0);
            results.add(priority.recordSample(sample));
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
