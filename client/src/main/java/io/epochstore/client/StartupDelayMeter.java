package io.epochstore.client;

import io.epochstore.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Measures how long a client's thread is busy during the first operations of a JVM, which load and link its code. On a busy CPU that takes
 * seconds, and says nothing about the cluster, so it extends their timeouts. Waiting for a node leaves the thread idle, and extends
 * nothing. Confined to its loop. See {@code journal/bugs/first-client-operation-times-out.md}.
 */
final class StartupDelayMeter {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Above the lateness of an idle thread's timers. */
    private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Bounds the extension where the thread never gets enough CPU time. */
    private static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final EventLoop loop;
    private final LongConsumer delayListener;
    private boolean isStarted;
    private boolean isStopped;
    private long startNanos;

    StartupDelayMeter(EventLoop loop, LongConsumer delayListener) {
        this.loop = loop;
        this.delayListener = delayListener;
    }

    /** Only the first call has an effect. */
    void startMeasurement() {
        if (!isStarted) {
            isStarted = true;
            startNanos = loop.readNanos();
            scheduleCheck();
        }
    }

    void stopMeasurement() {
        isStopped = true;
    }

    private void scheduleCheck() {
        long dueNanos = loop.readNanos() + INTERVAL_NANOS;
        loop.schedule(INTERVAL_NANOS, () -> {
            long nowNanos = loop.readNanos();
            if (nowNanos - dueNanos >= MIN_DELAY_NANOS) {
                delayListener.accept(Math.min(nowNanos - dueNanos, MAX_DURATION_NANOS));
            }
            if (!isStopped && nowNanos - startNanos < MAX_DURATION_NANOS) {
                scheduleCheck();
            }
        });
    }
}
