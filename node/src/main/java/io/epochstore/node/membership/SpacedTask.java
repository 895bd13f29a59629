package io.epochstore.node.membership;

import io.epochstore.core.runtime.EventLoop;

/** Runs a task on request, but not before the time to which it has been deferred. Requests that wait share one run. */
final class SpacedTask {
    private final EventLoop loop;
    private final Runnable task;
    private long earliestNanos;
    private boolean isScheduled;

    SpacedTask(EventLoop loop, Runnable task) {
        this.loop = loop;
        this.task = task;
        earliestNanos = loop.readNanos();
    }

    /** Runs the task before this call returns, if it is due. */
    void requestRun() {
        if (isScheduled) {
            return;
        }
        long delayNanos = earliestNanos - loop.readNanos();
        if (delayNanos <= 0) {
            task.run();
        } else {
            isScheduled = true;
            loop.schedule(delayNanos, () -> {
                isScheduled = false;
                requestRun();
            });
        }
    }

    void deferNextRun(long spacingNanos) {
        earliestNanos = loop.readNanos() + spacingNanos;
    }
}
