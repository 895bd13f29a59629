package io.epochstore.node.gateway;

import io.epochstore.client.PutResult;
import io.epochstore.core.Payload;
import io.epochstore.http.BodyConsumer;
import io.epochstore.http.HttpExchange;
import io.epochstore.node.service.BlobService;
import io.epochstore.node.service.Upload;
import io.epochstore.node.service.UploadRequest;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;

/** Passes a request body to an {@link Upload}, and that upload's flow control back to the connection. */
final class UploadReceiver implements BodyConsumer, Upload.Listener {
    private final HttpExchange exchange;
    private final Consumer<PutResult> callback;
    private final Upload upload;

    UploadReceiver(BlobService service, HttpExchange exchange, UploadRequest request, Consumer<PutResult> callback) {
        this.exchange = exchange;
        this.callback = callback;
        upload = service.createUpload(request, this);
    }

    void start() {
        if (LfsKeepAlive.isProxiedLfsClient(exchange)) {
            upload.makeDetachable();
        }
        exchange.addCompletionListener(upload::detach);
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
    public void expectContent(int byteCount) {
        exchange.expectBodyBytes(byteCount);
    }

    @Override
    public void acceptContent(ByteBuf content) {
        upload.writeContent(new Payload(List.of(content)));
    }

    @Override
    public void endBody() {
        LfsKeepAlive.startKeepAlive(exchange);
        upload.endContent();
    }

    @Override
    public void handleResult(PutResult result) {
        callback.accept(result);
    }
}
