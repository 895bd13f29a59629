package io.epochstore.core.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ThreadPriorityTest {
    private static final Path SCHEDULER_STATE = Path.of("/proc/thread-self/sched");

    @Test
    void shortensTheTimeSliceOfOnlyTheCallingThread() throws Exception {
        assumeTrue(Files.exists(SCHEDULER_STATE) && readSliceNanos() > 0, "the kernel reports no time slice");
        long defaultSliceNanos = readSliceNanos();

        long childSliceNanos = callOnNewThread(() -> {
            ThreadPriority.shortenTimeSlice();
            assertThat(readSliceNanos()).isEqualTo(300_000);
            return callOnNewThread(ThreadPriorityTest::readSliceNanos);
        });

        assertThat(childSliceNanos).isEqualTo(defaultSliceNanos);
    }

    private static <T> T callOnNewThread(Callable<T> callable) throws Exception {
        var task = new FutureTask<>(callable);
        Thread.ofPlatform().start(task);
        return task.get();
    }

    /** Returns 0 if the kernel has no such field. */
    private static long readSliceNanos() throws IOException {
        return Files.readAllLines(SCHEDULER_STATE).stream()
                .filter(line -> line.startsWith("se.slice"))
                .mapToLong(line ->
                        Long.parseLong(line.substring(line.indexOf(':') + 1).strip()))
                .sum();
    }
}
