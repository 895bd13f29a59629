package io.epochstore.node.sync;

import io.epochstore.core.Limits;
import io.epochstore.core.runtime.EventLoop;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts blob transfers within the {@link RepairThrottle}. Each {@link TransferKind} has a queue, in order of {@link SyncRank}.
 * Those that wait get equal bytes, so none starves another. See {@code journal/sync-under-steady-writes.md}.
 */
final class TransferScheduler {
    /** Limits a queue's transfers that wait for their source. Those that wait for the disk share its commits, and count only by their bytes. */
    private static final int MAX_ACTIVE_REQUESTS = 16;

    private static final long MAX_ACTIVE_BYTES = 16L * Limits.CHUNK_BYTES;

    /** What a transfer counts as at least, for the memory and the CPU time of its request. */
    private static final long MIN_CHARGED_BYTES = 16 << 10;

    /** Work whose rank and size may change until it starts. */
    interface Transfer {
        int computeRank();

        long getByteCount();

        void start(Permit permit);
    }

    /** A started transfer's share of the limits. */
    final class Permit {
        private final TransferQueue queue;
        private final long byteCount;
        private boolean isRequestActive = true;

        private Permit(TransferQueue queue, long byteCount) {
            this.queue = queue;
            this.byteCount = byteCount;
            queue.activeRequestCount++;
            queue.activeBytes += getActiveBytes();
        }

        /** Records that the content has arrived, and only waits for the disk. */
        void recordArrival() {
            if (isRequestActive) {
                isRequestActive = false;
                queue.activeRequestCount--;
                scheduleDispatch(0);
            }
        }

        /** Must be called once, when the transfer has ended. */
        void release() {
            recordArrival();
            queue.activeBytes -= getActiveBytes();
            throttle.recordDelivery(byteCount);
            scheduleDispatch(0);
        }

        /** A larger verification reads one chunk at a time. */
        private long getActiveBytes() {
            return Math.clamp(byteCount, MIN_CHARGED_BYTES, Limits.CHUNK_BYTES);
        }
    }

    private record Entry(int rank, long sequence, Transfer transfer) {}

    private record FixedTransfer(IntSupplier rank, long byteCount, Consumer<Permit> action) implements Transfer {
        @Override
        public int computeRank() {
            return rank.getAsInt();
        }

        @Override
        public long getByteCount() {
            return byteCount;
        }

        @Override
        public void start(Permit permit) {
            action.accept(permit);
        }
    }

    private static final class TransferQueue {
        final Queue<Entry> entries =
                new PriorityQueue<>(Comparator.comparingInt(Entry::rank).thenComparingLong(Entry::sequence));
        int activeRequestCount;
        long activeBytes;

        /** The bytes that the queue has started, raised to the others' while it was idle. The lowest goes next. */
        long startedBytes;

        boolean canStartTransfer() {
            return !entries.isEmpty() && activeRequestCount < MAX_ACTIVE_REQUESTS && activeBytes < MAX_ACTIVE_BYTES;
        }

        void refreshPriorities() {
            List<Entry> oldEntries = List.copyOf(entries);
            entries.clear();
            oldEntries.forEach(
                    entry -> entries.add(new Entry(entry.transfer.computeRank(), entry.sequence, entry.transfer)));
        }
    }

    private final EventLoop loop;
    private final RepairThrottle throttle;
    private final Map<TransferKind, TransferQueue> queues = new EnumMap<>(TransferKind.class);

    private long nextSequence;
    private boolean isDispatchScheduled;

    TransferScheduler(EventLoop loop, RepairThrottle throttle) {
        this.loop = loop;
        this.throttle = throttle;
        for (TransferKind kind : TransferKind.values()) {
            queues.put(kind, new TransferQueue());
        }
    }

    void submit(TransferKind kind, Transfer transfer) {
        Objects.requireNonNull(queues.get(kind))
                .entries
                .add(new Entry(transfer.computeRank(), nextSequence++, transfer));
        scheduleDispatch(0);
    }

    void submit(TransferKind kind, IntSupplier rank, long byteCount, Consumer<Permit> action) {
        submit(kind, new FixedTransfer(rank, byteCount, action));
    }

    /** Returns to the throttle what a transfer was charged for, but did not move. */
    void refundBytes(long byteCount) {
        throttle.refundBytes(byteCount);
    }

    /** Orders the queued transfers by their present ranks, which a new map may have changed. */
    void refreshPriorities() {
        queues.values().forEach(TransferQueue::refreshPriorities);
    }

    private void scheduleDispatch(long delayNanos) {
        if (!isDispatchScheduled && findNextQueue() != null) {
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
        for (TransferQueue queue = findNextQueue(); queue != null; queue = findNextQueue()) {
            Transfer transfer = queue.entries.element().transfer;
            long byteCount = transfer.getByteCount();
            // The queues share one rate, which must not fall to the clients' while any restores a second copy.
            long delayNanos =
                    throttle.tryAcquire(byteCount, queues.values().stream().anyMatch(TransferScheduler::isUrgent));
            if (delayNanos > 0) {
                scheduleDispatch(delayNanos);
                return;
            }
            queue.entries.remove();
            for (TransferQueue other : queues.values()) {
                other.startedBytes = Math.max(other.startedBytes, queue.startedBytes);
            }
            queue.startedBytes += byteCount;
            transfer.start(new Permit(queue, byteCount));
        }
    }

    private @Nullable TransferQueue findNextQueue() {
        TransferQueue next = null;
        TransferQueue thirdCopies = queues.get(TransferKind.THIRD_COPY);
        boolean hasUrgentTransfer = queues.values().stream()
                .anyMatch(queue -> !queue.equals(thirdCopies) && queue.canStartTransfer() && isUrgent(queue));
        for (TransferQueue queue : queues.values()) {
            // Third copies keep their share. The other queues go by urgency, as if they were one.
            boolean isEligible = !hasUrgentTransfer || isUrgent(queue) || queue.equals(thirdCopies);
            if (isEligible && queue.canStartTransfer() && (next == null || queue.startedBytes < next.startedBytes)) {
                next = queue;
            }
        }
        return next;
    }

    private static boolean isUrgent(TransferQueue queue) {
        return !queue.entries.isEmpty() && SyncRank.isUrgent(queue.entries.element().rank);
    }
}
