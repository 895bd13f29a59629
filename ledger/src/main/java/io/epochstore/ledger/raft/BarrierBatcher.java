package io.epochstore.ledger.raft;

import io.epochstore.ledger.raft.rpc.EntryId;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares one committed entry among concurrent fresh reads and quorum checks. Thread-safe.
 *
 * <p>A fresh read waits for an empty entry, because Ratis's own linearizable read can return stale data (see
 * journal/consensus-library.md). A caller never joins the commit in flight, which may have been appended before the call.
 */
final class BarrierBatcher {
    private final Supplier<CompletableFuture<EntryId>> committer;
    private boolean isCommitInFlight;
    private @Nullable CompletableFuture<EntryId> nextBatch;

    BarrierBatcher(Supplier<CompletableFuture<EntryId>> committer) {
        this.committer = committer;
    }

    /** Returns a committed entry that was appended after this call began. */
    synchronized CompletableFuture<EntryId> commitBarrier() {
        if (nextBatch == null) {
            nextBatch = new CompletableFuture<>();
        }
        CompletableFuture<EntryId> batch = nextBatch;
        startNextBatch();
        return batch;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The batch receives every failure.
    private synchronized void startNextBatch() {
        CompletableFuture<EntryId> batch = nextBatch;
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
