package io.epochstore.node.gateway;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import io.epochstore.client.Failed;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.admission.MemoryAccount;
import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.core.admission.Priority;
import io.epochstore.core.message.EntryHeader;
import io.epochstore.http.AccessPolicy;
import io.epochstore.http.HttpException;
import io.epochstore.http.HttpExchange;
import io.epochstore.http.Router;
import io.epochstore.node.cache.ActionCache;
import io.epochstore.node.cache.EntryClient;
import io.epochstore.node.cache.EntryKeys;
import io.epochstore.node.cache.EntryReader;
import io.epochstore.node.cache.EntryWriter;
import io.epochstore.node.service.TransferMemory;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** {@code /ac/SHA256} for Bazel, and {@code /cache/KEY} for ccache, sccache and Gradle. */
record EntryHandler(EntryClient entries, ActionCache actions, MemoryBudget budget) {
    private static final String ACTION_PATTERN = "/ac/{digest}";
    private static final String ENTRY_PREFIX = "/cache/";
    private static final String ENTRY_PATTERN = ENTRY_PREFIX + "{key*}";
    private static final int MAX_KEY_BYTES = 1024;

    /** One chunk, and the read that completes it or the piece that TLS has copied. */
    private static final int TRANSFER_BYTES = EntryHeader.CHUNK_BYTES + Limits.MAX_INLINE_BYTES;

    void addRoutes(Router router, AccessPolicy readPolicy, AccessPolicy writePolicy) {
        for (String prefix : NamespacePath.PATTERN_PREFIXES) {
            router.addRoute(GET, prefix + ACTION_PATTERN, readPolicy, 0, this::handleActionGet)
                    .addRoute(
                            PUT,
                            prefix + ACTION_PATTERN,
                            writePolicy,
                            ActionCache.MAX_VALUE_BYTES,
                            this::handleActionPut);
        }
        router.addRoute(GET, ENTRY_PATTERN, readPolicy, 0, this::handleGet)
                .addStreamingRoute(PUT, ENTRY_PATTERN, writePolicy, this::handlePut)
                .addRoute(DELETE, ENTRY_PATTERN, writePolicy, 0, this::handleDelete)
                .addRoute(WebDav.PROPFIND, ENTRY_PATTERN, readPolicy, Limits.MAX_INLINE_BYTES, this::handlePropfind)
                .addRoute(WebDav.MKCOL, ENTRY_PATTERN, writePolicy, 0, WebDav::handleMkcol);
    }

