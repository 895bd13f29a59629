package io.epochstore.bench.driver;

import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Bounds a driver's active operations. Further ones wait in order, or are shed by a {@link LagLimiter}. Confined to the loop. */
final class Backlog {
    private record Waiter(long submitNanos, LongConsumer starter, Consumer<Reply> handler) {}

    private final EventLoop loop;
    private final int maxActiveCount;
    private final long extraTimeoutNanos;
    private final Deque<Waiter> waiters = new ArrayDeque<>();
    private final LagLimiter lagLimiter = new LagLimiter();
    private int activeCount;

    /** {@code extraTimeoutNanos} is the part of an operation's lag that does not count toward shedding. */
    Backlog(EventLoop loop, int maxActiveCount, long extraTimeoutNanos) {
        this.loop = loop;
        this.maxActiveCount = maxActiveCount;
        this.extraTimeoutNanos = extraTimeoutNanos;
    }

    /** Either passes the lag in nanoseconds to {@code starter}, possibly before this returns, or {@link Reply#SHED} to {@code handler}. */
    void submitOperation(LongConsumer starter, Consumer<Reply> handler) {
        if (activeCount < maxActiveCount) {
            activeCount++;
            starter.accept(0);
        } else {
            waiters.add(new Waiter(loop.readNanos(), starter, handler));
        }
    }

    /** Passes the slot of an operation that has ended to the oldest waiting one that is not shed. */
    void finishOperation() {
        while (!waiters.isEmpty()) {
            Waiter waiter = waiters.remove();
            long lagNanos = loop.readNanos() - waiter.submitNanos();
            if (!lagLimiter.shouldShed(lagNanos - extraTimeoutNanos)) {
                loop.execute(() -> waiter.starter().accept(lagNanos));
                return;
            }
            loop.execute(() -> waiter.handler().accept(Reply.SHED));
        }
        activeCount--;
    }

    /** See {@link LagLimiter#recordMissedDeadline}. */
    void recordMissedDeadline(long lagNanos) {
        lagLimiter.recordMissedDeadline(lagNanos);
    }
}
