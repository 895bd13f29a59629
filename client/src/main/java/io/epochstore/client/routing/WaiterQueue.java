package io.epochstore.client.routing;

import io.epochstore.client.routing.RequestWindow.Waiter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Orders the operations that wait for a {@link RequestWindow}, and sheds them in a lasting overload. */
final class WaiterQueue {
    /** A queue that has served others for this long while operations were late or refused is in a lasting overload. */
    private static final long OVERLOAD_DETECTION_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The overload must then be detected again. A caller that replaces each failed operation would sustain it for ever. */
    private static final long MAX_OVERLOAD_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** A write takes no slot of a read window. Shedding after every response would serve a read with each write, but not the reverse. */
    private static final long SHED_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Deque<Waiter> waiters = new ArrayDeque<>(0);

    /** Whether the queue has had a late or shed entry lately: without a gap from the first to the last of these times. */
    private boolean isBehind;

    private long firstBehindNanos;
    private long lastBehindNanos;

    /** Returns how long the oldest entry has waited, or 0 if there is none. */
    long getMaxWaitNanos(long nowNanos) {
        removeCancelledWaiters();
        return waiters.isEmpty() ? 0 : nowNanos - waiters.getFirst().startNanos;
    }

    boolean isEmpty() {
        return waiters.isEmpty();
    }

    /** Sheds the oldest entries beyond {@code maxCount} that have waited for {@code minWaitNanos}. */
    void shedExcess(int maxCount, long minWaitNanos, long nowNanos) {
        while (getMaxWaitNanos(nowNanos) >= minWaitNanos && waiters.size() > maxCount) {
            waiters.removeFirst().shed(this);
        }
    }

    void addWaiter(Waiter waiter) {
        removeCancelledWaiters();
        waiters.addLast(waiter);
    }

    /**
     * Oldest first lets every operation survive a backlog that is shorter than its timeout. In a longer one each would reach
     * the front just before its deadline, and none would finish, so then the newest goes first.
     */
    void grantSlot(long nowNanos) {
        removeCancelledWaiters();
        if (!waiters.isEmpty()) {
            boolean isLate = nowNanos - waiters.getFirst().lateNanos >= 0;
            (isLate ? waiters.removeLast() : waiters.removeFirst()).grantSlot();
        }
    }

    /**
     * A backlog as long as the timeout would keep the node saturated for that long after the load has fallen. So a queue that
     * stays behind although its node answers keeps only recent entries. Called for responses, so a pause sheds nothing.
     */
    void shedBacklog(long nowNanos, BooleanSupplier isClientFull) {
        removeCancelledWaiters();
        isBehind &= nowNanos - lastBehindNanos < OVERLOAD_DETECTION_NANOS / 2
                && nowNanos - firstBehindNanos < MAX_OVERLOAD_NANOS;
        boolean wasOverloaded = isOverloaded();
        Waiter oldest = waiters.peekFirst();
        if (oldest == null
                || nowNanos - (wasOverloaded || isClientFull.getAsBoolean() ? oldest.shedNanos : oldest.lateNanos)
                        < 0) {
            return;
        }
        firstBehindNanos = isBehind ? firstBehindNanos : nowNanos;
        lastBehindNanos = nowNanos;
        isBehind = true;
        while (wasOverloaded && !waiters.isEmpty() && nowNanos + SHED_BATCH_NANOS - waiters.getFirst().shedNanos >= 0) {
            waiters.removeFirst().shed(this);
        }
    }

    private boolean isOverloaded() {
        return isBehind && lastBehindNanos - firstBehindNanos >= OVERLOAD_DETECTION_NANOS;
    }

    /** A queue that sheds an entry of this one takes the evidence of the overload away, so this one adopts its state. */
    private void removeCancelledWaiters() {
        while (!waiters.isEmpty() && waiters.getFirst().isCancelled()) {
            WaiterQueue sheddingQueue = waiters.removeFirst().sheddingQueue;
            if (sheddingQueue != null && sheddingQueue.isOverloaded()) {
                isBehind = true;
                firstBehindNanos = sheddingQueue.firstBehindNanos;
                lastBehindNanos = sheddingQueue.lastBehindNanos;
            }
        }
    }
}
