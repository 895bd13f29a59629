package io.epochstore.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.testkit.Scheduler;
import io.epochstore.testkit.SimulatedLoop;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FlushSchedulerTest {
    private static final long INTERVAL_NANOS = 1_500_000;
    private static final int BUSY_FRAMES_PER_MILLI = 2 * FlushScheduler.MIN_LOOP_REQUESTS_PER_MILLI;
    private static final int RUN_MILLIS = 3000;

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedLoop loop = scheduler.createLoop();
    private final OpenLoopDetector detector = new OpenLoopDetector();
    private final FlushScheduler flushScheduler = new FlushScheduler(loop, detector);
    private final Connection connection = new Connection();

    private final class Connection {
        final FlushScheduler.Entry entry = flushScheduler.createEntry(this::flushFrames);
        Runnable flushListener = () -> {};
        int waitingCount;
        int flushCount;
        long oldestFrameNanos;
        long maxWaitNanos;

        void writeFrames(int frameCount, long intervalNanos) {
            for (int count = 0; count < frameCount; count++) {
                if (waitingCount++ == 0) {
                    oldestFrameNanos = loop.readNanos();
                }
                detector.recordRequest();
                entry.requestFlush(intervalNanos);
            }
        }

        private void flushFrames() {
            maxWaitNanos = Math.max(maxWaitNanos, loop.readNanos() - oldestFrameNanos);
            waitingCount = 0;
            flushCount++;
            flushListener.run();
        }
    }

    @Test
    void halvesThePacketsOfABusyOpenLoop() {
        runEachMillisecond(RUN_MILLIS, () -> connection.writeFrames(BUSY_FRAMES_PER_MILLI, INTERVAL_NANOS));
        assertThat(connection.flushCount).isBetween(RUN_MILLIS / 2, RUN_MILLIS * 6 / 10);
        assertThat(connection.maxWaitNanos).isLessThanOrEqualTo(INTERVAL_NANOS);
    }

    @Test
    void flushesTheLastFramesByTimer() {
        writeUntilFramesWait();
        scheduler.runFor(Duration.ofNanos(INTERVAL_NANOS + FlushScheduler.TIMER_SLACK_NANOS));
        assertThat(connection.waitingCount).isZero();
    }

    @Test
    void flushesWaitingFramesWithAnUrgentOne() {
        writeUntilFramesWait();
        connection.writeFrames(1, 0);
        connection.writeFrames(1, INTERVAL_NANOS);
        scheduler.runFor(Duration.ofNanos(1));
        assertThat(connection.waitingCount).isZero();
    }

    @Test
    void flushesUrgentFramesOnceOnRequest() {
        writeUntilFramesWait();
        int startFlushCount = connection.flushCount;
        connection.entry.flushIfUrgent();
        assertThat(connection.flushCount).isEqualTo(startFlushCount);

        connection.writeFrames(1, 0);
        connection.entry.flushIfUrgent();
        assertThat(connection.waitingCount).isZero();
        scheduler.runFor(Duration.ofMillis(10));
        assertThat(connection.flushCount).isEqualTo(startFlushCount + 1);
    }

    @Test
    void delaysNothingOnALoopWithSpareTime() {
        int frameCount = FlushScheduler.MIN_LOOP_REQUESTS_PER_MILLI / 2;
        runEachMillisecond(RUN_MILLIS, () -> connection.writeFrames(frameCount, INTERVAL_NANOS));
        assertThat(connection.flushCount).isEqualTo(RUN_MILLIS);
        assertThat(connection.maxWaitNanos).isZero();
    }

    @Test
    void delaysNothingOnAConnectionWithFewFrames() {
        var sparseConnection = new Connection();
        runEachMillisecond(RUN_MILLIS, () -> {
            connection.writeFrames(BUSY_FRAMES_PER_MILLI, INTERVAL_NANOS);
            sparseConnection.writeFrames(1, INTERVAL_NANOS);
        });
        assertThat(connection.maxWaitNanos).isPositive();
        assertThat(sparseConnection.maxWaitNanos).isZero();
    }

    @Test
    void keepsTheThroughputOfCallersThatWaitForEachResponse() {
        long roundTripNanos = 100_000;
        connection.flushListener =
                () -> loop.schedule(roundTripNanos, () -> connection.writeFrames(16, INTERVAL_NANOS));
        connection.flushListener.run();
        scheduler.runFor(Duration.ofMillis(RUN_MILLIS));
        assertThat((double) connection.flushCount).isGreaterThan(0.98 * RUN_MILLIS * 1_000_000 / roundTripNanos);
    }

    private void writeUntilFramesWait() {
        runEachMillisecond(RUN_MILLIS / 2, () -> connection.writeFrames(BUSY_FRAMES_PER_MILLI, 0));
        connection.writeFrames(BUSY_FRAMES_PER_MILLI, INTERVAL_NANOS);
        scheduler.runFor(Duration.ofNanos(1));
        assertThat(connection.waitingCount).isPositive();
    }

    private void runEachMillisecond(int millis, Runnable task) {
        for (int count = 0; count < millis; count++) {
            task.run();
            scheduler.runFor(Duration.ofMillis(1));
        }
    }
}
