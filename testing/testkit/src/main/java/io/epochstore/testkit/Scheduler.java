package io.epochstore.testkit;

import io.epochstore.core.runtime.EventLoop;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Simulated time for any number of processes on one thread. Tasks run in order of due time and then of submission, so
 * the seed determines the whole run.
 */
public final class Scheduler {
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SplittableRandom random;
    private long nowNanos;
    private long nextSequence;
    private long stepCount;

    public Scheduler(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Returns the simulated time since the scheduler was created. */
    public long readNanos() {
        return nowNanos;
    }

    /** Returns the number of tasks that have run. */
    public long getStepCount() {
        return stepCount;
    }

    /** Returns a new, independent random source that is derived from the seed. */
    public RandomGenerator splitRandom() {
        return random.split();
    }

    /** Returns the event loop of a new process. A restarted process needs a new loop. */
    public SimulatedLoop createLoop() {
        return new SimulatedLoop(this);
    }

    /** Schedules a task that belongs to no process. */
    public EventLoop.Timer schedule(long delayNanos, Runnable task) {
        return enqueue(delayNanos, null, task);
    }

    public void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Runs tasks until {@code condition} holds or {@code timeout} has passed, and returns whether it holds. */
    public boolean runUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (!runNextTask(deadlineNanos)) {
                nowNanos = deadlineNanos;
                return condition.getAsBoolean();
            }
        }
        return true;
    }

    Event enqueue(long delayNanos, @Nullable SimulatedLoop loop, Runnable task) {
        Event event = new Event(loop, task);
        enqueue(delayNanos, event);
        return event;
    }

    void enqueue(long delayNanos, Event event) {
        event.dueNanos = nowNanos + Math.clamp(delayNanos, 0, Long.MAX_VALUE - nowNanos);
        event.sequence = nextSequence++;
        events.add(event);
    }

    private boolean runNextTask(long deadlineNanos) {
        for (Event event = events.peek(); event != null && event.dueNanos <= deadlineNanos; event = events.peek()) {
            events.remove();
            Runnable task = event.task;
            if (task != null && (event.loop == null || event.loop.admitEvent(event))) {
                nowNanos = event.dueNanos;
                stepCount++;
                task.run();
                return true;
            }
        }
        return false;
    }

    /** A task in the queue. A cancelled event stays there without its task. */
    static final class Event implements EventLoop.Timer, Comparable<Event> {
        private final @Nullable SimulatedLoop loop;
        private @Nullable Runnable task;
        private long dueNanos;
        private long sequence;

        private Event(@Nullable SimulatedLoop loop, Runnable task) {
            this.loop = loop;
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        @Override
        public int compareTo(Event other) {
            return dueNanos != other.dueNanos
                    ? Long.compare(dueNanos, other.dueNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }
}
