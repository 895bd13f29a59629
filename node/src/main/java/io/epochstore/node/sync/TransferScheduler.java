package io.epochstore.node.sync;

import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.runtime.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** Starts blob transfers in order of live copies, within a concurrency limit and the {@link RepairThrottle}. */
final class TransferScheduler {
    private static final int MAX_ACTIVE_TRANSFERS = 16;

    /** Receives the action that it must run, once, when it has ended. */
    interface Transfer {
        void start(Runnable completion);
    }

    private record Entry(int liveCopies, long sequence, long byteCount, Transfer transfer) {}

    private final EventLoop loop;
    private final RepairThrottle throttle;
    private final Queue<Entry> queue =
            new PriorityQueue<>(Comparator.comparingInt(Entry::liveCopies).thenComparingLong(Entry::sequence));
    private long nextSequence;
    private int activeCount;
    private boolean isDispatchScheduled;

    TransferScheduler(EventLoop loop, RepairThrottle throttle) {
        this.loop = loop;
        this.throttle = throttle;
    }

    void submit(int liveCopies, long byteCount, Transfer transfer) {
        queue.add(new Entry(liveCopies, nextSequence++, byteCount, transfer));
        scheduleDispatch(0);
    }

    private void scheduleDispatch(long delayNanos) {
        if (!isDispatchScheduled && !queue.isEmpty()) {
            isDispatchScheduled = true;
            loop.schedule(delayNanos, this::dispatch);
        }
    }

    private void dispatch() {
        isDispatchScheduled = false;
        while (activeCount < MAX_ACTIVE_TRANSFERS && !queue.isEmpty()) {
            Entry entry = queue.element();
            long delayNanos = throttle.tryAcquire(entry.byteCount, entry.liveCopies < ReplicaSet.WRITE_QUORUM);
            if (delayNanos > 0) {
                scheduleDispatch(delayNanos);
                return;
            }
            queue.remove();
            activeCount++;
            entry.transfer.start(() -> {
                activeCount--;
                scheduleDispatch(0);
            });
        }
    }
}
