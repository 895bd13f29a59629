package io.epochstore.node.gateway;

import io.epochstore.core.runtime.EventLoop;
import io.epochstore.http.HttpExchange;

/** Moves slow steps of a handler off the loop. */
final class WorkerSteps {
    private WorkerSteps() {}

    /** Runs {@code step} on a worker thread. An exception becomes the exchange's response. */
    static void runOffLoop(EventLoop loop, HttpExchange exchange, Runnable step) {
        loop.offload(
                () -> {
                    exchange.runGuarded(step);
                    return exchange;
                },
                _ -> {});
    }
}
