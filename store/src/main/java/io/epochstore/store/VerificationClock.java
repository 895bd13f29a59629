package io.epochstore.store;

import io.epochstore.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Measures the age of verifications, also across restarts, and errs toward a higher age. A verification gets the earlier of this
 * machine's time and a reference time, and its age ends at the later of the two. So one wrong clock makes nothing look recent.
 * Times are Unix milliseconds.
 */
final class VerificationClock {
    private static final long MIN_JUMP_MILLIS = 100;

    /** A smaller change of the reference is taken for the delay of its message. */
    private static final long MIN_REFERENCE_CHANGE_MILLIS = 1000;

    private final EventLoop loop;
    private final LongConsumer backwardJumpListener;

    /** The offsets are relative to the monotonic clock. */
    private @Nullable Long referenceOffsetMillis;

    private long latestOffsetMillis = Long.MIN_VALUE / 2;

    /** {@code backwardJumpListener} receives the size of each backward jump, and must subtract it from the times that it keeps. */
    VerificationClock(EventLoop loop, LongConsumer backwardJumpListener) {
        this.loop = loop;
        this.backwardJumpListener = backwardJumpListener;
    }

    boolean hasReference() {
        return referenceOffsetMillis != null;
    }

    void setReference(long referenceMillis) {
        long offsetMillis = referenceMillis - readMonotonicMillis();
        if (referenceOffsetMillis == null
                || Math.abs(offsetMillis - referenceOffsetMillis) > MIN_REFERENCE_CHANGE_MILLIS) {
            referenceOffsetMillis = offsetMillis;
        }
    }

    /** Returns the time for a verification that begins now. */
    long readEarliestMillis() {
        long wallMillis = loop.readWallClockMillis();
        long monotonicMillis = readMonotonicMillis();
        detectJump(wallMillis, monotonicMillis);
        return referenceOffsetMillis == null
                ? wallMillis
                : Math.min(wallMillis, monotonicMillis + referenceOffsetMillis);
    }

    /** Returns the time up to which an age is measured. */
    long readLatestMillis() {
        long wallMillis = loop.readWallClockMillis();
        long monotonicMillis = readMonotonicMillis();
        detectJump(wallMillis, monotonicMillis);
        return monotonicMillis + latestOffsetMillis;
    }

    private void detectJump(long wallMillis, long monotonicMillis) {
        long offsetMillis = Math.max(
                wallMillis - monotonicMillis, referenceOffsetMillis == null ? Long.MIN_VALUE : referenceOffsetMillis);
        long jumpMillis = latestOffsetMillis - offsetMillis;
        if (jumpMillis < 0 || jumpMillis > MIN_JUMP_MILLIS) {
            latestOffsetMillis = offsetMillis;
        }
        if (jumpMillis > MIN_JUMP_MILLIS) {
            backwardJumpListener.accept(jumpMillis);
        }
    }

    private long readMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(loop.readNanos());
    }
}
