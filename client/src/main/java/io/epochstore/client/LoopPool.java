package io.epochstore.client;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.rpc.Transport;
import io.epochstore.net.NettyEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads of an {@link EpochstoreClient}: hands operations to them, bounds those, and ends them on close. */
final class LoopPool {
    private static final Logger LOG = LoggerFactory.getLogger(LoopPool.class);

    private static final long IDLE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long BUFFER_RELEASE_MILLIS = 100;
    private static final long RECOVERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final Failed CLOSED = new Failed(ErrorCode.UNAVAILABLE, "the client is closed");

    private final List<ClientThread> threads;
    private final int maxOperationCount;

    /** Recovers the threads. Unlike a task on a loop, it can be woken, and can try again, while the heap is full. */
    private final Thread supervisor;

    /** The result of each file transfer, by its thread. Such a thread may submit operations while the pool is closing. */
    private final Map<Thread, CompletableFuture<?>> fileTransfers = new ConcurrentHashMap<>();

    private volatile boolean isClosing;
    private volatile boolean isClosed;

    LoopPool(int threadCount, ClientConfig config, Function<NettyEventLoop, Transport> transportFactory) {
        maxOperationCount = config.maxOperationCount();
        supervisor = Thread.ofPlatform()
                .name("epochstore-client-supervisor")
                .daemon()
                .unstarted(this::superviseThreads);
        threads = Stream.generate(
                        () -> new ClientThread(config, transportFactory, () -> LockSupport.unpark(supervisor)))
                .limit(threadCount)
                .toList();
        supervisor.start();
    }

    List<ClientLoop> listLoops() {
        return threads.stream().map(ClientThread::getLoop).toList();
    }

    /**
     * Runs {@code operation} on one of the loops.
     *
     * @param converter turns the operation's result into the future's value, or throws its exception
     * @throws OperationFailedException if the client is closed or overloaded, and the operation was not started
     */
    <R, T> CompletableFuture<T> submitOperation(
            BiConsumer<ClientLoop, Consumer<R>> operation, Function<R, T> converter) {
        int pendingCount = 0;
        for (ClientThread thread : threads) {
            pendingCount += thread.getPendingCount();
        }
        ClientThread thread = threads.get(ThreadLocalRandom.current().nextInt(threads.size()));
        if (isClosed || (isClosing && !fileTransfers.containsKey(Thread.currentThread()))) {
            throw new OperationFailedException(CLOSED);
        }
        if (pendingCount >= maxOperationCount) {
            throw new OperationFailedException(thread.getLoop().client().recordOverload());
        }
        CompletableFuture<T> future = new CompletableFuture<>();

        thread.startOperation(
                operation, result -> future.complete(converter.apply(result)), future::completeExceptionally);
        if (isClosed) {
            // The thread may have stopped, and have failed its operations, before this one was registered.
            future.completeExceptionally(new OperationFailedException(CLOSED));
        }
        return future;
    }

    /** Waits for the answer of {@code query} on each loop. */
    <T> List<T> queryLoops(Function<ProtocolClient, T> query) {
        List<T> answers = new ArrayList<>();
        for (ClientThread thread : threads) {
            answers.add(awaitResult(() -> {
                CompletableFuture<T> future = new CompletableFuture<>();
                if (!isClosed) {
                    thread.<T>startOperation(
                            (loop, callback) -> callback.accept(query.apply(loop.client())),
                            future::complete,
                            future::completeExceptionally);
                }
                if (isClosed) {
                    future.completeExceptionally(new OperationFailedException(CLOSED));
                }
                return future;
            }));
        }
        return answers;
    }

