package io.epochstore.client;

import io.epochstore.client.routing.Route;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest.ExchangeWriteAge;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Lane;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Sends an {@link ExchangeWriteAge} to a blob's live replicas, and reports the highest age. A failure counts as 0. */
final class WriteAgeQuery {
    private final Consumer<Duration> callback;
    private int pendingCount = 1;
    private int maxAgeMillis;

    WriteAgeQuery(Consumer<Duration> callback) {
        this.callback = callback;
    }

    void start(OperationContext context, ExchangeWriteAge request) {
        Route route = context.router.findRoute(request.digest());
        if (route != null) {
            IntStream.range(0, ReplicaSet.SIZE).filter(route::isLive).forEach(index -> {
                pendingCount++;
                route.getPeer(index)
                        .sendRequest(
                                Lane.INTERACTIVE,
                                request,
                                ExchangeWriteAge.INTERVAL_NANOS,
                                response -> recordAge(response instanceof Response.WriteAge(int millis) ? millis : 0));
            });
        }
        recordAge(0);
    }

    private void recordAge(int ageMillis) {
        maxAgeMillis = Math.max(maxAgeMillis, ageMillis);
        if (--pendingCount == 0) {
            callback.accept(Duration.ofMillis(maxAgeMillis));
        }
    }
}
