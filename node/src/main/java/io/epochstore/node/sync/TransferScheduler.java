package io.epochstore.node.sync;

import io.epochstore.core.runtime.EventLoop;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntUnaryOperator;

/** Starts blob transfers in order of {@link SyncRank}, within a concurrency limit and the {@link RepairThrottle}. */
final class TransferScheduler {
    private static final int MAX_ACTIVE_TRANSFERS = 16;

    /** Receives the action that it must run, once, when it has ended. */
    interface Transfer {
        void start(Runnable completion);
    }

    private record Entry(int partition, int rank, long sequence, long byteCount, Transfer transfer) {}

    private final EventLoop loop;
    private final RepairThrottle throttle;
    private final IntUnaryOperator rankByPartition;
    private final Queue<Entry> queue =
            new PriorityQueue<>(Comparator.comparingInt(Entry::rank).thenComparingLong(Entry::sequence));
    private long nextSequence;
    private int activeCount;
    private boolean isDispatchScheduled;

    TransferScheduler(EventLoop loop, RepairThrottle throttle, IntUnaryOperator rankByPartition) {
        this.loop = loop;
        this.throttle = throttle;
        this.rankByPartition = rankByPartition;
    }

    void submit(int partition, long byteCount, Transfer transfer) {
        enqueue(partition, nextSequence++, byteCount, transfer);
        scheduleDispatch(0);
    }

    /** Returns to the throttle what a transfer was charged for, but did not move. */
    void refundBytes(long byteCount) {
        throttle.refundBytes(byteCount);
    }

    /** Orders the queued transfers by their partitions' present ranks, which a new map may have changed. */
    void refreshPriorities() {
        List<Entry> entries = List.copyOf(queue);
        queue.clear();
        entries.forEach(entry -> enqueue(entry.partition, entry.sequence, entry.byteCount, entry.transfer));
    }

    private void enqueue(int partition, long sequence, long byteCount, Transfer transfer) {
        queue.add(new Entry(partition, rankByPartition.applyAsInt(partition), sequence, byteCount, transfer));
    }

    private void scheduleDispatch(long delayNanos) {
        if (!isDispatchScheduled && !queue.isEmpty()) {
            isDispatchScheduled = true;
            long dueNanos = loop.readNanos() + delayNanos;
            loop.schedule(delayNanos, () -> {
                throttle.recordLoopDelay(loop.readNanos() - dueNanos);
                dispatch();
            });
        }
    }

    private void dispatch() {
        isDispatchScheduled = false;
        while (activeCount < MAX_ACTIVE_TRANSFERS && !queue.isEmpty()) {
            Entry entry = queue.element();
            long delayNanos = throttle.tryAcquire(entry.byteCount, SyncRank.isUrgent(entry.rank));
            if (delayNanos > 0) {
                scheduleDispatch(delayNanos);
                return;
            }
            queue.remove();
            activeCount++;
            entry.transfer.start(() -> {
                activeCount--;
                throttle.recordDelivery(entry.byteCount);
                scheduleDispatch(0);
            });
        }
    }
}
