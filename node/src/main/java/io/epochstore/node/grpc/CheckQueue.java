package io.epochstore.node.grpc;

import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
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

    /** A longer wait is an overload. The newest check then goes first, since the oldest would start too late to meet its deadline. */
    static final long MAX_ORDERED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /**
     * While checks miss their deadlines, a slot stays unused for this multiple of the time that the loop has waited for a CPU during its check. The
     * replicas verify at normal priority, and would otherwise starve the large transfers.
     */
    static final int PAUSE_FACTOR = 8;

    /** Also how long a cancelled check counts as a sign of overload. */
    static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Waiter(long arrivalNanos, BooleanSupplier isCancelled, Consumer<Runnable> check) {}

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

    /** Runs {@code check}, now or later. It runs its argument when it ends, before its call does, and at once if {@code isCancelled} holds. */
    void addCheck(int digestCount, BooleanSupplier isCancelled, Consumer<Runnable> check) {
        if (digestCount <= MAX_UNQUEUED_DIGESTS) {
            check.accept(() -> {});
        } else {
            waitingChecks.add(new Waiter(loop.readNanos(), isCancelled, check));
            startChecks();
        }
    }

    private void startChecks() {
        while (!waitingChecks.isEmpty() && waitingChecks.getFirst().isCancelled.getAsBoolean()) {
            lastCancellationNanos = loop.readNanos();
            waitingChecks.removeFirst().check.accept(() -> {});
        }
        while (slots.size() < SLOT_COUNT && !waitingChecks.isEmpty()) {
            boolean isOverloaded = loop.readNanos() - waitingChecks.getFirst().arrivalNanos > MAX_ORDERED_WAIT_NANOS;
            startCheck(isOverloaded ? waitingChecks.removeLast() : waitingChecks.removeFirst());
        }
    }

    private void startCheck(Waiter waiter) {
        Object slot = new Object();
        slots.add(slot);
        long startWaitNanos = cpuWaitNanos.getAsLong();
        Runnable endTurn = () -> {
            long pauseNanos = waiter.isCancelled.getAsBoolean() || hasRecentCancellation()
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
