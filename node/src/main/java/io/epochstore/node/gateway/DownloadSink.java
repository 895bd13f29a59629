package io.epochstore.node.gateway;

import io.epochstore.client.BlobSink;
import io.epochstore.client.Failed;
import io.epochstore.core.Limits;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.http.HttpExchange;
import io.epochstore.http.MemoryBudget;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a download to its HTTP response, one chunk at a time. The head waits for the first chunk, so that an early failure
 * still gets an error status. A later one closes the connection short of {@code Content-Length}; that includes a digest
 * mismatch, since the client withholds the last chunk until it has verified the blob.
 */
final class DownloadSink implements BlobSink {
    private static final Failed CLIENT_GONE = new Failed(ErrorCode.UNREACHABLE, "the HTTP exchange has ended");

    private final HttpExchange exchange;
    private final @Nullable ByteRange range;
    private final MemoryBudget budget;
    private long blobSize;
    private long length;
    private boolean hasContent;

    /** The download's callback while it waits for memory or for the socket. */
    private @Nullable Consumer<@Nullable Failed> pendingCallback;

    DownloadSink(HttpExchange exchange, @Nullable ByteRange range, MemoryBudget budget) {
        this.exchange = exchange;
        this.range = range;
        this.budget = budget;
    }

    static void sendHeadResponse(HttpExchange exchange, long blobSize) {
        setContentHeaders(exchange);
        exchange.beginResponse(HttpResponseStatus.OK, blobSize);
        exchange.endResponse();
    }

    @Override
    public void beginBlob(long size) {
        blobSize = size;
        length = range == null ? size : range.getLength(size);
    }

    @Override
    public void awaitCapacity(Consumer<@Nullable Failed> callback) {
        if (length <= Limits.MAX_INLINE_BYTES) {
            callback.accept(null);
            return;
        }
        pendingCallback = callback;
        exchange.addCompletionListener(() -> resumeDownload(CLIENT_GONE));
        budget.reserve(exchange, Math.min(length, Limits.CHUNK_BYTES), () -> resumeDownload(null));
    }

    @Override
    public void writeChunk(byte[] bytes, Consumer<@Nullable Failed> callback) {
        if (exchange.isComplete()) {
            callback.accept(CLIENT_GONE);
            return;
        }
        boolean isFirstChunk = !hasContent;
        hasContent = true;
        if (length <= Limits.MAX_INLINE_BYTES) {
            exchange.sendBytes(prepareHead(), HttpHeaderValues.APPLICATION_OCTET_STREAM, bytes);
            callback.accept(null);
            return;
        }
        pendingCallback = callback;
        if (isFirstChunk) {
            exchange.beginResponse(prepareHead(), length);
        }
        exchange.writeContent(bytes, () -> resumeDownload(null));
    }

    /** Called once the download has succeeded. */
    void endResponse() {
        if (hasContent) {
            exchange.endResponse();
        } else if (range == null) {
            exchange.sendEmpty(prepareHead());
        } else {
            exchange.setHeader(HttpHeaderNames.CONTENT_RANGE, "bytes */" + blobSize)
                    .sendError(
                            HttpResponseStatus.REQUESTED_RANGE_NOT_SATISFIABLE,
                            "RANGE_NOT_SATISFIABLE",
                            "the range selects no byte of the blob, whose size is " + blobSize);
        }
    }

    private void resumeDownload(@Nullable Failed failure) {
        Consumer<@Nullable Failed> callback = pendingCallback;
        pendingCallback = null;
        if (callback != null) {
            callback.accept(failure);
        }
    }

    private HttpResponseStatus prepareHead() {
        setContentHeaders(exchange);
        if (range == null) {
            return HttpResponseStatus.OK;
        }
        exchange.setHeader(
                HttpHeaderNames.CONTENT_RANGE,
                "bytes " + range.start() + "-" + (range.start() + length - 1) + "/" + blobSize);
        return HttpResponseStatus.PARTIAL_CONTENT;
    }

    private static void setContentHeaders(HttpExchange exchange) {
        exchange.setHeader(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_OCTET_STREAM)
                .setHeader(HttpHeaderNames.ACCEPT_RANGES, HttpHeaderValues.BYTES);
    }
}
