package io.epochstore.node.gateway;

import io.epochstore.core.Digest;
import io.epochstore.http.HttpException;
import io.epochstore.http.HttpExchange;
import io.epochstore.node.service.ByteRange;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The conditional headers of a request for one blob (RFC 9110, section 13). Its entity tag is its digest. It has no
 * modification date, so the headers that compare dates are ignored.
 */
record Preconditions(HttpExchange exchange, String entityTag) {
    Preconditions(HttpExchange exchange, Digest digest) {
        this(exchange, formatEntityTag(digest));
    }

    static String formatEntityTag(Digest digest) {
        return "\"" + digest + "\"";
    }

    /**
     * Throws {@link HttpException} unless the conditions of a write hold for any cache entry. An entry has no entity tag, and its
     * existence cannot be tested atomically with the write.
     */
    static void checkEntryWrite(HttpExchange exchange) {
        if (streamTags(exchange, HttpHeaderNames.IF_MATCH).anyMatch("*"::equals)
                || streamTags(exchange, HttpHeaderNames.IF_NONE_MATCH).anyMatch("*"::equals)) {
            throw HttpException.createInvalidRequest(
                    "a write of a cache entry supports neither If-Match: * nor If-None-Match: *");
        }
        if (exchange.findHeader(HttpHeaderNames.IF_MATCH) != null) {
            throw createFailure("If-Match", "a cache entry, which has no entity tag");
        }
    }

    boolean hasIfMatch() {
        return exchange.findHeader(HttpHeaderNames.IF_MATCH) != null;
    }

    /** Whether {@code If-Match} is false even if the blob exists. */
    boolean failsIfMatch() {
        return hasIfMatch() && !containsTag(HttpHeaderNames.IF_MATCH, false);
    }

    /** Whether {@code If-None-Match} is false if the blob exists. */
    boolean failsIfNoneMatch() {
        return exchange.findHeader(HttpHeaderNames.IF_NONE_MATCH) != null
                && containsTag(HttpHeaderNames.IF_NONE_MATCH, true);
    }

    /** Returns the requested range, or null for the whole blob. */
    @Nullable
    ByteRange findRange() {
        String range = exchange.findHeader(HttpHeaderNames.RANGE);
        if (range == null) {
            return null;
        }
        String validator = exchange.findHeader(HttpHeaderNames.IF_RANGE);
        return validator == null || validator.equals(entityTag) ? RangeHeader.parseRange(range) : null;
    }

    HttpException createFailure(String headerName) {
        return createFailure(headerName, "the blob " + entityTag);
    }

    private static HttpException createFailure(String headerName, String resource) {
        return new HttpException(
                HttpResponseStatus.PRECONDITION_FAILED,
                "PRECONDITION_FAILED",
                "the condition %s is false for %s".formatted(headerName, resource));
    }

    private boolean containsTag(CharSequence headerName, boolean acceptsWeakTag) {
        return streamTags(exchange, headerName)
                .anyMatch(tag ->
                        tag.equals("*") || tag.equals(entityTag) || (acceptsWeakTag && tag.equals("W/" + entityTag)));
    }

    private static Stream<String> streamTags(HttpExchange exchange, CharSequence headerName) {
        return exchange.listHeaderValues(headerName).stream()
                .flatMap(value -> Arrays.stream(value.split(",", -1)))
                .map(String::strip);
    }
}
