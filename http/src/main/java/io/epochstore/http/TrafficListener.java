package io.epochstore.http;

/** Told of each response, and of each piece of a request's or response's body as it passes. Called on the connection's loop. */
public interface TrafficListener {
    /** {@code requestCount} is 1 once for each exchange that gets a response, and otherwise 0. */
    void recordTraffic(HttpExchange exchange, int requestCount, int byteCount);
}
