package io.epochstore.client;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.net.NettyEventLoop;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads of an {@link EpochstoreClient}: hands operations to them, bounds those, and ends them on close. */
@SuppressWarnings("UndefinedEquals") // Futures are compared by identity.
final class LoopPool {
    private static final Logger LOG = LoggerFactory.getLogger(LoopPool.class);
    private static final long CLOSE_GRACE_MILLIS = 1000;
    private static final long IDLE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final List<ClientLoop> loops;
    private final int maxOperationCount;
    private final Set<CompletableFuture<?>> pendingFutures = ConcurrentHashMap.newKeySet();
    private volatile boolean isClosed;

    LoopPool(int threadCount, int maxOperationCount, Function<NettyEventLoop, ProtocolClient> clientFactory) {
        this.maxOperationCount = maxOperationCount;
        loops = Stream.generate(() -> new NettyEventLoop(
                        "epochstore-client", e -> LOG.error("uncaught exception on a client thread", e)))
                .limit(threadCount)
                .map(loop -> new ClientLoop(loop, clientFactory.apply(loop)))
                .toList();
    }

    List<ClientLoop> listLoops() {
        return loops;
    }

    /**
     * Runs {@code operation} on one of the loops.
     *
     * @param converter turns the operation's result into the future's value, or throws its exception
     * @throws OperationFailedException if the client is closed or overloaded, and the operation was not started
     */
    <R, T> CompletableFuture<T> submitOperation(
            BiConsumer<ClientLoop, Consumer<R>> operation, Function<R, T> converter) {
        if (pendingFutures.size() >= maxOperationCount) {
            throw new OperationFailedException(ProtocolClient.createOverloadError(maxOperationCount));
        }
        CompletableFuture<T> future = new CompletableFuture<>();
        pendingFutures.add(future);
        if (isClosed) {
            pendingFutures.remove(future);
            throw createClosedException();
        }
        ClientLoop loop = loops.get(ThreadLocalRandom.current().nextInt(loops.size()));
        Consumer<R> callback = result -> {
            pendingFutures.remove(future);
            try {
                future.complete(converter.apply(result));
            } catch (EpochstoreException e) {
                future.completeExceptionally(e);
            }
        };
        loop.eventLoop().execute(() -> {
            try {
                operation.accept(loop, callback);
            } catch (RuntimeException e) {
                // Such as a null argument. The caller must not wait forever.
                pendingFutures.remove(future);
                future.completeExceptionally(e);
            }
        });
        return future;
    }

    /** Starts an operation and waits for its result. */
    <T> T awaitResult(Supplier<CompletableFuture<T>> operation) {
        if (isOnLoop()) {
            throw new IllegalStateException("a blocking call on a client thread would deadlock; use the Async method");
        }
        try {
            return operation.get().join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Gives the operations in progress a moment to finish, then fails the rest and stops the threads. */
    void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        if (!isOnLoop()) {
            CountDownLatch idleLatch = new CountDownLatch(loops.size());
            loops.forEach(loop -> loop.eventLoop().execute(() -> signalWhenIdle(loop, idleLatch)));
            try {
                if (!idleLatch.await(CLOSE_GRACE_MILLIS, TimeUnit.MILLISECONDS)) {
                    LOG.debug("closing with operations or third copies in progress");
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
        loops.forEach(loop -> loop.eventLoop().close());
        pendingFutures.forEach(future -> future.completeExceptionally(createClosedException()));
    }

    private boolean isOnLoop() {
        return loops.stream().anyMatch(loop -> loop.eventLoop().isInLoop());
    }

    private static void signalWhenIdle(ClientLoop loop, CountDownLatch idleLatch) {
        if (loop.client().getOperationCount() == 0) {
            idleLatch.countDown();
        } else {
            loop.eventLoop().schedule(IDLE_POLL_NANOS, () -> signalWhenIdle(loop, idleLatch));
        }
    }

    private static OperationFailedException createClosedException() {
        return new OperationFailedException(new Failed(ErrorCode.UNAVAILABLE, "the client is closed"));
    }
}
