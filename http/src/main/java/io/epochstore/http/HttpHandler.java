package io.epochstore.http;

/** Serves one route. */
@FunctionalInterface
public interface HttpHandler {
    /**
     * Called on the connection's loop, which it must not block. Sends exactly one response, now or later, or throws {@link
     * HttpException}.
     */
    void handleExchange(HttpExchange exchange);
}
