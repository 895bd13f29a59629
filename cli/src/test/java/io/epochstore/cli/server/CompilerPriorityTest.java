package io.epochstore.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class CompilerPriorityTest {
    @Test
    void lowersOnlyTheNamedThreadAndOnlyAfterItsCpuTime() throws Exception {
        Path currentThread = Path.of("/proc/thread-self");
        int initialNiceValue = readNiceValue(currentThread);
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
            long threadCpuNanos = Duration.ofMillis(200).toNanos();

            CompilerPriority.lowerAfterCpuTime(taskDirectory, Duration.ofNanos(threadCpuNanos));

            assertThat(Long.parseLong(
                            Files.readString(taskDirectory.resolve("schedstat")).split(" ", -1)[0]))
                    .isGreaterThanOrEqualTo(threadCpuNanos);
            assertThat(readNiceValue(taskDirectory)).isEqualTo(10);
            assertThat(readNiceValue(currentThread)).isEqualTo(initialNiceValue);
        } finally {
            isStopped.set(true);
        }
    }

    /** The nice value is field 19 of {@code stat}, whose field 2 is the name in parentheses. */
    private static int readNiceValue(Path taskDirectory) throws IOException {
        String statistics = Files.readString(taskDirectory.resolve("stat"));
        return Integer.parseInt(
                statistics.substring(statistics.lastIndexOf(')') + 2).split(" ", -1)[16]);
    }
}
