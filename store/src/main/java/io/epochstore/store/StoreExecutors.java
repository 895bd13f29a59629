package io.epochstore.store;

import java.util.concurrent.Executor;

/**
 * Where a store runs its blocking disk calls. No task waits for another, and tasks may run in any order.
 *
 * @param commit runs one group commit at a time
 * @param read runs the reads that are large or miss the page cache
 * @param upload writes the files of large blobs
 * @param background runs checkpoints, summaries, reclamation and the scrub
 */
public record StoreExecutors(Executor commit, Executor read, Executor upload, Executor background) {
    public static StoreExecutors of(Executor executor) {
        return new StoreExecutors(executor, executor, executor, executor);
    }
}
