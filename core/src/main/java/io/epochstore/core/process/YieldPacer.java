package io.epochstore.core.process;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a thread of low priority offers its CPU. Linux charges each yield a whole time slice if another thread is runnable, so
 * beside threads that never sleep it would keep a twelfth of its share. See {@code journal/bugs/yielding-starves-large-transfers.md}.
 */
final class YieldPacer {
    static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

    /** Event loops that serve requests return the CPU far sooner. */
    static final long MAX_BRIEF_YIELD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** After a longer yield, the thread spends at most a tenth of its time in yields. */
    private static final int PAUSE_FACTOR = 9;

    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private long nextYieldNanos;

    YieldPacer(long nowNanos) {
        nextYieldNanos = nowNanos + INTERVAL_NANOS;
    }

    boolean isDue(long nowNanos) {
        return nowNanos - nextYieldNanos >= 0;
    }

    void recordYield(long startNanos, long endNanos) {
        long yieldNanos = endNanos - startNanos;
        nextYieldNanos = endNanos
                + (yieldNanos > MAX_BRIEF_YIELD_NANOS
                        ? Math.min(PAUSE_FACTOR * yieldNanos, MAX_PAUSE_NANOS)
                        : INTERVAL_NANOS);
    }
}
