package io.epochstore.store;

import java.util.concurrent.TimeUnit;

/** Spaces the steps of reclamation, and holds them back while a removal is not durable. */
final class ReclaimPacer {
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final StoreContext context;
    private final BackgroundSaver checkpointSaver;

    ReclaimPacer(StoreContext context, BackgroundSaver checkpointSaver) {
        this.context = context;
        this.checkpointSaver = checkpointSaver;
    }

    /**
     * Runs {@code step} after the time that {@code spentBytes} take at the policy's rate. When it runs, recovery would
     * list no copy that the index does not. It never runs once the store has failed or is closing.
     */
    void scheduleStep(long spentBytes, Runnable step) {
        long bytesPerSecond = context.options().reclaimPolicy().bytesPerSecond();
        context.loop().schedule((long) (1e9 * spentBytes / bytesPerSecond), () -> runStep(step));
    }

    private void runStep(Runnable step) {
        if (context.tasks().checkWritable() != WriteResult.OK) {
            return;
        }
        if (checkpointSaver.isSaved(context.index().getRemovalVersion())) {
            step.run();
        } else {
            context.loop().schedule(RETRY_NANOS, () -> runStep(step));
        }
    }
}
