package io.epochstore.bench.load;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.driver.BlobDriver;
import io.epochstore.bench.workload.Workload;
import io.epochstore.core.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;

/**
 * Offers a workload's phases through one client instance, on that instance's own loop. Operations start on schedule
 * whether or not earlier ones have finished, and latency counts from the intended start.
 */
public final class OpenLoop {
    /** The operations of one tick share their system calls. The wait for the tick counts as latency. */
    private static final long TICK_NANOS = 1_000_000;

    /** A backlog is started in slices, so that the loop reads answers in between. */
    private static final int MAX_OPERATIONS_PER_TICK = 512;

    private final EventLoop loop;
    private final RunClock clock;
    private final OperationRunner runner;
    private final ArrivalSchedule schedule;
    private final long answerTimeoutNanos;
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    private final Runnable tick = this::runTick;
    private long lastStartNanos;

    /** Creates the load of the instance at {@code localIndex} in {@code context}. */
    public OpenLoop(
            LoadContext context,
            int localIndex,
            Workload workload,
            double rateScale,
            RunClock clock,
            LoadRecorder recorder) {
        this.loop = context.instances().get(localIndex).loop();
        this.clock = clock;
        this.runner = new OperationRunner(context, localIndex, clock, recorder);
        this.schedule = new ArrivalSchedule(
                workload,
                rateScale / context.share().count(),
                new Share(localIndex, context.instances().size()));
        this.answerTimeoutNanos =
                2 * BlobDriver.computeTimeoutNanos(context.catalog().getMaxSize());
    }

    /** Returns a future that completes when all operations have ended. */
    public CompletableFuture<?> startLoad() {
        loop.execute(tick);
        return completion;
    }

    private void runTick() {
        long nowNanos = clock.readNanos();
        int startedCount = 0;
        for (; startedCount < MAX_OPERATIONS_PER_TICK && isOperationDue(nowNanos); startedCount++) {
            runner.startOperation(schedule.getPhase(), schedule.getNextNanos(), nowNanos, () -> {});
            schedule.advance();
            lastStartNanos = nowNanos;
        }
        if (schedule.hasNext()) {
            long nextTickNanos =
                    isOperationDue(nowNanos) ? nowNanos : Math.max(nowNanos + TICK_NANOS, schedule.getNextNanos());
            loop.schedule(Math.max(1, nextTickNanos - clock.readNanos()), tick);
        } else if (runner.isIdle()) {
            completion.complete(true);
        } else if (nowNanos - lastStartNanos > answerTimeoutNanos) {
            runner.abandonOperations();
            completion.complete(true);
        } else {
            loop.schedule(TICK_NANOS, tick);
        }
    }

    private boolean isOperationDue(long nowNanos) {
        return schedule.hasNext() && schedule.getNextNanos() <= nowNanos;
    }
}
