package io.epochstore.core.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * What Linux has counted for a thread at {@code timeNanos}.
 *
 * @param waitNanos the time for which it was runnable without a CPU
 * @param sliceCount how often it has got a CPU
 */
public record SchedulerSample(long timeNanos, long runNanos, long waitNanos, long sliceCount) {
    /** The directory of whichever thread reads it. */
    public static final Path OWN_DIRECTORY = Path.of("/proc/thread-self");

    /** Returns the {@link #waitNanos} of the calling thread, or 0 on a system without scheduler statistics. */
    public static long readOwnWaitNanos() {
        try {
            return read(OWN_DIRECTORY).waitNanos();
        } catch (IOException _) {
            return 0;
        }
    }

    /** Reads the counters of the thread whose directory in {@code /proc} is {@code taskDirectory}. */
    public static SchedulerSample read(Path taskDirectory) throws IOException {
        String[] fields =
                Files.readString(taskDirectory.resolve("schedstat")).strip().split(" ", -1);
        return new SchedulerSample(
                System.nanoTime(), Long.parseLong(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[2]));
    }
}
