package io.epochstore.testkit;

import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The event loop of one simulated process. Its monotonic clock has a random origin, so code that compares the clocks
 * of two processes fails.
 */
public final class SimulatedLoop implements EventLoop {
    private static final long WALL_CLOCK_ORIGIN_MILLIS = 1_800_000_000_000L;
    private static final long MAX_OFFLOAD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final long clockOriginNanos;
    private final List<Scheduler.Event> deferredEvents = new ArrayList<>();
    private final List<Runnable> killListeners = new ArrayList<>();
    private long wallClockOffsetMillis;
    private long pauseNanos;
    private long resumeNanos;
    private boolean isPaused;
    private boolean isKilled;

    SimulatedLoop(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.random = scheduler.splitRandom();
        this.clockOriginNanos = random.nextLong(-1L << 60, 1L << 60);
    }

    /** Ends the process: none of its tasks runs again. */
    public void kill() {
        if (!isKilled) {
            isKilled = true;
            deferredEvents.clear();
            killListeners.forEach(Runnable::run);
        }
    }

    public boolean isKilled() {
        return isKilled;
    }

    public void addKillListener(Runnable listener) {
        killListeners.add(listener);
    }

    /** Defers the process's tasks and incoming messages until {@link #resume}. Its clocks keep running. */
    public void pause() {
        if (!isPaused) {
            pauseNanos = scheduler.readNanos();
        }
        isPaused = true;
    }

    public void resume() {
        if (isPaused) {
            resumeNanos = scheduler.readNanos();
        }
        isPaused = false;
        deferredEvents.forEach(event -> scheduler.enqueue(0, event));
        deferredEvents.clear();
    }

    public boolean isPaused() {
        return isPaused;
    }

    /** Moves the wall clock forward, or backward if {@code deltaMillis} is negative. */
    public void shiftWallClock(long deltaMillis) {
        wallClockOffsetMillis += deltaMillis;
    }

    @Override
    public long readNanos() {
        return clockOriginNanos + scheduler.readNanos();
    }

    @Override
    public long readWallClockMillis() {
        return WALL_CLOCK_ORIGIN_MILLIS + wallClockOffsetMillis + TimeUnit.NANOSECONDS.toMillis(scheduler.readNanos());
    }

    @Override
    public RandomGenerator getSecureRandom() {
        return random;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        return scheduler.enqueue(delayNanos, this, task);
    }

    @Override
    public <T> void offload(Supplier<T> work, Consumer<T> callback) {
        schedule(random.nextLong(MAX_OFFLOAD_NANOS), () -> callback.accept(work.get()));
    }

    /** Tasks take no simulated time, so only the backlog of a pause has waited. */
    long getQueueDelayNanos() {
        return scheduler.readNanos() == resumeNanos ? resumeNanos - pauseNanos : 0;
    }

    /** Returns whether {@code event} may run now. A paused loop keeps it for {@link #resume}. */
    boolean admitEvent(Scheduler.Event event) {
        if (isPaused && !isKilled) {
            deferredEvents.add(event);
        }
        return !isPaused && !isKilled;
    }
}
