package io.epochstore.http;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Limits the bytes that the exchanges of one loop hold. Confined to that loop. */
public final class MemoryBudget {
    private record Waiter(HttpExchange exchange, long byteCount, Runnable task) {}

    private static final long MAX_WAIT_SECONDS = 30;

    private final long capacityBytes;
    private final Set<Waiter> waiters = new LinkedHashSet<>();
    private long usedBytes;
    private boolean isResuming;

    public MemoryBudget(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Reserves {@code byteCount} until the exchange has completed and is not retained, if that much is free now. */
    public boolean tryReserve(HttpExchange exchange, long byteCount) {
        if (!waiters.isEmpty() || !hasCapacityFor(byteCount)) {
            return false;
        }
        holdUntilRelease(exchange, byteCount);
        return true;
    }

    /**
     * Runs {@code task} once {@code byteCount} is reserved, in arrival order, unless the exchange completes first. It
     * gets 503 if it waits too long. The queue is bounded by the connection limit, since a connection has one exchange at
     * a time.
     */
    public void reserve(HttpExchange exchange, long byteCount, Runnable task) {
        if (exchange.isComplete()) {
            return;
        }
        if (tryReserve(exchange, byteCount)) {
            task.run();
            return;
        }
        Waiter waiter = new Waiter(exchange, byteCount, task);
        waiters.add(waiter);
        Future<?> timer = exchange.getLoop().schedule(() -> expireWaiter(waiter), MAX_WAIT_SECONDS, TimeUnit.SECONDS);
        exchange.addCompletionListener(() -> {
            timer.cancel(false);
            if (waiters.remove(waiter)) {
                resumeWaiters();
            }
        });
    }

    private void expireWaiter(Waiter waiter) {
        if (waiters.contains(waiter)) {
            waiter.exchange()
                    .sendFailure(HttpException.createOverloaded(
                            "no memory for the transfer became free within %d s; retry".formatted(MAX_WAIT_SECONDS)));
        }
    }

    /** A reservation above the capacity is granted when it is the only one, so that it cannot wait forever. */
    private boolean hasCapacityFor(long byteCount) {
        return usedBytes == 0 || usedBytes + byteCount <= capacityBytes;
    }

    private void holdUntilRelease(HttpExchange exchange, long byteCount) {
        usedBytes += byteCount;
        exchange.addReleaseListener(() -> {
            usedBytes -= byteCount;
            resumeWaiters();
        });
    }

    private void resumeWaiters() {
        if (isResuming) {
            return;
        }
        isResuming = true;
        while (!waiters.isEmpty() && hasCapacityFor(waiters.iterator().next().byteCount())) {
            Waiter waiter = waiters.iterator().next();
            waiters.remove(waiter);
            holdUntilRelease(waiter.exchange(), waiter.byteCount());
            waiter.exchange().runGuarded(waiter.task());
        }
        isResuming = false;
    }
}
