package io.epochstore.store;

import io.epochstore.core.Digest;
import io.epochstore.net.NettyEventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A {@link LocalStore} on the production event loop, with blocking calls. */
final class RealStoreFixture implements AutoCloseable {
    private final CompletableFuture<Object> uncaughtException = new CompletableFuture<>();
    final NettyEventLoop loop = new NettyEventLoop("store-loop", uncaughtException::completeExceptionally);
    final SegmentStore store;
    final LocalStore local;

    RealStoreFixture(Path directory, StoreOptions options, int partitionBits) throws IOException {
        local = LocalStore.open(directory, loop, options);
        store = local.getStore();
        loop.execute(() -> store.activate(store.getLastIncarnation() + 1, partitionBits));
    }

    /** The caller releases the payload of the result. */
    ReadResult readRange(Digest digest, long offset, int maxLength) {
        return awaitResult(callback -> store.readBlob(digest, offset, maxLength, StoreFixture.retainResult(callback)));
    }

    /** Runs {@code call} on the loop, and returns what it passes to its callback. */
    <T> T awaitResult(Consumer<Consumer<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> call.accept(result::complete));
        CompletableFuture.anyOf(result, uncaughtException)
                .orTimeout(5, TimeUnit.MINUTES)
                .join();
        return result.join();
    }

    /** Submits all blobs at once, and returns the results in the order of their completion. */
    List<WriteResult> writeBlobs(List<TestBlob> blobs) {
        List<WriteResult> results = new ArrayList<>();
        return awaitResult(callback -> blobs.forEach(blob -> blob.submitTo(store, result -> {
            results.add(result);
            if (results.size() == blobs.size()) {
                callback.accept(results);
            }
        })));
    }

    StoreStatus getStatus() {
        return awaitResult(callback -> callback.accept(store.getStatus()));
    }

    @Override
    public void close() throws IOException {
        local.close();
        loop.close();
    }
}
