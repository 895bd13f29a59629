package io.epochstore.client.tree;

import java.io.InterruptedIOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Limits the bytes of the small transfers in progress to about those that were completed in the last half second and one round trip. The
 * limit doubles in each round trip until the link is full. The other transfers wait here, where no timeout runs. Thread-safe.
 */
final class TransferWindow {
    private static final long MIN_LIMIT_BYTES = 128 << 10;
    private static final long QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long MAX_ROUND_TRIP_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A smaller transfer counts as this size, since it is limited by the nodes' request rate and not by the link. */
    private static final int MIN_TRANSFER_BYTES = 1 << 10;

    /** A blob that was already saved says nothing about the link, and raises the limit by no more than this. */
    private static final long MAX_UNTESTED_BYTES = 1 << 20;

    /** While nothing succeeds, this many transfers may run. Otherwise a few with absent replicas would occupy the whole window. */
    private static final int STALLED_TRANSFER_COUNT = 128;

    private final ReentrantLock lock = new ReentrantLock(true);
    private final Condition released = lock.newCondition();
    private long usedBytes;
    private int transferCount;
    private boolean isStalled;
    private double recentBytes;
    private long roundTripNanos = MAX_ROUND_TRIP_NANOS;
    private long decayNanos = System.nanoTime();

    /** Blocks until a transfer of {@code byteCount} bytes may start. The first one always may. */
    void acquireBytes(long byteCount) throws InterruptedIOException {
        lock.lock();
        try {
            while (transferCount >= (isStalled ? STALLED_TRANSFER_COUNT : 1)
                    && usedBytes + computeCost(byteCount) > MIN_LIMIT_BYTES + decayRecentBytes()) {
                released.await();
            }
            usedBytes += computeCost(byteCount);
            transferCount++;
        } catch (InterruptedException e) {
            throw TaskGroup.convertInterrupt();
        } finally {
            lock.unlock();
        }
    }

    /** Ends a transfer that has succeeded. {@code wasSent} is false if it needed no content. */
    void releaseBytes(long byteCount, boolean wasSent, long durationNanos) {
        lock.lock();
        try {
            roundTripNanos = Math.min(roundTripNanos, durationNanos);
            if (decayRecentBytes() < MAX_UNTESTED_BYTES || wasSent) {
                recentBytes += computeCost(byteCount);
            }
            isStalled = false;
            removeTransfer(byteCount);
        } finally {
            lock.unlock();
        }
    }

    /** Ends a transfer that has failed or was not started. {@code hasStalled} is true if no other request has succeeded meanwhile. */
    void releaseFailedBytes(long byteCount, boolean hasStalled) {
        lock.lock();
        try {
            isStalled |= hasStalled;
            removeTransfer(byteCount);
        } finally {
            lock.unlock();
        }
    }

    private void removeTransfer(long byteCount) {
        usedBytes -= computeCost(byteCount);
        transferCount--;
        released.signalAll();
    }

    private static long computeCost(long byteCount) {
        return Math.max(byteCount, MIN_TRANSFER_BYTES);
    }

    private double decayRecentBytes() {
        long nowNanos = System.nanoTime();
        recentBytes *= Math.exp((double) (decayNanos - nowNanos) / (QUEUEING_NANOS + roundTripNanos));
        decayNanos = nowNanos;
        return recentBytes;
    }
}
