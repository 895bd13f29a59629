package io.epochstore.bench.load;

import io.epochstore.common.Polling;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Runs a task for each item on a loop, with a limited number of tasks in progress. */
public final class ClosedLoop<T> {
    private static final int MIN_ADAPTIVE_CONCURRENCY = 8;

    /** Half of the time after which an HTTP attempt gives up its connection. */
    private static final long PROMPT_NANOS = 200_000_000;

    private final Iterator<T> items;
    private final int concurrency;
    private final boolean isAdaptive;
    private final BiConsumer<T, Runnable> task;
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    private final Runnable onTaskDone = this::finishTask;
    private double concurrencyLimit;
    private int runningCount;
    private boolean isStarting;

    private ClosedLoop(Iterator<T> items, int concurrency, boolean isAdaptive, BiConsumer<T, Runnable> task) {
        this.items = items;
        this.concurrency = concurrency;
        this.task = task;
        this.isAdaptive = isAdaptive;
        concurrencyLimit = isAdaptive ? Math.min(concurrency, MIN_ADAPTIVE_CONCURRENCY) : concurrency;
    }

    /**
     * Starts the tasks, and returns a future that completes when all are done.
     *
     * @param task runs its second argument once, on the loop, when it is done
     */
    public static <T> CompletableFuture<?> startTasks(
            Executor loop, Iterator<T> items, int concurrency, BiConsumer<T, Runnable> task) {
        return startTasks(loop, items, concurrency, false, task);
    }

    /**
     * As the other method. With {@code isAdaptive} it starts with few tasks, and goes up to {@code concurrency} only while they are prompt.
     * That is for tasks with a connection each: new JVMs cannot do thousands of TLS handshakes within an attempt's timeout.
     */
    public static <T> CompletableFuture<?> startTasks(
            Executor loop, Iterator<T> items, int concurrency, boolean isAdaptive, BiConsumer<T, Runnable> task) {
        ClosedLoop<T> closedLoop = new ClosedLoop<>(items, concurrency, isAdaptive, task);
        loop.execute(closedLoop::startMoreTasks);
        return closedLoop.completion;
    }

    /** Calls {@code starter} with each index below {@code count}, and then waits for all of its futures. */
    public static void runInParallel(int count, IntFunction<CompletableFuture<?>> starter) {
        waitForAll(IntStream.range(0, count).mapToObj(starter).toList());
    }

    /** Waits for futures that never fail: an exception on a loop interrupts the waiting thread instead. */
    public static void waitForAll(List<? extends CompletableFuture<?>> futures) {
        try {
            CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                    .get();
        } catch (InterruptedException e) {
            throw Polling.convertInterrupt(e);
        } catch (ExecutionException e) {
            throw new IllegalStateException(e);
        }
    }

    private Runnable createTimedCompletion() {
        long startNanos = System.nanoTime();
        return () -> {
            double change = System.nanoTime() - startNanos <= PROMPT_NANOS ? 0.1 : -0.5;
            concurrencyLimit = Math.min(Math.max(concurrencyLimit + change, MIN_ADAPTIVE_CONCURRENCY), concurrency);
            finishTask();
        };
    }

    private void finishTask() {
        runningCount--;
        if (!isStarting) {
            startMoreTasks();
        }
    }

    private void startMoreTasks() {
        isStarting = true;
        while (runningCount < concurrencyLimit && items.hasNext()) {
            runningCount++;
            task.accept(items.next(), isAdaptive ? createTimedCompletion() : onTaskDone);
        }
        isStarting = false;
        if (runningCount == 0) {
            completion.complete(true);
        }
    }
}
