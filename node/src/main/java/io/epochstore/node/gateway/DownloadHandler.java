package io.epochstore.node.gateway;

import io.epochstore.core.Digest;
import io.epochstore.http.HttpExchange;
import io.epochstore.http.HttpHandler;
import io.epochstore.node.service.BlobService;
import io.epochstore.node.service.Download;
import java.util.function.Function;

/**
 * {@code GET} and {@code HEAD /cas/SHA256}.
 *
 * @param services returns the service of an exchange's loop
 * @param isPrivate whether reads need a token, so that a shared cache must not keep the blobs
 */
record DownloadHandler(Function<HttpExchange, BlobService> services, boolean isPrivate) implements HttpHandler {
    @Override
    public void handleExchange(HttpExchange exchange) {
        sendBlob(exchange, ApiErrors.parseDigest(exchange.getPathParameter("digest")), Download.UNKNOWN_SIZE);
    }

    /** {@code size} is the one that a tree records, or {@link Download#UNKNOWN_SIZE}. */
    void sendBlob(HttpExchange exchange, Digest digest, long size) {
        new BlobResponse(this, exchange, digest).start(size);
    }
}
