package io.epochstore.node.service;

import io.epochstore.client.Failed;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Fails the spool operations of one loop once none of them has ended for 10 s. Confined to that loop. */
final class SpoolMonitor {
    static final Failed STALLED = new Failed(
            ErrorCode.UNAVAILABLE, "this node's disk is stalled, so it cannot spool the upload; use another node");

    private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Counts checks instead of time, so that a pause of the whole process is no stall. */
    private static final int MAX_IDLE_CHECK_COUNT = 10;

    private final EventLoop loop;
    private final Set<Runnable> stallListeners = new LinkedHashSet<>();
    private int idleCheckCount;
    private boolean isCheckScheduled;
    private boolean isStalled;

    SpoolMonitor(EventLoop loop) {
        this.loop = loop;
    }

    /** Passes {@code callback} the result of {@code operation}, or {@code stallResult}. During a stall, no operation starts. */
    <T> void runOperation(Consumer<Consumer<T>> operation, T stallResult, Consumer<T> callback) {
        Runnable stallListener = () -> callback.accept(stallResult);
        if (isStalled) {
            loop.execute(stallListener);
            return;
        }
        if (stallListeners.isEmpty()) {
            idleCheckCount = 0;
        }
        stallListeners.add(stallListener);
        scheduleCheck();
        operation.accept(result -> {
            isStalled = false;
            idleCheckCount = 0;
            if (stallListeners.remove(stallListener)) {
                callback.accept(result);
            }
        });
    }

    private void scheduleCheck() {
        if (!isCheckScheduled && !stallListeners.isEmpty()) {
            isCheckScheduled = true;
            loop.schedule(CHECK_INTERVAL_NANOS, this::checkProgress);
        }
    }

    private void checkProgress() {
        isCheckScheduled = false;
        if (!stallListeners.isEmpty() && ++idleCheckCount >= MAX_IDLE_CHECK_COUNT) {
            isStalled = true;
            List<Runnable> listeners = List.copyOf(stallListeners);
            stallListeners.clear();
            listeners.forEach(Runnable::run);
        }
        scheduleCheck();
    }
}
