package io.epochstore.net;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;

/** Passes a task that owns buffers or a channel to a thread that may be ending. */
final class TaskHandoff {
    private TaskHandoff() {}

    /** Runs exactly one of the two: {@code task} on {@code executor}, or {@code onDiscarded} on the calling thread. */
    static void submitTask(ExecutorService executor, Runnable task, Runnable onDiscarded) {
        var isClaimed = new AtomicBoolean();
        boolean isAccepted;
        try {
            executor.execute(() -> {
                if (!isClaimed.getAndSet(true)) {
                    task.run();
                }
            });
            // Netty's event loop silently drops a task that arrives as it ends, since its queue cannot remove one.
            isAccepted = !executor.isShutdown();
        } catch (RejectedExecutionException e) {
            isAccepted = false;
        }
        if (!isAccepted && !isClaimed.getAndSet(true)) {
            onDiscarded.run();
        }
    }
}
