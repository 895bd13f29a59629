package io.epochstore.core.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Spaces out batches whose cost hardly depends on their size, such as a sync or a round trip. Run back to back, they take
 * as much CPU at a low load as at a high one.
 *
 * <p>The interval after a batch grows with its size, so a sequential caller never waits, and a batch that is already
 * large does not wait either. See {@code journal/batching.md}.
 */
public final class BatchPacer {
    private static final long INTERVAL_NANOS_PER_ITEM = TimeUnit.MICROSECONDS.toNanos(500);
    private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final int FULL_BATCH_ITEM_COUNT = 48;

    private final EventLoop loop;
    private final Runnable batchStarter;
    private long nextBatchNanos;
    private boolean isTaskQueued;
    private boolean isTimerScheduled;

    /** Creates a pacer that runs {@code batchStarter} on {@code loop}, possibly when there is nothing to start. */
    public BatchPacer(EventLoop loop, Runnable batchStarter) {
        this.loop = loop;
        this.batchStarter = batchStarter;
        nextBatchNanos = loop.readNanos();
    }

    /** Records that a batch of {@code itemCount} items has started. */
    public void recordBatch(int itemCount) {
        nextBatchNanos = loop.readNanos() + Math.min((itemCount - 1L) * INTERVAL_NANOS_PER_ITEM, MAX_INTERVAL_NANOS);
    }

    /** Whether {@code itemCount} waiting items should start now. */
    public boolean isDue(int itemCount) {
        return itemCount >= FULL_BATCH_ITEM_COUNT || loop.readNanos() - nextBatchNanos >= 0;
    }

    /** Has the starter run once {@code itemCount} waiting items are due, and not before the present task has ended. */
    public void requestBatch(int itemCount) {
        if (isTaskQueued) {
            return;
        }
        if (isDue(itemCount)) {
            isTaskQueued = true;
            loop.execute(() -> {
                isTaskQueued = false;
                batchStarter.run();
            });
        } else if (!isTimerScheduled) {
            isTimerScheduled = true;
            loop.schedule(Math.max(0, nextBatchNanos - loop.readNanos()), () -> {
                isTimerScheduled = false;
                batchStarter.run();
            });
        }
    }
}
