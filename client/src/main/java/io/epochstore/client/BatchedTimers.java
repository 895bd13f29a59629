package io.epochstore.client;

import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Timers with a common delay. Those that start together share one timer of the loop, whose heap would otherwise hold a
 * client's whole backlog. A timer may fire up to 10 ms early.
 */
final class BatchedTimers {
    private static final long BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final class Entry implements EventLoop.Timer {
        private @Nullable Runnable task;

        Entry(Runnable task) {
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        void runTask() {
            if (task != null) {
                task.run();
            }
        }
    }

    private final EventLoop loop;
    private final long delayNanos;
    private @Nullable List<Entry> openBatch;
    private long batchStartNanos;

    /** Creates timers whose {@code delayNanos} exceeds 10 ms. */
    BatchedTimers(EventLoop loop, long delayNanos) {
        this.loop = loop;
        this.delayNanos = delayNanos;
    }

    EventLoop.Timer scheduleTask(Runnable task) {
        long nowNanos = loop.readNanos();
        if (openBatch == null || nowNanos - batchStartNanos >= BATCH_NANOS) {
            List<Entry> batch = new ArrayList<>();
            loop.schedule(delayNanos, () -> {
                batch.forEach(Entry::runTask);
                batch.clear();
            });
            openBatch = batch;
            batchStartNanos = nowNanos;
        }
        var entry = new Entry(task);
        openBatch.add(entry);
        return entry;
    }
}
