package io.epochstore.node.grpc;

import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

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

    private record Waiter(long arrivalNanos, BooleanSupplier isCancelled, Consumer<Runnable> check) {}

    private final EventLoop loop;
    private final Deque<Waiter> waitingChecks = new ArrayDeque<>();
    private final Set<Object> slots = new HashSet<>();

    CheckQueue(EventLoop loop) {
        this.loop = loop;
    }

    /** Runs {@code check}, now or later. It runs its argument when it ends, at once if {@code isCancelled} holds. */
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
            waitingChecks.removeFirst().check.accept(() -> {});
        }
        while (slots.size() < SLOT_COUNT && !waitingChecks.isEmpty()) {
            Object slot = new Object();
            slots.add(slot);
            EventLoop.Timer timer = loop.schedule(SLOT_NANOS, () -> releaseSlot(slot));
            boolean isOverloaded = loop.readNanos() - waitingChecks.getFirst().arrivalNanos > MAX_ORDERED_WAIT_NANOS;
            Waiter waiter = isOverloaded ? waitingChecks.removeLast() : waitingChecks.removeFirst();
            waiter.check.accept(() -> {
                timer.cancel();
                releaseSlot(slot);
            });
        }
    }

    private void releaseSlot(Object slot) {
        if (slots.remove(slot)) {
            loop.execute(this::startChecks);
        }
    }
}
