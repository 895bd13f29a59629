package io.epochstore.core.runtime;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The single thread that owns a component's mutable state, with its clock and random source.
 *
 * <p>Protocol logic reaches time, randomness and other threads only through this interface, so the simulator can run a
 * whole cluster deterministically. Only {@link #execute} and the clocks may be called from another thread.
 */
public interface EventLoop extends Executor {
    /** Returns monotonic time. Only differences are meaningful. */
    long readNanos();

    /** Returns wall-clock time, which may jump. It labels records and never decides anything. */
    long readWallClockMillis();

    RandomGenerator getRandom();

    /** Returns a source that no other process can predict, for keys and nonces. */
    RandomGenerator getSecureRandom();

    /** Runs {@code task} on the loop, after the I/O events of the present iteration, in submission order. */
    @Override
    void execute(Runnable task);

    Timer schedule(long delayNanos, Runnable task);

    /** Runs CPU-bound {@code work} on another thread, and then passes its result to {@code callback} on the loop. */
    <T> void offload(Supplier<T> work, Consumer<T> callback);

    /** As {@link #offload}, for {@code work} that blocks on a file system, whose stall must not delay CPU-bound work. */
    default <T> void offloadFileAccess(Supplier<T> work, Consumer<T> callback) {
        offload(work, callback);
    }

    /** Runs {@code task} for the life of the loop, with {@code intervalNanos} between runs. */
    default void scheduleRepeating(long intervalNanos, Runnable task) {
        schedule(intervalNanos, () -> {
            scheduleRepeating(intervalNanos, task);
            task.run();
        });
    }

    /** A scheduled task. */
    interface Timer {
        /** Prevents the task from running. Has no effect once it has run. */
        void cancel();
    }
}
