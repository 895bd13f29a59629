package io.epochstore.node.cache;

import io.epochstore.core.Payload;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.EntryHeader;
import io.epochstore.core.message.EntryRequest.ReadEntryChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the value that a lookup has found. Every chunk is of that one write, whichever node sends it. */
public final class EntryReader {
    /** After this long without a chunk, the next node is asked too. */
    static final long HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final EntryClient client;
    private final EntryHeader header;
    private final byte[] inlineValue;

    /** In order of preference. The node that sent the last chunk is first. */
    private final List<Endpoint> sources;

    EntryReader(EntryClient client, EntryHeader header, byte[] inlineValue, List<Endpoint> sources) {
        this.client = client;
        this.header = header;
        this.inlineValue = inlineValue;
        this.sources = sources;
    }

    public EntryHeader getHeader() {
        return header;
    }

    /** Lends the chunk at {@code offset} to {@code callback}, or passes null if no node has it anymore. */
    public void readChunk(long offset, Consumer<@Nullable Payload> callback) {
        if (header.isInline()) {
            callback.accept(new Payload(inlineValue));
        } else {
            new ChunkRead(offset, callback).askNextSource();
        }
    }

    /** Reads the whole value into memory, which the caller has reserved. Passes null if no node has it anymore. */
    void readValue(Consumer<byte @Nullable []> callback) {
        readFromOffset(new byte[Math.toIntExact(header.size())], 0, callback);
    }

    private void readFromOffset(byte[] value, int offset, Consumer<byte @Nullable []> callback) {
        readChunk(offset, chunk -> {
            if (chunk == null) {
                callback.accept(null);
                return;
            }
            chunk.copyTo(0, MemorySegment.ofArray(value), offset, chunk.getLength());
            if (header.isLastChunk(offset)) {
                callback.accept(value);
            } else {
                readFromOffset(value, offset + chunk.getLength(), callback);
            }
        });
    }

    private final class ChunkRead {
        private final long offset;
        private final Consumer<@Nullable Payload> callback;
        private final Deque<Endpoint> unaskedSources = new ArrayDeque<>(sources);
        private final long startNanos = client.loop().readNanos();
        private EventLoop.Timer hedgeTimer = () -> {};
        private int pendingCount;
        private boolean isFinished;

        ChunkRead(long offset, Consumer<@Nullable Payload> callback) {
            this.offset = offset;
            this.callback = callback;
        }

        void askNextSource() {
            if (unaskedSources.isEmpty()) {
                addNewHolders();
            }
            Endpoint source = unaskedSources.pollFirst();
            if (source != null) {
                pendingCount++;
                hedgeTimer = client.loop().schedule(HEDGE_DELAY_NANOS, this::askNextSource);
                sendRequest(source);
            } else if (pendingCount == 0) {
                callback.accept(null);
            }
        }

        /** The nodes that the lookup knew may have handed the entry over since. */
        private void addNewHolders() {
            for (NodeInfo node :
                    client.placement().listPossibleHolders(header.id().key())) {
                if (client.placement().isResponsive(node) && !sources.contains(node.endpoint())) {
                    sources.add(node.endpoint());
                    unaskedSources.add(node.endpoint());
                }
            }
        }

        private void sendRequest(Endpoint source) {
            if (!isFinished) {
                client.transport()
                        .sendRequest(
                                source,
                                Lane.BULK,
                                new ReadEntryChunk(header.id(), offset),
                                TIMEOUT_NANOS,
                                response -> handleResponse(source, response));
            }
        }

        private void handleResponse(Endpoint source, Response response) {
            if (isFinished) {
                return;
            }
            if (response instanceof Response.Failure failure
                    && failure.code() == ErrorCode.OVERLOADED
                    && client.loop().readNanos() - startNanos < TIMEOUT_NANOS) {
                // The node still has the value, and a download that has begun cannot become a miss.
                client.loop().schedule(HEDGE_DELAY_NANOS, () -> sendRequest(source));
                return;
            }
            pendingCount--;
            hedgeTimer.cancel();
            if (response instanceof Response.Entry entry) {
                isFinished = true;
                sources.remove(source);
                sources.addFirst(source);
                client.traffic()
                        .reads()
                        .recordRequest(
                                entry.payload().getLength(), client.loop().readNanos() - startNanos);
                callback.accept(entry.payload());
            } else {
                askNextSource();
            }
        }
    }
}
