package io.epochstore.client.routing;

import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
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

    /** A queue that has served others for this long while operations were late or refused is in a lasting overload. */
    private static final long OVERLOAD_DETECTION_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The overload must then be detected again. A caller that replaces each failed operation would sustain it for ever. */
    private static final long MAX_OVERLOAD_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** In a lasting overload, an operation waits for at most this fraction of its timeout. */
    private static final int OVERLOAD_WAIT_DIVISOR = 10;

    /** An operation's entry in the queues of one or more windows. The first that has a free slot calls it. */
    public static final class Waiter {
        private final long lateNanos;
        private final long shedNanos;
        private @Nullable Consumer<Boolean> callback;

        /** Creates a waiter whose {@code callback} gets true if a slot is free, and false if it is shed. */
        public Waiter(long nowNanos, long deadlineNanos, long timeoutNanos, Consumer<Boolean> callback) {
            lateNanos = deadlineNanos - timeoutNanos / LATE_TIMEOUT_DIVISOR;
            shedNanos = nowNanos + timeoutNanos / OVERLOAD_WAIT_DIVISOR;
            this.callback = callback;
        }

        private void complete(boolean hasSlot) {
            Consumer<Boolean> pendingCallback = callback;
            if (pendingCallback != null) {
                cancel();
                pendingCallback.accept(hasSlot);
            }
        }

        public void cancel() {
            callback = null;
        }
    }

    private final EventLoop loop;
    private final BooleanSupplier isClientFull;
    private final Deque<Waiter> waiters = new ArrayDeque<>(0);
    private double slotLimit = MAX_SLOT_COUNT;
    private int usedSlotCount;
    private boolean isCallingWaiters;

    /** Whether the queue has had a late or shed entry lately: without a gap from the first to the last of these times. */
    private boolean isBehind;

    private long firstBehindNanos;
    private long lastBehindNanos;

    RequestWindow(EventLoop loop, BooleanSupplier isClientFull) {
        this.loop = loop;
        this.isClientFull = isClientFull;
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
        if (!waiters.isEmpty()) {
            shedBacklog(loop.readNanos());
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

    /**
     * Oldest first lets every operation survive a backlog that is shorter than its timeout. In a longer one each would reach
     * the front just before its deadline, and none would finish, so then the newest goes first.
     */
    private void callWaiters() {
        while (!waiters.isEmpty() && !isFull()) {
            Waiter oldest = waiters.getFirst();
            boolean isLate = oldest.callback != null && loop.readNanos() - oldest.lateNanos >= 0;
            (isLate ? waiters.removeLast() : waiters.removeFirst()).complete(true);
        }
    }

    /**
     * A backlog as long as the timeout would keep the node saturated for that long after the load has fallen. So a queue that
     * stays behind although its node answers keeps only recent entries. A pause of the node sheds nothing.
     */
    private void shedBacklog(long nowNanos) {
        isBehind &= nowNanos - lastBehindNanos < OVERLOAD_DETECTION_NANOS / 2
                && nowNanos - firstBehindNanos < MAX_OVERLOAD_NANOS;
        boolean isOverloaded = isBehind && lastBehindNanos - firstBehindNanos >= OVERLOAD_DETECTION_NANOS;
        removeCancelledWaiters();
        Waiter oldest = waiters.peekFirst();
        if (oldest == null
                || nowNanos - (isOverloaded || isClientFull.getAsBoolean() ? oldest.shedNanos : oldest.lateNanos) < 0) {
            return;
        }
        firstBehindNanos = isBehind ? firstBehindNanos : nowNanos;
        lastBehindNanos = nowNanos;
        isBehind = true;
        while (isOverloaded && !waiters.isEmpty() && nowNanos - waiters.getFirst().shedNanos >= 0) {
            waiters.removeFirst().complete(false);
        }
    }

    private void removeCancelledWaiters() {
        while (!waiters.isEmpty() && waiters.getFirst().callback == null) {
            waiters.removeFirst();
        }
    }
}
