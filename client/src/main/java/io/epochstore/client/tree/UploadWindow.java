package io.epochstore.client.tree;

import java.io.InterruptedIOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Limits the bytes of the writes in progress to about those that were saved in the last half second. The limit doubles in each round
 * trip until the link is full. The rest of a tree waits here, where no timeout runs. Thread-safe.
 */
public final class UploadWindow {
    private static final long MIN_LIMIT_BYTES = 1 << 20;
    private static final double DECAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A smaller write counts as this size, since it is limited by the nodes' request rate and not by the link. */
    private static final int MIN_WRITE_BYTES = 4 << 10;

    /** A blob that was already saved says nothing about the link, and raises the limit by no more than this. */
    private static final long MAX_UNTESTED_BYTES = 8 << 20;

    private final ReentrantLock lock = new ReentrantLock(true);
    private final Condition released = lock.newCondition();
    private long usedBytes;
    private double recentBytes;
    private long decayNanos = System.nanoTime();

    /** Blocks until a write of {@code byteCount} bytes may start. The first one always may. */
    public void acquireBytes(int byteCount) throws InterruptedIOException {
        lock.lock();
        try {
            while (usedBytes > 0 && usedBytes + computeCost(byteCount) > MIN_LIMIT_BYTES + decayRecentBytes()) {
                released.await();
            }
            usedBytes += computeCost(byteCount);
        } catch (InterruptedException e) {
            throw TaskGroup.convertInterrupt();
        } finally {
            lock.unlock();
        }
    }

    /** Ends a write. {@code wasSent} is false if it failed or needed no content. */
    public void releaseBytes(int byteCount, boolean wasSent) {
        lock.lock();
        try {
            usedBytes -= computeCost(byteCount);
            if (decayRecentBytes() < MAX_UNTESTED_BYTES || wasSent) {
                recentBytes += computeCost(byteCount);
            }
            released.signalAll();
        } finally {
            lock.unlock();
        }
    }

    /** Ends a write that has failed or was not started, which does not raise the limit. */
    void releaseFailedBytes(int byteCount) {
        lock.lock();
        try {
            usedBytes -= computeCost(byteCount);
            released.signalAll();
        } finally {
            lock.unlock();
        }
    }

    private static int computeCost(int byteCount) {
        return Math.max(byteCount, MIN_WRITE_BYTES);
    }

    private double decayRecentBytes() {
        long nowNanos = System.nanoTime();
        recentBytes *= Math.exp((decayNanos - nowNanos) / DECAY_NANOS);
        decayNanos = nowNanos;
        return recentBytes;
    }
}
