package io.epochstore.node.grpc;

import io.epochstore.grpc.GrpcCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Runs one operation for each item of a call's batch, a limited number at once. It starts no more once the call has ended. */
final class BatchRun<T, R> {
    private static final int MAX_CONCURRENT_COUNT = 128;

    private final GrpcCall<?> call;
    private final List<T> items;
    private final BiConsumer<T, Consumer<R>> operation;
    private final Consumer<List<R>> callback;
    private final List<R> results;
    private final Runnable releaseMemory;
    private int startedCount;
    private int completedCount;
    private boolean isStarting;

    private BatchRun(
            GrpcCall<?> call, List<T> items, BiConsumer<T, Consumer<R>> operation, Consumer<List<R>> callback) {
        this.call = call;
        this.items = items;
        this.operation = operation;
        this.callback = callback;
        results = new ArrayList<>(Collections.nCopies(items.size(), null));
        releaseMemory = call.retainMemory();
    }

    /** Passes the results, in the order of {@code items}, to {@code callback}, which runs guarded. {@code operation} must not throw. */
    static <T, R> void runOperations(
            GrpcCall<?> call, List<T> items, BiConsumer<T, Consumer<R>> operation, Consumer<List<R>> callback) {
        new BatchRun<>(call, items, operation, callback).startOperations();
    }

    /** An operation may complete at once, so only the outermost call runs the loop. */
    private void startOperations() {
        if (isStarting) {
            return;
        }
        isStarting = true;
        while (startedCount < items.size() && startedCount - completedCount < MAX_CONCURRENT_COUNT && !call.isEnded()) {
            int index = startedCount++;
            operation.accept(items.get(index), result -> {
                results.set(index, result);
                completedCount++;
                startOperations();
            });
        }
        isStarting = false;
        if (completedCount == startedCount) {
            call.runGuarded(() -> callback.accept(results));
            releaseMemory.run();
        }
    }
}
