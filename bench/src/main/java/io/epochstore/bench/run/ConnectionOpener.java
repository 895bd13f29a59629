package io.epochstore.bench.run;

import io.epochstore.bench.load.ClosedLoop;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Opens the connections of the separate clients on one loop, a few at a time. Real clients have a CPU each for their TLS
 * handshakes, but a generator that had to do all of them in the first seconds of the load would fall behind schedule.
 */
record ConnectionOpener(EventLoop loop, List<Transport> transports) {
    private static final int CONCURRENCY = 16;
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Pings each of {@code endpoints} through each transport, and counts the pings without an answer in {@code failureCount}. */
    CompletableFuture<?> pingEndpoints(List<Endpoint> endpoints, LongAdder failureCount) {
        Iterator<Integer> pairIndexes =
                IntStream.range(0, transports.size() * endpoints.size()).iterator();
        // Without the offset, all generators would start at the same node.
        int endpointOffset = ThreadLocalRandom.current().nextInt(endpoints.size());
        return ClosedLoop.startTasks(loop, pairIndexes, CONCURRENCY, (pairIndex, onDone) -> {
            Transport transport = transports.get(pairIndex / endpoints.size());
            Endpoint endpoint = endpoints.get((pairIndex + endpointOffset) % endpoints.size());
            transport.sendRequest(endpoint, Lane.INTERACTIVE, new Request.Ping(), TIMEOUT_NANOS, response -> {
                if (response instanceof Response.Failure) {
                    failureCount.increment();
                }
                onDone.run();
            });
        });
    }
}