    /** A value is replaceable, and its bytes are the writer's: no proxy may keep it, and no browser may interpret it. */
    static HttpExchange setValueHeaders(HttpExchange exchange) {
        return exchange.setHeader(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_OCTET_STREAM)
                .setHeader(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .setHeader("x-content-type-options", "nosniff");
    }

    static void sendMiss(HttpExchange exchange) {
        exchange.sendError(HttpResponseStatus.NOT_FOUND, "CACHE_MISS", "no cache entry at " + exchange.getPath());
    }

    /** Returns the callback of a write, which sends the response. The request keeps its memory until then. */
    static Consumer<@Nullable Failed> createResponder(HttpExchange exchange, HttpResponseStatus successStatus) {
        Runnable release = exchange.retainResources();
        return failure -> {
            if (failure == null) {
                exchange.sendEmpty(successStatus);
            } else {
                exchange.sendFailure(ApiErrors.convertFailure(failure));
            }
            release.run();
        };
    }

    private void handleActionGet(HttpExchange exchange) {
        actions.withNamespace(NamespacePath.getName(exchange))
                .getValue(
                        "",
                        ApiErrors.parseDigest(exchange.getPathParameter("digest")),
                        () -> exchange.getRemainingNanos(ActionCache.DEFAULT_CALLER_TIMEOUT_NANOS),
                        value -> {
                            if (value == null) {
                                sendMiss(exchange);
                            } else {
                                setValueHeaders(exchange)
                                        .sendBytes(
                                                HttpResponseStatus.OK,
                                                HttpHeaderValues.APPLICATION_OCTET_STREAM,
                                                value);
                            }
                        },
                        failure -> exchange.sendFailure(ApiErrors.convertFailure(failure)));
    }

    private void handleActionPut(HttpExchange exchange) {
        Preconditions.checkEntryWrite(exchange);
        Digest actionDigest = ApiErrors.parseDigest(exchange.getPathParameter("digest"));
        actions.withNamespace(NamespacePath.getName(exchange))
                .putValue("", actionDigest, exchange.getBody(), createResponder(exchange, HttpResponseStatus.CREATED));
    }

    private void handleGet(HttpExchange exchange) {
        entries.lookUpEntry(parseKey(exchange), reader -> {
            if (reader == null) {
                sendMiss(exchange);
            } else {
                exchange.runGuarded(() -> sendValue(exchange, reader));
            }
        });
    }

    private void sendValue(HttpExchange exchange, EntryReader reader) {
        long size = reader.getHeader().size();
        if (size == 0 || exchange.getMethod().equals(HEAD)) {
            setValueHeaders(exchange).sendHead(HttpResponseStatus.OK, size);
        } else if (size <= Limits.MAX_INLINE_BYTES) {
            new EntryResponse(exchange, reader).start();
        } else if (!exchange.moveToBulkLoop()) {
            reserveTransferMemory(exchange);
            new EntryResponse(exchange, reader).start();
        }
    }

    private void handlePut(HttpExchange exchange) {
        Preconditions.checkEntryWrite(exchange);
        Digest key = parseKey(exchange);
        long size = exchange.getContentLength();
        Failed excess = EntryWriter.findSizeExcess(size);
        if (excess != null) {
            throw ApiErrors.convertFailure(excess);
        }
        if (exchange.hasSmallBody()) {
            exchange.aggregateBody(
                    Limits.MAX_INLINE_BYTES,
                    _ -> entries.writeValue(
                            key, exchange.getBody(), createResponder(exchange, HttpResponseStatus.CREATED)));
        } else if (!exchange.moveToBulkLoop()) {
            reserveTransferMemory(exchange);
            exchange.readBody(new EntryReceiver(exchange, entries.createWriter(key, Math.max(0, size))));
        }
    }

    private void handleDelete(HttpExchange exchange) {
        Preconditions.checkEntryWrite(exchange);
        if (WebDav.isCollection(exchange)) {
            WebDav.refuseMemberAccess(exchange);
        } else {
            entries.deleteEntry(parseKey(exchange), createResponder(exchange, HttpResponseStatus.OK));
        }
    }

    private void handlePropfind(HttpExchange exchange) {
        if (WebDav.isCollection(exchange)) {
            WebDav.sendCollection(exchange);
            return;
        }
        entries.lookUpEntry(parseKey(exchange), reader -> {
            if (reader != null) {
                WebDav.sendResource(exchange, reader.getHeader());
            } else if (WebDav.requestsMembers(exchange)) {
                // The path may name a collection without its final slash.
                WebDav.refuseMemberAccess(exchange);
            } else {
                sendMiss(exchange);
            }
        });
    }

    /** Throws {@link HttpException} instead of waiting, since slow transfers may hold their memory for hours. */
    private void reserveTransferMemory(HttpExchange exchange) {
        MemoryAccount account = budget.openAccount(Priority.INTERACTIVE);
        exchange.addCompletionListener(account::close);
        Failed refusal = TransferMemory.reserveBase(budget, account, TRANSFER_BYTES);
        if (refusal != null) {
            throw ApiErrors.convertFailure(refusal);
        }
    }

    /** A key is any bytes. Latin-1 maps each to one character, so that invalid UTF-8 cannot make two keys equal. */
    private static Digest parseKey(HttpExchange exchange) {
        String name;
        try {
            name = URLDecoder.decode(
                    exchange.getPath().substring(ENTRY_PREFIX.length()).replace("+", "%2B"),
                    StandardCharsets.ISO_8859_1);
        } catch (IllegalArgumentException e) {
            throw HttpException.createInvalidRequest("invalid percent-encoding in the key: " + e.getMessage());
        }
        if (name.isEmpty() || name.length() > MAX_KEY_BYTES) {
            throw HttpException.createInvalidRequest(
                    "the key has %d bytes, expected 1 to %d".formatted(name.length(), MAX_KEY_BYTES));
        }
        return EntryKeys.computeNamedKey(name);
    }
}
