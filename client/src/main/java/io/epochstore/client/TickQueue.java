package io.epochstore.client;

import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * Gives each operation its first tick after a common delay. Nearly all operations finish sooner, so they share one timer
 * and cost one queue entry each.
 */
final class TickQueue {
    private final EventLoop loop;
    private final LongSupplier delayNanos;
    private final Deque<ClientOperation> operations = new ArrayDeque<>();
    private boolean isTimerScheduled;

    TickQueue(EventLoop loop, LongSupplier delayNanos) {
        this.loop = loop;
        this.delayNanos = delayNanos;
    }

    long getDelayNanos() {
        return delayNanos.getAsLong();
    }

    void addOperation(ClientOperation operation) {
        operations.addLast(operation);
        if (!isTimerScheduled) {
            isTimerScheduled = true;
            loop.schedule(getDelayNanos(), this::runDueTicks);
        }
    }

    private void runDueTicks() {
        long nowNanos = loop.readNanos();
        while (!operations.isEmpty()) {
            ClientOperation operation = operations.getFirst();
            long remainingNanos = operation.tickQueueEntryNanos + getDelayNanos() - nowNanos;
            if (remainingNanos > 0 && !operation.isFinished()) {
                loop.schedule(remainingNanos, this::runDueTicks);
                return;
            }
            operations.removeFirst();
            operation.runTick();
        }
        isTimerScheduled = false;
    }
}
