package io.epochstore.http;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;

/** Serves a registry in the Prometheus text format. The gauges are read on the calling thread. */
public record MetricsHandler(PrometheusMeterRegistry registry) implements HttpHandler {
    private static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    @Override
    public void handleExchange(HttpExchange exchange) {
        exchange.sendBytes(
                HttpResponseStatus.OK, CONTENT_TYPE, registry.scrape().getBytes(StandardCharsets.UTF_8));
    }
}
