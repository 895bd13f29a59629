package io.epochstore.node.gateway;

import io.epochstore.client.PutResult;
import io.epochstore.core.Payload;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.http.BodyConsumer;
import io.epochstore.http.HttpExchange;
import io.epochstore.node.service.BlobService;
import io.epochstore.node.service.Upload;
import io.epochstore.node.service.UploadRequest;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Passes a request body to an {@link Upload}, and that upload's flow control back to the connection. */
final class UploadReceiver implements BodyConsumer, Upload.Listener {
    private static final long RECHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final HttpExchange exchange;
    private final Consumer<PutResult> callback;
    private final Upload upload;
    private EventLoop.Timer timer = () -> {};

    /** Whether the write continues although the exchange has completed. */
    private boolean isDetached;

    UploadReceiver(
            EventLoop loop,
            BlobService service,
            HttpExchange exchange,
            UploadRequest request,
            Consumer<PutResult> callback) {
        this.loop = loop;
        this.exchange = exchange;
        this.callback = callback;
        upload = service.createUpload(request, this);
    }

    void start() {
        exchange.addCompletionListener(() -> {
            timer.cancel();
            if (!isDetached) {
                upload.cancel();
            }
        });
        upload.start();
    }

    @Override
    public void beginContent() {
        exchange.readBody(this);
    }

    @Override
    public void setPaused(boolean isPaused) {
        exchange.setBodyPaused(isPaused);
    }

    @Override
    public void acceptContent(ByteBuf content) {
        upload.writeContent(new Payload(List.of(content)));
    }

    @Override
    public void endBody() {
        LfsKeepAlive.startKeepAlive(exchange);
        if (LfsKeepAlive.needsEarlyResponse(exchange)) {
            timer = loop.schedule(LfsKeepAlive.INTERVAL.toNanos(), this::detachWrite);
        }
        upload.endContent();
    }

    @Override
    public void handleResult(PutResult result) {
        timer.cancel();
        if (!isDetached) {
            callback.accept(result);
        }
    }

    /** Git LFS obeys {@code Retry-After} only with this status. Its next batch request finds the object saved, or uploads it again. */
    private void detachWrite() {
        Duration remainingTime = upload.estimateRemainingTime();
        if (remainingTime == null) {
            timer = loop.schedule(RECHECK_NANOS, this::detachWrite);
            return;
        }
        isDetached = true;
        exchange.setHeader(HttpHeaderNames.RETRY_AFTER, remainingTime.toSeconds())
                .sendError(
                        HttpResponseStatus.TOO_MANY_REQUESTS,
                        "IN_PROGRESS",
                        "the object is not saved yet; retry in %d s".formatted(remainingTime.toSeconds()));
    }
}
