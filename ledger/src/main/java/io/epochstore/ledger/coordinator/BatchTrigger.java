package io.epochstore.ledger.coordinator;

import io.epochstore.core.runtime.EventLoop;

/** Runs a task on request, one run at a time and at a limited rate. Requests that arrive meanwhile share the next run. */
final class BatchTrigger {
    /** Asynchronous work. */
    interface Task {
        /** Returns false if there is nothing to do. Otherwise it calls {@code onFinished} later. */
        boolean startRun(Runnable onFinished);
    }

    private final EventLoop loop;
    private final long gatherNanos;
    private final long minIntervalNanos;
    private final Task task;
    private long earliestStartNanos;
    private boolean isRequested;
    private boolean isBusy;

    /**
     * Creates an idle trigger.
     *
     * @param gatherNanos how long the first request waits for others
     * @param minIntervalNanos the least time between the starts of two runs
     */
    BatchTrigger(EventLoop loop, long gatherNanos, long minIntervalNanos, Task task) {
        this.loop = loop;
        this.gatherNanos = gatherNanos;
        this.minIntervalNanos = minIntervalNanos;
        this.task = task;
        earliestStartNanos = loop.readNanos();
    }

    void requestRun() {
        isRequested = true;
        if (!isBusy) {
            isBusy = true;
            loop.schedule(Math.max(gatherNanos, earliestStartNanos - loop.readNanos()), this::runTask);
        }
    }

    private void runTask() {
        isRequested = false;
        long startNanos = loop.readNanos();
        if (task.startRun(this::finishRun)) {
            earliestStartNanos = startNanos + minIntervalNanos;
        } else {
            finishRun();
        }
    }

    private void finishRun() {
        isBusy = false;
        if (isRequested) {
            requestRun();
        }
    }
}
