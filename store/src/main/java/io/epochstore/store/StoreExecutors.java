package io.epochstore.store;

import java.util.concurrent.Executor;

/**
 * Where a store runs its blocking disk calls. No task waits for another, and tasks may run in any order.
 *
 * @param commit runs one group commit at a time
 * @param read runs the small reads that miss the page cache, and the verifications that clients wait for
 * @param verify runs the verifications for a maintenance or a release
 * @param bulkRead runs the large reads, so that small ones never queue behind them
 * @param upload writes the files of large blobs
 * @param background runs checkpoints, summaries, reclamation and the scrub
 */
public record StoreExecutors(
        Executor commit, Executor read, Executor verify, Executor bulkRead, Executor upload, Executor background) {
    public static StoreExecutors of(Executor executor) {
        return new StoreExecutors(executor, executor, executor, executor, executor, executor);
    }
}
