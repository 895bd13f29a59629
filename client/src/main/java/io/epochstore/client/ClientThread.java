package io.epochstore.client;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.rpc.Transport;
import io.epochstore.net.NettyEventLoop;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread of an {@link EpochstoreClient} and the operations that it owes a result. An uncaught exception can have
 * interrupted any of them, or the accounting that they share. So it fails them all, and a new {@link ProtocolClient} takes over.
 */
final class ClientThread {
    private static final Logger LOG = LoggerFactory.getLogger(ClientThread.class);

    /** Whether any client of this JVM has had a result, and so has loaded most of its code. */
    private static volatile boolean isJvmWarm;

    private final NettyEventLoop eventLoop;
    private final StartupDelayMeter startupMeter;
    private final Transport transport;
    private final ClientConfig config;

    /** For each operation without a result, what fails it. */
    private final Set<Consumer<Throwable>> failureHandlers = ConcurrentHashMap.newKeySet();

    private final AtomicReference<@Nullable Throwable> uncaughtException = new AtomicReference<>();
    private volatile ClientLoop loop;

    /** 1 while a result is delivered, so that its receiver can start another operation within the limit. */
    private volatile int completingCount;

    /** Creates a thread. {@code requestRecovery} must not allocate, and leads to a call of {@link #recoverIfNeeded}. */
    ClientThread(ClientConfig config, Function<NettyEventLoop, Transport> transportFactory, Runnable requestRecovery) {
        this.config = config;
        eventLoop = new NettyEventLoop("epochstore-client", exception -> {
            uncaughtException.set(exception);
            requestRecovery.run();
        });
        transport = transportFactory.apply(eventLoop);
        loop = createLoop();
        startupMeter = new StartupDelayMeter(eventLoop, nanos -> loop.client().extendTimeouts(nanos));
    }

    ClientLoop getLoop() {
        return loop;
    }

    int getPendingCount() {
        return failureHandlers.size() - completingCount;
    }

    /** Runs {@code operation} on the loop. Calls {@code onResult}, or {@code onFailure} with what either has thrown. */
    <R> void startOperation(
            BiConsumer<ClientLoop, Consumer<R>> operation, Consumer<R> onResult, Consumer<Throwable> onFailure) {
        Consumer<R> callback = result -> {
            completingCount = 1;
            startupMeter.stopMeasurement();
            if (!isJvmWarm) {
                isJvmWarm = true;
            }
            try {
                onResult.accept(result);
                failureHandlers.remove(onFailure);
            } catch (Throwable e) {
                failOperation(onFailure, e);
            } finally {
                completingCount = 0;
            }
        };
        try {
            failureHandlers.add(onFailure);
            eventLoop.execute(() -> {
                try {
                    if (!isJvmWarm) {
                        startupMeter.startMeasurement();
                    }
                    if (failureHandlers.contains(onFailure)) {
                        operation.accept(loop, callback);
                    }
                } catch (RuntimeException e) {
                    // Such as a null argument, which concerns no other operation.
                    failOperation(onFailure, e);
                }
            });
        } catch (Throwable e) {
            failOperation(onFailure, e);
        }
    }

    /** Called off the loop, by one thread. If the heap is too full for it, the next call starts again. */
    void recoverIfNeeded() {
        Throwable cause = uncaughtException.getAndSet(null);
        if (cause != null) {
            try {
                replaceClient(cause);
            } catch (OutOfMemoryError e) {
                uncaughtException.set(cause);
            }
        }
    }

    private void replaceClient(Throwable cause) {
        Failed error = new Failed(ErrorCode.UNAVAILABLE, "a client thread has thrown " + cause);
        ProtocolClient failedClient = loop.client();
        ClientLoop newLoop = createLoop();
        // The seeds may have left the cluster since the first map was fetched.
        eventLoop.execute(() -> newLoop.client().inheritMap(failedClient));
        loop = newLoop;
        eventLoop.execute(() -> failedClient.abortTransfers(error));
        failOperations(new OperationFailedException(error).initCause(cause));
        LOG.error("uncaught exception on a client thread; its operations have failed", cause);
    }

    void failOperations(Throwable exception) {
        // A copy, since a caller may answer the failure with a new operation.
        List.copyOf(failureHandlers).forEach(onFailure -> failOperation(onFailure, exception));
    }

    /** The handler stays registered if it throws, so that the next recovery calls it again. */
    private void failOperation(Consumer<Throwable> onFailure, Throwable exception) {
        onFailure.accept(exception);
        failureHandlers.remove(onFailure);
    }

    private ClientLoop createLoop() {
        return new ClientLoop(eventLoop, new ProtocolClient(eventLoop, transport, config, _ -> false));
    }
}
