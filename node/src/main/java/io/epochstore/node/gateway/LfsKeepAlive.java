package io.epochstore.node.gateway;

import io.epochstore.http.HttpExchange;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.time.Duration;
import java.util.List;

/** Keeps a Git LFS client waiting while the node stores or verifies objects. By default it disconnects after 30 s without input. */
final class LfsKeepAlive {
    private static final Duration INTERVAL = Duration.ofSeconds(20);

    /** A proxy does not forward an incomplete head, and may take an interim response for the final one. */
    private static final List<String> PROXY_HEADERS =
            List.of("Via", "Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto");

    private LfsKeepAlive() {}

    /** Has no effect on other clients. Called on the exchange's loop. */
    static void startKeepAlive(HttpExchange exchange) {
        String userAgent = exchange.findHeader(HttpHeaderNames.USER_AGENT);
        if (userAgent != null
                && userAgent.startsWith("git-lfs/")
                && PROXY_HEADERS.stream().allMatch(name -> exchange.findHeader(name) == null)) {
            exchange.startProcessingResponse(INTERVAL);
        }
    }
}
