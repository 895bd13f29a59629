package io.epochstore.node.gateway;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;

/** Counts the HTTP responses and the gRPC calls by method and status. Thread-safe. */
final class RequestCounters {
    record Key(String method, int statusCode) {}

    record GrpcKey(String method, String statusName) {}

    /** The time runs from the request's head to the response's head. */
    record Totals(LongAdder responseCount, LongAdder elapsedNanos) {}

    /** Any other method shares one label, so that clients cannot create time series. */
    private static final Set<HttpMethod> KNOWN_METHODS =
            Set.of(HttpMethod.GET, HttpMethod.HEAD, HttpMethod.PUT, HttpMethod.POST);

    private final Map<Key, Totals> totalsByKey = new ConcurrentHashMap<>();
    private final Map<GrpcKey, LongAdder> grpcCallCountsByKey = new ConcurrentHashMap<>();

    RequestCounters() {
        // Prometheus computes no rate from the first sample of a series, so those that alerts use start at 0.
        KNOWN_METHODS.forEach(method -> getTotals(method, HttpResponseStatus.SERVICE_UNAVAILABLE.code()));
        grpcCallCountsByKey.put(new GrpcKey("Read", "UNAVAILABLE"), new LongAdder());
    }

    void recordResponse(HttpMethod method, int statusCode, long elapsedNanos) {
        Totals totals = getTotals(method, statusCode);
        totals.responseCount().increment();
        totals.elapsedNanos().add(elapsedNanos);
    }

    void forEach(BiConsumer<Key, Totals> action) {
        totalsByKey.forEach(action);
    }

    void recordGrpcCall(String method, String statusName) {
        grpcCallCountsByKey
                .computeIfAbsent(new GrpcKey(method, statusName), _ -> new LongAdder())
                .increment();
    }

    void forEachGrpcCount(BiConsumer<GrpcKey, LongAdder> action) {
        grpcCallCountsByKey.forEach(action);
    }

    private Totals getTotals(HttpMethod method, int statusCode) {
        Key key = new Key(KNOWN_METHODS.contains(method) ? method.name() : "OTHER", statusCode);
        return totalsByKey.computeIfAbsent(key, _ -> new Totals(new LongAdder(), new LongAdder()));
    }
}
