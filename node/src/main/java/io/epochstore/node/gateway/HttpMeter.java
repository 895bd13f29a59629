package io.epochstore.node.gateway;

import io.epochstore.core.Digest;
import io.epochstore.core.message.ClientIdentity;
import io.epochstore.http.HttpExchange;
import io.epochstore.http.TrafficListener;
import io.epochstore.node.diagnostics.LoadMeter;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Samples the HTTP traffic, refused requests included. A client is an address and a {@code User-Agent}. */
record HttpMeter(LoadMeter load) implements TrafficListener {
    private static final Pattern BLOB_PATH = Pattern.compile("/cas/(\\p{XDigit}{64})$");

    @Override
    public void recordTraffic(HttpExchange exchange, int requestCount, int byteCount) {
        double probability = load.drawSample(requestCount, byteCount);
        if (probability > 0) {
            String userAgent = Objects.requireNonNullElse(exchange.findHeader(HttpHeaderNames.USER_AGENT), "");
            Matcher path = BLOB_PATH.matcher(exchange.getPath());
            load.recordSample(
                    probability,
                    new ClientIdentity("http", exchange.getClientAddress(), userAgent),
                    path.find() ? Digest.parse(path.group(1)) : null,
                    requestCount,
                    byteCount);
        }
    }
}
