package io.epochstore.bench.driver;

import io.epochstore.bench.RunClock;

/**
 * Decides which operations of a FIFO backlog in the generator are shed. An operation's lag is the time that it has spent
 * in that backlog. Confined to a loop.
 *
 * <p>Under a lasting overload the lag grows to the timeout, and then every answer is late. A low fixed limit prevents that,
 * but also fails the operations of a short backlog that would all succeed, such as that of a cold JVM in the warm-up. So
 * the low limit applies only from the first deadline that the lag causes to be missed, until the backlog has ended.
 */
public final class LagLimiter {
    private static final long MAX_OVERLOAD_LAG_NANOS = RunClock.toNanos(0.5);
    private static final long RECOVERED_LAG_NANOS = RunClock.toNanos(0.05);
    private static final long MAX_LAG_NANOS = BlobDriver.computeTimeoutNanos(0);

    private boolean isOverloaded;

    /** Returns whether to shed the oldest operation of the backlog, whose lag is {@code lagNanos}. */
    public boolean shouldShed(long lagNanos) {
        isOverloaded = lagNanos > (isOverloaded ? RECOVERED_LAG_NANOS : MAX_LAG_NANOS);
        return isOverloaded && lagNanos > MAX_OVERLOAD_LAG_NANOS;
    }

    /** Records that an operation which started with a lag of {@code lagNanos} has missed its deadline. */
    public void recordMissedDeadline(long lagNanos) {
        isOverloaded |= lagNanos > MAX_OVERLOAD_LAG_NANOS;
    }
}
