package io.epochstore.node.grpc;

import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one loop's large existence checks a few at a time. Those few keep the loop busy, and more would only put
 * their requests before those of every read and write. Confined to the loop. See {@code journal/duplicates-under-load.md}.
 */
final class CheckQueue {
    static final int MAX_UNQUEUED_DIGESTS = 1024;
    static final int SLOT_COUNT = 2;

    /** A check gives up its slot after this time, so that one which waits for large blobs or for a failed node cannot block the queue. */
    static final long SLOT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A longer wait is an overload. The oldest check with {@link #SLOT_NANOS} left then goes first, or else the newest, since the others would miss their deadlines. */
    static final long MAX_ORDERED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /**
     * While checks miss their deadlines, a slot stays unused for this multiple of the time that the loop has waited for a CPU during its check. The
     * replicas verify at normal priority, and would otherwise starve the large transfers.
     */
    static final int PAUSE_FACTOR = 8;

    /** Also how long a cancelled check counts as a sign of overload. */
    static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** {@code remainingNanos} returns the time until the call's deadline, or 0 once it has ended. */
    private record Waiter(long arrivalNanos, LongSupplier remainingNanos, Consumer<Runnable> check) {
        boolean isCancelled() {
            return remainingNanos.getAsLong() <= 0;
        }
    }

    private final EventLoop loop;
    private final LongSupplier cpuWaitNanos;
    private final Deque<Waiter> waitingChecks = new ArrayDeque<>();
    private final Set<Object> slots = new HashSet<>();
    private @Nullable Long lastCancellationNanos;

    /** {@code cpuWaitNanos} returns the time for which the loop has been runnable without a CPU. */
    CheckQueue(EventLoop loop, LongSupplier cpuWaitNanos) {
        this.loop = loop;
        this.cpuWaitNanos = cpuWaitNanos;
    }

    /** Runs {@code check}, now or later. It runs its argument when it ends, before its call does, and at once if its call has no {@code remainingNanos}. */
    void addCheck(int digestCount, LongSupplier remainingNanos, Consumer<Runnable> check) {
        if (digestCount <= MAX_UNQUEUED_DIGESTS) {
            check.accept(() -> {});
        } else {
            waitingChecks.add(new Waiter(loop.readNanos(), remainingNanos, check));
            startChecks();
        }
    }

    /** Lets each waiting check whose call has ended release its request. */
    void removeCancelledChecks() {
        for (Waiter waiter : waitingChecks.stream().filter(Waiter::isCancelled).toList()) {
            if (waitingChecks.remove(waiter)) {
                lastCancellationNanos = loop.readNanos();
                waiter.check.accept(() -> {});
            }
        }
    }

    private void startChecks() {
        removeCancelledChecks();
        while (slots.size() < SLOT_COUNT && !waitingChecks.isEmpty()) {
            Waiter waiter = selectWaiter();
            waitingChecks.remove(waiter);
            startCheck(waiter);
        }
    }

    private Waiter selectWaiter() {
        if (loop.readNanos() - waitingChecks.getFirst().arrivalNanos <= MAX_ORDERED_WAIT_NANOS) {
            return waitingChecks.getFirst();
        }
        return waitingChecks.stream()
                .filter(waiter -> waiter.remainingNanos.getAsLong() >= SLOT_NANOS)
                .findFirst()
                .orElse(waitingChecks.getLast());
    }

    private void startCheck(Waiter waiter) {
        Object slot = new Object();
        slots.add(slot);
        long startWaitNanos = cpuWaitNanos.getAsLong();
        Runnable endTurn = () -> {
            long pauseNanos = waiter.isCancelled() || hasRecentCancellation()
                    ? Math.clamp(PAUSE_FACTOR * (cpuWaitNanos.getAsLong() - startWaitNanos), 0, MAX_PAUSE_NANOS)
                    : 0;
            loop.schedule(pauseNanos, () -> releaseSlot(slot));
        };
        EventLoop.Timer timer = loop.schedule(SLOT_NANOS, endTurn);
        waiter.check.accept(() -> {
            timer.cancel();
            endTurn.run();
        });
    }

    private boolean hasRecentCancellation() {
        return lastCancellationNanos != null && loop.readNanos() - lastCancellationNanos < MAX_PAUSE_NANOS;
    }

    private void releaseSlot(Object slot) {
        if (slots.remove(slot)) {
            startChecks();
        }
    }
}
