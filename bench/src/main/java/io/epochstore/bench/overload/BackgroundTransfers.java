package io.epochstore.bench.overload;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.load.ClientInstance;
import io.epochstore.bench.load.ClosedLoop;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Clients that each run one transfer after another until they are stopped. */
final class BackgroundTransfers {
    private final List<CompletableFuture<?>> completions = new ArrayList<>();
    private final AtomicInteger successCount = new AtomicInteger();
    private final AtomicInteger failureCount = new AtomicInteger();
    private volatile boolean isStopped;

    /**
     * Starts {@code clients} at even intervals within {@code rampSeconds}.
     *
     * @param transfer passes to its second argument whether it succeeded
     */
    void startClients(
            List<ClientInstance> clients, int rampSeconds, BiConsumer<ClientInstance, Consumer<Boolean>> transfer) {
        for (int index = 0; index < clients.size(); index++) {
            ClientInstance client = clients.get(index);
            long delayNanos = RunClock.toNanos(rampSeconds) * index / clients.size();
            Executor delayedLoop =
                    task -> client.loop().execute(() -> client.loop().schedule(delayNanos, task));
            Iterator<ClientInstance> repetitions =
                    Stream.generate(() -> client).takeWhile(_ -> !isStopped).iterator();
            completions.add(ClosedLoop.startTasks(
                    delayedLoop,
                    repetitions,
                    1,
                    (_, onDone) -> transfer.accept(client, isOk -> {
                        (isOk ? successCount : failureCount).incrementAndGet();
                        onDone.run();
                    })));
        }
    }

    /** Starts no further transfer. */
    void stopClients() {
        isStopped = true;
    }

    /** Waits for the transfers in progress. A server that protects other clients by failing these misses the target. */
    void recordOutcomes(String period, ScenarioRecorder recorder) {
        ClosedLoop.waitForAll(completions);
        recorder.addFigure(period + "_completed_transfers", successCount.get());
        recorder.addTarget(Target.requireAtMost(period + "_failed_transfers", failureCount.get(), 0));
    }
}
