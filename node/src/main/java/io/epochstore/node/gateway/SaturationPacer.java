package io.epochstore.node.gateway;

import io.epochstore.core.process.SchedulerSample;
import io.epochstore.core.runtime.EventLoop;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the interval at which a busy request loop polls while the CPUs are saturated. A loop that waits for a CPU at each wake-up still
 * wakes for every packet, and so do the replica, its commits and its probes. Requests that share an interval share all of those. The interval
 * grows only while the CPUs stay saturated, so it leaves none idle. See {@code journal/small-front-ends.md}.
 */
final class SaturationPacer {
    private static final Logger LOG = LoggerFactory.getLogger(SaturationPacer.class);

    static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** With fewer operations in an interval, pacing saves too little to justify its latency. */
    private static final int MIN_BATCH_OPERATION_COUNT = 4;

    /** Keeps the interval in proportion to the time that each wake-up waits anyway. */
    private static final int MAX_INTERVAL_PER_WAIT = 8;

    private SchedulerSample lastSample;
    private long intervalNanos;

    SaturationPacer(SchedulerSample firstSample) {
        lastSample = firstSample;
    }

    /**
     * Starts to control the calling loop, where the system has scheduler statistics.
     *
     * @param operationCount returns the number of the loop's small reads and writes so far
     * @param listener gets each interval, which is 0 for no pacing
     */
    static void startControl(EventLoop loop, LongSupplier operationCount, LongConsumer listener) {
        var pacer = new SaturationPacer(new SchedulerSample(loop.readNanos(), 0, 0, 0));
        pacer.scheduleSample(loop, operationCount, listener);
    }

    /** Returns the interval until the next sample. {@code operationCount} counts from the last sample. */
    long recordSample(SchedulerSample sample, long operationCount) {
        long runNanos = sample.runNanos() - lastSample.runNanos();
        long waitNanos = sample.waitNanos() - lastSample.waitNanos();
        long meanWaitNanos = waitNanos / Math.max(1, sample.sliceCount() - lastSample.sliceCount());
        boolean isBusy = isBusy(operationCount, sample.timeNanos() - lastSample.timeNanos());
        lastSample = sample;
        boolean canGrow = waitNanos > runNanos && intervalNanos + STEP_NANOS <= MAX_INTERVAL_PER_WAIT * meanWaitNanos;
        boolean mustShrink = 2 * waitNanos < runNanos || intervalNanos > MAX_INTERVAL_PER_WAIT * meanWaitNanos;
        long changeNanos = canGrow ? STEP_NANOS : mustShrink ? -STEP_NANOS : 0;
        intervalNanos = isBusy ? Math.clamp(intervalNanos + changeNanos, 0, MAX_INTERVAL_NANOS) : 0;
        return intervalNanos;
    }

    private void scheduleSample(EventLoop loop, LongSupplier operationCount, LongConsumer listener) {
        long startCount = operationCount.getAsLong();
        loop.schedule(SAMPLE_INTERVAL_NANOS, () -> {
            long addedCount = operationCount.getAsLong() - startCount;
            try {
                // An idle loop reads no file. Its next sample then spans the idle time, and so only starts a
                // measurement.
                if (intervalNanos > 0 || isBusy(addedCount, SAMPLE_INTERVAL_NANOS)) {
                    listener.accept(recordSample(SchedulerSample.read(SchedulerSample.OWN_DIRECTORY), addedCount));
                }
            } catch (IOException e) {
                LOG.debug("no pacing without scheduler statistics", e);
                intervalNanos = 0;
                listener.accept(0);
            }
            scheduleSample(loop, operationCount, listener);
        });
    }

    private static boolean isBusy(long operationCount, long elapsedNanos) {
        return operationCount * MAX_INTERVAL_NANOS >= MIN_BATCH_OPERATION_COUNT * elapsedNanos;
    }
}
