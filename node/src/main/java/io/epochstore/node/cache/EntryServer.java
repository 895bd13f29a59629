package io.epochstore.node.cache;

import io.epochstore.core.Payload;
import io.epochstore.core.admission.Deadline;
import io.epochstore.core.message.EntryHeader;
import io.epochstore.core.message.EntryRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.PayloadCarrier;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.node.cache.store.EntryStore;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Serves {@link EntryRequest}s from the store on the disk threads, and passes every other request to {@code nextHandler}. */
public final class EntryServer implements RequestHandler {
    /** A stalled disk then holds little of the memory that the RPC server needs for blobs. */
    private static final int MAX_PENDING_BYTES = 32 << 20;

    private final EventLoop loop;
    private final EntryStore store;
    private final Executor diskExecutor;
    private final RequestHandler nextHandler;
    private int pendingBytes;

    public EntryServer(EventLoop loop, EntryStore store, Executor diskExecutor, RequestHandler nextHandler) {
        this.loop = loop;
        this.store = store;
        this.diskExecutor = diskExecutor;
        this.nextHandler = nextHandler;
    }

    @Override
    public void handleRequest(Request request, Consumer<Response> responder) {
        handleRequest(request, Deadline.NONE, responder);
    }

    @Override
    public void handleRequest(Request request, long deadlineNanos, Consumer<Response> responder) {
        if (!(request instanceof EntryRequest entryRequest)) {
            nextHandler.handleRequest(request, deadlineNanos, responder);
            return;
        }
        int requestBytes = estimateBytes(entryRequest);
        if (pendingBytes + requestBytes > MAX_PENDING_BYTES) {
            responder.accept(new Response.Failure(ErrorCode.OVERLOADED, "the disk queue of cache entries is full"));
            return;
        }
        pendingBytes += requestBytes;
        PayloadCarrier.visitPayloads(request, Payload::retain);
        runOnDiskThread(
                () -> {
                    try {
                        return store.handleRequest(entryRequest);
                    } finally {
                        PayloadCarrier.visitPayloads(request, Payload::release);
                    }
                },
                response -> {
                    pendingBytes -= requestBytes;
                    responder.accept(response);
                });
    }

    EntryStore getStore() {
        return store;
    }

    /** Runs blocking {@code work}, and then passes its result to {@code callback} on the loop. */
    <T> void runOnDiskThread(Supplier<T> work, Consumer<T> callback) {
        diskExecutor.execute(() -> {
            T result = work.get();
            loop.execute(() -> callback.accept(result));
        });
    }

    void runOnDiskThread(Runnable work, Runnable callback) {
        diskExecutor.execute(() -> {
            work.run();
            loop.execute(callback);
        });
    }

    private static int estimateBytes(EntryRequest request) {
        return switch (request) {
            case EntryRequest.WriteEntryChunk chunk ->
                Math.max(EntryHeader.MAX_INLINE_BYTES, chunk.payload().getLength());
            case EntryRequest.ReadEntryChunk _ -> EntryHeader.CHUNK_BYTES;
            case EntryRequest.LookUpEntry _, EntryRequest.OfferEntries _ -> EntryHeader.MAX_INLINE_BYTES;
        };
    }
}
