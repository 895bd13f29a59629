package io.epochstore.node.gateway;

import io.epochstore.client.Failed;
import io.epochstore.client.GetResult;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.http.HttpExchange;
import io.epochstore.node.service.BlobService;
import io.epochstore.node.service.ByteRange;
import io.epochstore.node.service.Download;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The response to one read of a blob. The head waits for the first chunk, so that an early failure still gets an error status.
 * A later one closes the connection short of {@code Content-Length}; that includes damage, since a download
 * withholds the last chunk until the whole blob is verified.
 */
final class BlobResponse implements Download.Listener {
    private static final String IMMUTABLE = "max-age=31536000, immutable";

    private final DownloadHandler handler;
    private final Digest digest;
    private final Preconditions preconditions;
    private final @Nullable ByteRange range;
    private HttpExchange exchange;
    private @Nullable Download download;
    private long blobSize;
    private long length;
    private boolean hasContent;
    private boolean isMoving;

    BlobResponse(DownloadHandler handler, HttpExchange exchange, Digest digest) {
        this.handler = handler;
        this.exchange = exchange;
        this.digest = digest;
        preconditions = new Preconditions(exchange, digest);
        range = preconditions.findRange();
    }

    /** With a {@code size}, an unconditional {@code HEAD} asks no replica. rclone silently omits a file whose {@code HEAD} fails. */
    void start(long size) {
        BlobService service = handler.services().apply(exchange);
        if (!omitsContent()) {
            download = service.createDownload(digest, Objects.requireNonNullElse(range, ByteRange.WHOLE), size, this);
            exchange.addCompletionListener(this::cancelDownload);
            download.start();
        } else if (size == Download.UNKNOWN_SIZE
                || preconditions.failsIfMatch()
                || preconditions.failsIfNoneMatch()
                || service.isPurged(digest)) {
            service.readSize(digest, result -> dispatchResult(result, this::sendWithoutContent));
        } else {
            sendWithoutContent(size);
        }
    }

    @Override
    public boolean moveToBulkLoop(Consumer<BlobService> continuation) {
        isMoving = true;
        boolean hasMoved = exchange.moveToBulkLoop(movedExchange -> {
            isMoving = false;
            exchange = movedExchange;
            exchange.addCompletionListener(this::cancelDownload);
            continuation.accept(handler.services().apply(exchange));
        });
        // After a move, this object belongs to the other thread.
        if (!hasMoved) {
            isMoving = false;
        }
        return hasMoved;
    }

    /** A client resumes a truncated range, also one that covers the blob. */
    @Override
    public boolean needsVerifiedChunks() {
        return range != null;
    }

    @Override
    public void beginBlob(long size) {
        blobSize = size;
        length = range == null ? size : range.getLength(size);
    }

    @Override
    public void writeChunk(Payload content, Runnable onWritten) {
        boolean isFirstChunk = !hasContent;
        hasContent = true;
        if (length <= Limits.MAX_INLINE_BYTES && content.getLength() == length) {
            exchange.sendBytes(prepareHead(), HttpHeaderValues.APPLICATION_OCTET_STREAM, content.toArray());
            onWritten.run();
            return;
        }

        if (isFirstChunk) {
            exchange.beginResponse(prepareHead(), length);
        }
        exchange.writeContent(content, onWritten);
    }

    @Override
    public void handleResult(GetResult result) {
        dispatchResult(result, _ -> endResponse());
    }

    private boolean omitsContent() {
        return exchange.getMethod().equals(HttpMethod.HEAD)
                || preconditions.failsIfMatch()
                || preconditions.failsIfNoneMatch();
    }

    /** A move completes the exchange of the former loop. */
    private void cancelDownload() {
        if (!isMoving) {
            Objects.requireNonNull(download).cancel();
        }
    }

    private void dispatchResult(GetResult result, LongConsumer onFound) {
        switch (result) {
            case GetResult.Found found -> onFound.accept(found.size());
            case GetResult.NotFound _ ->
                exchange.sendError(HttpResponseStatus.NOT_FOUND, "NOT_FOUND", "no blob has the digest " + digest);
            case Failed failure -> exchange.sendFailure(ApiErrors.convertFailure(failure));
        }
    }

    private void sendWithoutContent(long size) {
        if (preconditions.failsIfMatch()) {
            exchange.sendFailure(preconditions.createFailure("If-Match"));
        } else if (preconditions.failsIfNoneMatch()) {
            setCacheHeaders();
            exchange.sendHead(HttpResponseStatus.NOT_MODIFIED, size);
        } else {
            setContentHeaders();
            exchange.sendHead(HttpResponseStatus.OK, size);
        }
    }

    private void endResponse() {
        if (hasContent) {
            exchange.endResponse();
        } else if (range == null || range.start() < 0) {
            // A suffix of the empty blob is satisfiable (RFC 9110, section 14.1.1), but Content-Range cannot express
            // it.
            setContentHeaders();
            exchange.sendEmpty(HttpResponseStatus.OK);
        } else {
            exchange.setHeader(HttpHeaderNames.CONTENT_RANGE, "bytes */" + blobSize)
                    .sendError(
                            HttpResponseStatus.REQUESTED_RANGE_NOT_SATISFIABLE,
                            "RANGE_NOT_SATISFIABLE",
                            "the range selects no byte of the blob, whose size is " + blobSize);
        }
    }

    private HttpResponseStatus prepareHead() {
        setContentHeaders();
        if (range == null) {
            return HttpResponseStatus.OK;
        }
        long offset = range.getOffset(blobSize);
        exchange.setHeader(
                HttpHeaderNames.CONTENT_RANGE, "bytes " + offset + "-" + (offset + length - 1) + "/" + blobSize);
        return HttpResponseStatus.PARTIAL_CONTENT;
    }

    private void setContentHeaders() {
        setCacheHeaders();
        exchange.setHeader(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_OCTET_STREAM)
                .setHeader(HttpHeaderNames.ACCEPT_RANGES, HttpHeaderValues.BYTES);
    }

    private void setCacheHeaders() {
        exchange.setHeader(HttpHeaderNames.ETAG, preconditions.entityTag())
                .setHeader(HttpHeaderNames.CACHE_CONTROL, handler.isPrivate() ? "private, " + IMMUTABLE : IMMUTABLE);
    }
}
