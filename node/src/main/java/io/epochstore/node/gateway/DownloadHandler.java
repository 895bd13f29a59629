package io.epochstore.node.gateway;

import io.epochstore.client.Failed;
import io.epochstore.client.GetResult;
import io.epochstore.client.ProtocolClient;
import io.epochstore.core.Digest;
import io.epochstore.http.HttpExchange;
import io.epochstore.http.HttpHandler;
import io.epochstore.http.MemoryBudget;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** {@code GET} and {@code HEAD /cas/SHA256}. */
record DownloadHandler(ProtocolClient client, MemoryBudget budget) implements HttpHandler {
    @Override
    public void handleExchange(HttpExchange exchange) {
        Digest digest = ApiErrors.parseDigest(exchange.getPathParameter("digest"));
        if (exchange.getMethod().equals(HttpMethod.HEAD)) {
            client.getSize(
                    digest,
                    result -> handleResult(
                            exchange, digest, result, size -> DownloadSink.sendHeadResponse(exchange, size)));
            return;
        }
        ByteRange range = ByteRange.parseHeader(exchange.findHeader(HttpHeaderNames.RANGE));
        if (range != null && range.isSuffix()) {
            client.getSize(
                    digest,
                    result -> handleResult(
                            exchange,
                            digest,
                            result,
                            size -> download(
                                    exchange, digest, new ByteRange(range.getOffset(size), range.getLength(size)))));
        } else {
            download(exchange, digest, range);
        }
    }

    private void download(HttpExchange exchange, Digest digest, @Nullable ByteRange range) {
        ByteRange bounds = range == null ? ByteRange.WHOLE : range;
        DownloadSink sink = new DownloadSink(exchange, range, budget);
        client.download(
                digest,
                bounds.start(),
                bounds.maxLength(),
                sink,
                result -> handleResult(exchange, digest, result, _ -> sink.endResponse()));
    }

    private static void handleResult(HttpExchange exchange, Digest digest, GetResult result, LongConsumer onFound) {
        switch (result) {
            case GetResult.Found found -> onFound.accept(found.size());
            case GetResult.NotFound _ ->
                exchange.sendError(HttpResponseStatus.NOT_FOUND, "NOT_FOUND", "no blob has the digest " + digest);
            case Failed failure -> exchange.sendFailure(ApiErrors.convertFailure(failure));
        }
    }
}
