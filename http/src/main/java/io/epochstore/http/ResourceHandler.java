package io.epochstore.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** Serves one class path resource. A page may load scripts, styles and data only from its own origin. */
public final class ResourceHandler implements HttpHandler {
    private static final String CONTENT_SECURITY_POLICY =
            "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'";

    private final String contentType;
    private final byte[] content;

    /** Loads the resource {@code name}, which is resolved as by {@link Class#getResourceAsStream}. */
    public ResourceHandler(Class<?> owner, String name) {
        contentType = getContentType(name);
        try (InputStream input = owner.getResourceAsStream(name)) {
            content = Objects.requireNonNull(input, () -> "missing resource " + name)
                    .readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read resource " + name, e);
        }
    }

    @Override
    public void handleExchange(HttpExchange exchange) {
        exchange.setHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
                .setHeader("x-content-type-options", "nosniff")
                .setHeader(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_CACHE)
                .sendBytes(HttpResponseStatus.OK, contentType, content);
    }

    private static String getContentType(String name) {
        return switch (name.substring(name.lastIndexOf('.') + 1)) {
            case "html" -> "text/html; charset=utf-8";
            case "css" -> "text/css; charset=utf-8";
            case "js" -> "text/javascript; charset=utf-8";
            case "json" -> "application/json";
            case "yaml" -> "application/yaml";
            case "svg" -> "image/svg+xml";
            default -> "application/octet-stream";
        };
    }
}
