package io.epochstore.client.routing;

import io.epochstore.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Congestion control for one client's requests of one {@link TrafficClass} at one node. It limits the requests in flight so that
 * they are answered well within their timeout. The other operations wait here, where they cost the node and the network
 * nothing, and cannot time out and be sent again behind themselves. See {@code journal/overload.md}.
 *
 * <p>In each round trip the limit grows by half while responses are prompt, and halves while they are slow or failures.
 */
public final class RequestWindow {
    private static final int SLOT_BYTES = 16 << 10;
    private static final int MIN_SLOT_COUNT = 32;
    private static final int MAX_SLOT_COUNT = 1024;

    /** A quarter of the shortest request timeout, since the limit overshoots before the first slow response arrives. */
    private static final long TARGET_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** How long a failed request keeps its slots. This paces the attempts at a node that refuses them at once. */
    private static final long FAILURE_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** An operation is late in this last fraction of its timeout. */
    private static final int LATE_TIMEOUT_DIVISOR = 5;

    /** In a lasting overload, an operation waits for at most this fraction of its timeout. */
    private static final int OVERLOAD_WAIT_DIVISOR = 10;

    /** An operation's entry in the queues of one or more windows. */
    public static final class Waiter {
        final long startNanos;
        final long lateNanos;
        final long shedNanos;

        @Nullable
        WaiterQueue sheddingQueue;

        private final boolean hasPriority;
        private int missingSlotCount;
        private @Nullable Consumer<Boolean> callback;

        /**
         * Creates a waiter whose {@code callback} gets true once {@code windowCount} windows have had a free slot for it, and
         * false if it is shed.
         *
         * @param hasPriority whether it goes before the waiters that have none
         */
        public Waiter(
                long nowNanos,
                long deadlineNanos,
                long timeoutNanos,
                int windowCount,
                boolean hasPriority,
                Consumer<Boolean> callback) {
            startNanos = nowNanos;
            lateNanos = deadlineNanos - timeoutNanos / LATE_TIMEOUT_DIVISOR;
            shedNanos = nowNanos + timeoutNanos / OVERLOAD_WAIT_DIVISOR;
            missingSlotCount = windowCount;
            this.hasPriority = hasPriority;
            this.callback = callback;
        }

        public void cancel() {
            callback = null;
        }

        boolean isCancelled() {
            return callback == null;
        }

        void grantSlot() {
            if (--missingSlotCount == 0) {
                complete(true);
            }
        }

        void shed(WaiterQueue queue) {
            sheddingQueue = queue;
            complete(false);
        }

        private void complete(boolean hasSlot) {
            Consumer<Boolean> pendingCallback = callback;
            if (pendingCallback != null) {
                cancel();
                pendingCallback.accept(hasSlot);
            }
        }
    }

    private final EventLoop loop;
    private final BooleanSupplier isClientFull;
    private final WaiterQueue priorityWaiters = new WaiterQueue();
    private final WaiterQueue waiters = new WaiterQueue();
    private double slotLimit = MAX_SLOT_COUNT;
    private int usedSlotCount;
    private boolean isCallingWaiters;
    private long lastProgressNanos;

    RequestWindow(EventLoop loop, BooleanSupplier isClientFull) {
        this.loop = loop;
        this.isClientFull = isClientFull;
        lastProgressNanos = loop.readNanos() - Long.MAX_VALUE / 2;
    }

    /** Records that a request of this window has made progress, which brings the waiters nearer to their turn. */
    public void recordProgress() {
        lastProgressNanos = loop.readNanos();
    }

    /** Returns the time of the last {@link #recordProgress}, or one in the distant past. */
    public long getLastProgressNanos() {
        return lastProgressNanos;
    }

    public boolean isFull() {
        return usedSlotCount >= slotLimit;
    }

    /** Queues {@code waiter} until a request ends and leaves a slot free. */
    public void addWaiter(Waiter waiter) {
        (waiter.hasPriority ? priorityWaiters : waiters).addWaiter(waiter);
    }

    /** Takes the slots for {@code byteCount} bytes, even of a full window: a step of an operation under way does not wait. */
    public void acquireSlots(int byteCount) {
        usedSlotCount += countSlots(byteCount);
    }

    public void releaseSlots(int byteCount) {
        usedSlotCount -= countSlots(byteCount);
        if (!isCallingWaiters) {
            isCallingWaiters = true;
            try {
                callWaiters();
            } finally {
                isCallingWaiters = false;
            }
        }
    }

    /** Releases the slots of an answered request. With {@code mustShrink}, the response counts as slow at any latency. */
    void recordResponse(int byteCount, long latencyNanos, boolean mustShrink) {
        changeLimit(
                latencyNanos <= TARGET_LATENCY_NANOS && !mustShrink ? countSlots(byteCount) : -countSlots(byteCount));
        if (hasWaiters()) {
            long nowNanos = loop.readNanos();
            priorityWaiters.shedBacklog(nowNanos, isClientFull);
            waiters.shedBacklog(nowNanos, isClientFull);
        }
        releaseSlots(byteCount);
    }

    /** Releases the slots of a failed request, after the backoff. */
    void recordFailure(int byteCount) {
        changeLimit(-countSlots(byteCount));
        loop.schedule(FAILURE_BACKOFF_NANOS, () -> releaseSlots(byteCount));
    }

    private static int countSlots(int byteCount) {
        return 1 + byteCount / SLOT_BYTES;
    }

    private void changeLimit(int signedSlotCount) {
        slotLimit = Math.clamp(slotLimit + signedSlotCount / 2.0, MIN_SLOT_COUNT, MAX_SLOT_COUNT);
    }

    private boolean hasWaiters() {
        return !priorityWaiters.isEmpty() || !waiters.isEmpty();
    }

    private void callWaiters() {
        while (hasWaiters() && !isFull()) {
            (priorityWaiters.isEmpty() ? waiters : priorityWaiters).grantSlot(loop.readNanos());
        }
    }
}