    /** Runs {@code transfer}, which opens a file and waits for its operations, on a virtual thread. {@link #close} covers all of it. */
    <T> CompletableFuture<T> submitFileTransfer(Supplier<T> transfer) {
        CompletableFuture<T> future = new CompletableFuture<>();
        Thread thread = Thread.ofVirtual().unstarted(() -> {
            try {
                future.complete(transfer.get());
            } catch (Throwable e) {
                future.completeExceptionally(new CompletionException(e));
            } finally {
                fileTransfers.remove(Thread.currentThread());
            }
        });
        // Registered first, so that a concurrent close either finds the transfer or is seen here.
        fileTransfers.put(thread, future);
        if (isClosing) {
            fileTransfers.remove(thread);
            future.completeExceptionally(new CompletionException(new OperationFailedException(CLOSED)));
        } else {
            thread.start();
        }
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

    /** Gives the operations in progress {@code timeout} to finish, then fails the rest and stops the threads. */
    void close(Duration timeout) {
        if (isClosing) {
            return;
        }
        isClosing = true;
        boolean mayBlock = !isOnLoop();
        if (mayBlock) {
            long startNanos = System.nanoTime();
            waitForFileTransfers(timeout.toMillis());
            waitUntil(
                    ProtocolClient::isIdle,
                    timeout.minusNanos(System.nanoTime() - startNanos).toMillis());
        }
        isClosed = true;
        listLoops().forEach(loop -> loop.eventLoop().execute(() -> loop.client().abortTransfers(CLOSED)));
        if (mayBlock) {
            waitUntil(client -> !client.hasPendingChunkReads(), BUFFER_RELEASE_MILLIS);
        }
        for (ClientThread thread : threads) {
            thread.getLoop().eventLoop().close();
            thread.failOperations(new OperationFailedException(CLOSED));
        }
        LockSupport.unpark(supervisor);
        if (mayBlock) {
            // A failed download deletes its temporary file.
            waitForFileTransfers(BUFFER_RELEASE_MILLIS);
        }
        fileTransfers
                .values()
                .forEach(future ->
                        future.completeExceptionally(new CompletionException(new OperationFailedException(CLOSED))));
    }

    private void waitForFileTransfers(long timeoutMillis) {
        CountDownLatch latch = new CountDownLatch(1);
        var _ = CompletableFuture.allOf(fileTransfers.values().toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> latch.countDown());
        awaitLatch(latch, timeoutMillis);
    }

    private void superviseThreads() {
        while (!isClosed) {
            try {
                threads.forEach(LoopPool::superviseThread);
            } catch (OutOfMemoryError _) {
                // The next pass tries again. Logging would allocate.
            }
            LockSupport.parkNanos(RECOVERY_INTERVAL_NANOS);
        }
    }

    private static void superviseThread(ClientThread thread) {
        thread.recoverIfNeeded();
        if (thread.getLoop().eventLoop().getNettyLoop().isShuttingDown()) {
            // An error inside Netty has ended the thread, which drops all tasks from now on.
            thread.failOperations(new OperationFailedException(CLOSED));
        }
    }

    /** The supervisor completes futures too, and so must not block either. */
    private boolean isOnLoop() {
        return Thread.currentThread().equals(supervisor)
                || threads.stream()
                        .anyMatch(thread -> thread.getLoop().eventLoop().isInLoop());
    }

    private void waitUntil(Predicate<ProtocolClient> condition, long timeoutMillis) {
        CountDownLatch latch = new CountDownLatch(threads.size());
        listLoops().forEach(loop -> loop.eventLoop().execute(() -> pollCondition(loop, condition, latch)));
        awaitLatch(latch, timeoutMillis);
    }

    private static void awaitLatch(CountDownLatch latch, long timeoutMillis) {
        try {
            if (!latch.await(timeoutMillis, TimeUnit.MILLISECONDS)) {
                LOG.debug("closing with operations or third copies in progress");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static void pollCondition(ClientLoop loop, Predicate<ProtocolClient> condition, CountDownLatch latch) {
        if (condition.test(loop.client())) {
            latch.countDown();
        } else {
            loop.eventLoop().schedule(IDLE_POLL_NANOS, () -> pollCondition(loop, condition, latch));
        }
    }
}
