package io.epochstore.client.routing;

import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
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

    /** An operation's entry in the queues of one or more windows. The first that has a free slot calls it. */
    public static final class Waiter {
        private final long lateNanos;
        private @Nullable Runnable callback;

        /** Creates a waiter that, from {@code lateNanos} on, is too near its deadline to be preferred to newer ones. */
        public Waiter(long lateNanos, Runnable callback) {
            this.lateNanos = lateNanos;
            this.callback = callback;
        }

        public void cancel() {
            callback = null;
        }
    }

    private final EventLoop loop;
    private final Deque<Waiter> waiters = new ArrayDeque<>(0);
    private double slotLimit = MAX_SLOT_COUNT;
    private int usedSlotCount;
    private boolean isCallingWaiters;

    RequestWindow(EventLoop loop) {
        this.loop = loop;
    }

    public boolean isFull() {
        return usedSlotCount >= slotLimit;
    }

    /** Queues {@code waiter} until a request ends and leaves a slot free. */
    public void addWaiter(Waiter waiter) {
        removeCancelledWaiters();
        waiters.addLast(waiter);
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

    /** Releases the slots of an answered request. */
    void recordResponse(int byteCount, long latencyNanos) {
        changeLimit(latencyNanos <= TARGET_LATENCY_NANOS ? countSlots(byteCount) : -countSlots(byteCount));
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

    /**
     * Oldest first lets every operation survive a backlog that is shorter than its timeout. In a longer one each would reach
     * the front just before its deadline, and none would finish, so then the newest goes first.
     */
    private void callWaiters() {
        while (!waiters.isEmpty() && !isFull()) {
            Waiter oldest = waiters.getFirst();
            boolean isLate = oldest.callback != null && loop.readNanos() - oldest.lateNanos >= 0;
            Waiter waiter = isLate ? waiters.removeLast() : waiters.removeFirst();
            Runnable callback = waiter.callback;
            if (callback != null) {
                waiter.cancel();
                callback.run();
            }
        }
    }

    private void removeCancelledWaiters() {
        while (!waiters.isEmpty() && waiters.getFirst().callback == null) {
            waiters.removeFirst();
        }
    }
}
