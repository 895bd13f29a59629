package io.epochstore.client.tree;

import io.epochstore.client.EpochstoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reports the files that one transfer cannot complete, so that it can go on with the others. Thread-safe. */
final class FailureTracker {
    private final RetryPolicy retries;
    private final BiConsumer<String, Exception> listener;
    private @Nullable Exception firstFailure;

    FailureTracker(RetryPolicy retries, BiConsumer<String, Exception> listener) {
        this.retries = retries;
        this.listener = listener;
    }

    /** Runs the transfer of the file {@code name}, and passes its failure to {@link #recordFailure}. */
    void runTask(Object name, TaskGroup.Task task) throws IOException {
        try {
            task.run();
        } catch (IOException | UncheckedIOException | EpochstoreException | InvalidTreeException e) {
            recordFailure(name, e);
        }
    }

    /** Throws {@code failure} if it ends the whole transfer. */
    void recordFailure(Object name, Exception failure) throws IOException {
        if (retries.isFatal(failure)) {
            throwFailure(failure);
        }
        synchronized (this) {
            firstFailure = firstFailure == null ? failure : firstFailure;
            listener.accept(name.toString(), failure);
        }
    }

    synchronized void throwFirstFailure() throws IOException {
        if (firstFailure != null) {
            throwFailure(firstFailure);
        }
    }

    private static void throwFailure(Exception failure) throws IOException {
        if (failure instanceof IOException e) {
            throw e;
        }
        throw (RuntimeException) failure;
    }
}
