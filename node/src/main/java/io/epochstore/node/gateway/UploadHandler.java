package io.epochstore.node.gateway;

import io.epochstore.client.BlobSource;
import io.epochstore.client.Evidence;
import io.epochstore.client.ExistenceResult;
import io.epochstore.client.Failed;
import io.epochstore.client.ProtocolClient;
import io.epochstore.client.PutResult;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.http.HttpException;
import io.epochstore.http.HttpExchange;
import io.epochstore.http.MemoryBudget;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * {@code PUT /cas/SHA256} and {@code POST /cas}. The whole body is received and hashed before any replica sees it, so a
 * truncated or wrong upload stores nothing, and a write can be repeated on other replicas after an epoch change.
 */
record UploadHandler(EventLoop loop, ProtocolClient client, SpoolDirectory spool, MemoryBudget budget) {
    /** A larger body, or one of unknown size, goes through a spool file. */
    private static final int MAX_IN_MEMORY_BYTES = 4 << 20;

    /** Two chunks while the body arrives, and one for each replica afterwards. */
    private static final int SPOOLED_UPLOAD_BYTES = ReplicaSet.SIZE * Limits.CHUNK_BYTES;

    /** The JDK's client waits 5 s for {@code 100 Continue}, and takes a later one for the final response. */
    private static final long MAX_CONTINUE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final Pattern EPOCH_SYNTAX = Pattern.compile("\\d{1,18}");

    record PostResponse(String digest, long size) {}

    void handlePut(HttpExchange exchange) {
        Digest digest = ApiErrors.parseDigest(exchange.getPathParameter("digest"));
        Long epoch = parseEpochHeader(exchange);
        SpoolingReceiver.checkSize(exchange.getContentLength());
        if (exchange.expectsContinue() && epoch == null) {
            receivePutUnlessSaved(exchange, digest);
        } else {
            receivePut(exchange, digest, epoch);
        }
    }

    void handlePost(HttpExchange exchange) {
        checkContentType(exchange);
        Long epoch = parseEpochHeader(exchange);
        SpoolingReceiver.checkSize(exchange.getContentLength());
        receiveBlob(
                exchange,
                (digest, source) -> writeBlob(
                        exchange,
                        digest,
                        source,
                        epoch,
                        saved -> exchange.setHeader(HttpHeaderNames.LOCATION, "/cas/" + digest)
                                .sendJson(
                                        HttpResponseStatus.CREATED,
                                        new PostResponse(digest.toString(), saved.size()))));
    }

    /** The caller may delete its file after a 200, so the body is skipped only for verified copies. */
    private void receivePutUnlessSaved(HttpExchange exchange, Digest digest) {
        AtomicBoolean isDecided = new AtomicBoolean();
        Consumer<Boolean> decision = isSaved -> {
            if (isDecided.getAndSet(true)) {
                return;
            }
            if (isSaved) {
                exchange.sendEmpty(HttpResponseStatus.OK);
            } else {
                exchange.runGuarded(() -> receivePut(exchange, digest, null));
            }
        };
        EventLoop.Timer timer = loop.schedule(MAX_CONTINUE_DELAY_NANOS, () -> decision.accept(false));
        client.findMissing(List.of(digest), Evidence.CONTENT, result -> {
            timer.cancel();
            decision.accept(result instanceof ExistenceResult.Checked checked
                    && checked.missing().isEmpty());
        });
    }

    private void receivePut(HttpExchange exchange, Digest expectedDigest, @Nullable Long epoch) {
        receiveBlob(exchange, (digest, source) -> {
            if (digest.equals(expectedDigest)) {
                writeBlob(
                        exchange,
                        digest,
                        source,
                        epoch,
                        saved -> exchange.sendEmpty(
                                saved.wasAlreadySaved() ? HttpResponseStatus.OK : HttpResponseStatus.CREATED));
            } else {
                source.close();
                String message = "the SHA-256 of the body (%d bytes) is %s, expected %s"
                        .formatted(source.getSize(), digest, expectedDigest);
                exchange.sendFailure(ApiErrors.convertFailure(new Failed(ErrorCode.DIGEST_MISMATCH, message)));
            }
        });
    }

    /** Passes the body and its digest to {@code onReceived}, which owns the source. */
    private void receiveBlob(HttpExchange exchange, BiConsumer<Digest, BlobSource> onReceived) {
        long size = exchange.getContentLength();
        if (size < 0 || size > MAX_IN_MEMORY_BYTES) {
            budget.reserve(
                    exchange,
                    SPOOLED_UPLOAD_BYTES,
                    () -> new SpoolingReceiver(loop, spool, exchange, onReceived).start());
        } else if (size > Limits.MAX_INLINE_BYTES) {
            budget.reserve(exchange, size, () -> exchange.readBody(new ArrayReceiver(loop, (int) size, onReceived)));
        } else {
            exchange.readBody(new ArrayReceiver(loop, (int) size, onReceived));
        }
    }

    private void writeBlob(
            HttpExchange exchange,
            Digest digest,
            BlobSource source,
            @Nullable Long epoch,
            Consumer<PutResult.Saved> onSaved) {
        if (exchange.isComplete()) {
            source.close();
            return;
        }
        Runnable release = exchange.retainResources();
        Consumer<PutResult> callback = result -> {
            release.run();
            switch (result) {
                case PutResult.Saved saved -> onSaved.accept(saved);
                case Failed failure -> exchange.sendFailure(ApiErrors.convertFailure(failure));
            }
        };
        if (epoch == null) {
            client.put(digest, source, callback);
        } else {
            client.putAtEpoch(epoch, digest, source, callback);
        }
    }

    /** A POST names no digest, so nothing else would detect that the body is a form around the caller's file. */
    private static void checkContentType(HttpExchange exchange) {
        for (String contentType : exchange.listHeaderValues(HttpHeaderNames.CONTENT_TYPE)) {
            if (contentType.toLowerCase(Locale.ROOT).contains("multipart/")) {
                throw HttpException.createInvalidRequest(
                        "Content-Type '%.80s' is not supported, expected the blob itself as the body"
                                .formatted(contentType));
            }
        }
    }

    private static @Nullable Long parseEpochHeader(HttpExchange exchange) {
        String text = exchange.findHeader(Gateway.EPOCH_HEADER);
        if (text == null) {
            return null;
        }
        if (!EPOCH_SYNTAX.matcher(text).matches()) {
            throw HttpException.createInvalidRequest(
                    "invalid %s '%s', expected a non-negative integer".formatted(Gateway.EPOCH_HEADER, text));
        }
        return Long.valueOf(text);
    }
}
