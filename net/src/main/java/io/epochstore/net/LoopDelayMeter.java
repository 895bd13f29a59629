package io.epochstore.net;

import io.netty.channel.SingleThreadEventLoop;

/** Estimates how long input waits for a loop. Each iteration reads a socket once, so the wait is up to an iteration's length. */
final class LoopDelayMeter {
    private final SingleThreadEventLoop loop;
    private final Runnable endTask = this::endIteration;
    private boolean isInIteration;
    private long startNanos;
    private long endNanos = System.nanoTime();
    private long previousIterationNanos;

    LoopDelayMeter(SingleThreadEventLoop loop) {
        this.loop = loop;
    }

    /** An iteration counts from its first call, so an idle loop pays nothing. */
    long getDelayNanos() {
        long nowNanos = System.nanoTime();
        // A loop that has shut down still runs its last tasks, but accepts no more.
        if (!isInIteration && !loop.isShutdown()) {
            isInIteration = true;
            startNanos = nowNanos;
            // A loop that has since waited for input had no backlog.
            previousIterationNanos -= nowNanos - endNanos;
            loop.executeAfterEventLoopIteration(endTask);
        }
        return Math.max(previousIterationNanos, nowNanos - startNanos);
    }

    private void endIteration() {
        isInIteration = false;
        endNanos = System.nanoTime();
        previousIterationNanos = endNanos - startNanos;
    }
}
