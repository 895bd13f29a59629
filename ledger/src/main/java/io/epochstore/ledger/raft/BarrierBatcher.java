package io.epochstore.ledger.raft;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares one committed entry, or one read of the nodes' marks, among concurrent fresh reads and quorum checks. Thread-safe.
 *
 * <p>A fresh read waits for an empty entry, because Ratis's own linearizable read can return stale data (see
 * journal/consensus-library.md). A caller never joins the commit in flight, which may have been appended before the call.
 */
final class BarrierBatcher<T> {
    private final Supplier<CompletableFuture<T>> committer;
    private boolean isCommitInFlight;
    private @Nullable CompletableFuture<T> nextBatch;

    BarrierBatcher(Supplier<CompletableFuture<T>> committer) {
        this.committer = committer;
    }

    /** Returns the result of a commit that started after this call began. */
    synchronized CompletableFuture<T> commitBarrier() {
        if (nextBatch == null) {
            nextBatch = new CompletableFuture<>();
        }
        CompletableFuture<T> batch = nextBatch;
        startNextBatch();
        return batch;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The batch receives every failure.
    private synchronized void startNextBatch() {
        CompletableFuture<T> batch = nextBatch;
        if (isCommitInFlight || batch == null) {
            return;
        }
        isCommitInFlight = true;
        nextBatch = null;
        committer.get().whenComplete((entry, failure) -> {
            finishCommit();
            if (failure == null) {
                batch.complete(entry);
            } else {
                batch.completeExceptionally(failure);
            }
        });
    }

    private synchronized void finishCommit() {
        isCommitInFlight = false;
        startNextBatch();
    }
}
