package io.epochstore.store;

import io.epochstore.core.Limits;
import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the bytes of large uploads that a small write's sync waits for, in the device's queue and in its cache. While a store
 * has small writes, its uploads take turns, and each turn writes and syncs one chunk. See {@code journal/bulk-transfers.md}.
 */
final class UploadScheduler {
    private static final long SMALL_WRITE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** On a disk with slow syncs, turns would make the granted chunks time out. */
    private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    interface UploadWrite {
        /**
         * Starts a write, which ends with {@link #completeWrite}. Returns false if there is nothing to write.
         *
         * @param isYielding whether the write must have only one chunk, and sync it
         */
        boolean startWrite(boolean isYielding);
    }

    private record Waiter(UploadWrite write, long startNanos) {}

    private final EventLoop loop;
    private final Deque<Waiter> waiters = new ArrayDeque<>();
    private long lastSmallWriteNanos;
    private int runningCount;

    UploadScheduler(EventLoop loop) {
        this.loop = loop;
        lastSmallWriteNanos = loop.readNanos() - SMALL_WRITE_TIMEOUT_NANOS;
    }

    void recordAppend(int byteCount) {
        if (byteCount <= Limits.MAX_INLINE_BYTES) {
            lastSmallWriteNanos = loop.readNanos();
        }
    }

    /** Whether the store has had a small write within the last second. */
    boolean hasSmallWrites() {
        return loop.readNanos() - lastSmallWriteNanos < SMALL_WRITE_TIMEOUT_NANOS;
    }

    /** Writes start in the order of these calls. */
    void scheduleWrite(UploadWrite write) {
        waiters.add(new Waiter(write, loop.readNanos()));
        startWrites();
    }

    void completeWrite() {
        runningCount--;
        startWrites();
    }

    private void startWrites() {
        long nowNanos = loop.readNanos();
        while (!waiters.isEmpty()) {
            boolean isYielding =
                    hasSmallWrites() && nowNanos - waiters.getFirst().startNanos() < MAX_WAIT_NANOS;
            if (isYielding && runningCount > 0) {
                return;
            }
            // Counted first, since a write schedules its successor as it starts, and so re-enters this method.
            runningCount++;
            if (!waiters.removeFirst().write().startWrite(isYielding)) {
                runningCount--;
            }
        }
    }
}
