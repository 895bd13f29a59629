package io.epochstore.node.gateway;

import io.epochstore.core.runtime.EventLoop;
import io.epochstore.http.HttpExchange;
import java.util.function.Supplier;

/**
 * An exchange whose CPU-bound steps run on a worker thread. It keeps its memory reservation and its connection's slot until
 * the last step has ended, also if the client disconnects. Confined to the connection's loop.
 */
final class OffLoopExchange {
    private final EventLoop loop;
    private final HttpExchange exchange;
    private final Runnable release;

    OffLoopExchange(EventLoop loop, HttpExchange exchange) {
        this.loop = loop;
        this.exchange = exchange;
        release = exchange.retainResources();
    }

    /** Runs {@code step} on a worker thread, and then what it returns on the loop. An exception ends the exchange, and a completed exchange skips the step. */
    void runStep(Supplier<Runnable> step) {
        loop.<Runnable>offload(
                () -> {
                    try {
                        return exchange.isComplete() ? release : step.get();
                    } catch (RuntimeException | LinkageError e) {
                        exchange.sendFailure(e);
                        return release;
                    }
                },
                Runnable::run);
    }

    /** Runs {@code step}, which sends the response, on a worker thread. */
    void runLastStep(Runnable step) {
        runStep(() -> {
            step.run();
            return release;
        });
    }

    /** As {@link #runStep}, for a step that no other follows. What it returns runs guarded. */
    void runFinalStep(Supplier<Runnable> step) {
        runStep(() -> {
            Runnable continuation = step.get();
            return () -> {
                release.run();
                exchange.runGuarded(continuation);
            };
        });
    }
}
