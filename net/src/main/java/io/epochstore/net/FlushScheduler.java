package io.epochstore.net;

import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the connections of one loop write their frames. That is after the loop's present work, unless the loop is busy with
 * independent requests and the frames are not urgent. Those then wait for more frames, since a packet costs both ends as much as
 * three small requests. Confined to the loop. See {@code journal/batching.md}.
 */
final class FlushScheduler {
    /** A loop with fewer requests has CPU time to spare, and delays nothing. */
    static final int MIN_LOOP_REQUESTS_PER_MILLI = 8;

    /** A connection with fewer frames would rarely get another while one waits. */
    private static final int MIN_CONNECTION_FRAMES_PER_MILLI = 2;

    private static final long RATE_WINDOW_MILLIS = 16;

    /** Waiting frames that are due leave with the loop's next flush of any connection, or else after this time. */
    static final long TIMER_SLACK_NANOS = TimeUnit.MICROSECONDS.toNanos(750);

    /** The schedule of one connection. */
    final class Entry {
        private final Runnable flusher;
        private boolean hasFrames;
        private boolean isListed;
        private long intervalNanos;
        private long lastFlushNanos;
        private long windowStartNanos;
        private int windowFrameCount;
        private boolean isDense;

        private Entry(Runnable flusher) {
            this.flusher = flusher;
            lastFlushNanos = loop.readNanos();
            windowStartNanos = lastFlushNanos;
        }

        /** Has the connection flushed, if the load permits not earlier than {@code minIntervalNanos} after its last flush. */
        void requestFlush(long minIntervalNanos) {
            windowFrameCount++;
            intervalNanos = hasFrames ? Math.min(intervalNanos, minIntervalNanos) : minIntervalNanos;
            hasFrames = true;
            if (!isListed) {
                entries.add(this);
                isListed = true;
            }
            if (!isTaskQueued) {
                loop.execute(flushTask);
                isTaskQueued = true;
            }
        }

        void flushIfUrgent() {
            if (hasFrames && intervalNanos == 0) {
                flush(loop.readNanos());
            }
        }

        private long computeWaitNanos(long nowNanos) {
            return isDense ? lastFlushNanos + intervalNanos - nowNanos : 0;
        }

        private void flush(long nowNanos) {
            hasFrames = false;
            lastFlushNanos = nowNanos;
            long windowMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - windowStartNanos);
            if (windowMillis >= RATE_WINDOW_MILLIS) {
                isDense = windowFrameCount >= windowMillis * MIN_CONNECTION_FRAMES_PER_MILLI;
                windowStartNanos = nowNanos;
                windowFrameCount = 0;
            }
            flusher.run();
        }
    }

    private final EventLoop loop;
    private final OpenLoopDetector detector;
    private final Runnable flushTask = this::flushDueConnections;

    /** Includes all connections with frames to write. */
    private List<Entry> entries = new ArrayList<>();

    private List<Entry> spareEntries = new ArrayList<>();
    private boolean isTaskQueued;
    private EventLoop.@Nullable Timer timer;
    private long timerNanos;

    FlushScheduler(EventLoop loop, OpenLoopDetector detector) {
        this.loop = loop;
        this.detector = detector;
    }

    /** May be called from any thread. {@code flusher} must not throw, and may request another flush. */
    Entry createEntry(Runnable flusher) {
        return new Entry(flusher);
    }

    private void flushDueConnections() {
        isTaskQueued = false;
        long nowNanos = loop.readNanos();
        boolean mayWait = detector.getIndependentRate(loop.readWallClockMillis()) >= MIN_LOOP_REQUESTS_PER_MILLI;
        long minWaitNanos = Long.MAX_VALUE;
        List<Entry> candidates = entries;
        entries = spareEntries;
        for (int index = 0; index < candidates.size(); index++) {
            Entry entry = candidates.get(index);
            long waitNanos = mayWait && entry.hasFrames ? entry.computeWaitNanos(nowNanos) : 0;
            if (waitNanos > 0) {
                entries.add(entry);
                minWaitNanos = Math.min(minWaitNanos, waitNanos);
            } else {
                entry.isListed = false;
                if (entry.hasFrames) {
                    entry.flush(nowNanos);
                }
            }
        }
        candidates.clear();
        spareEntries = candidates;
        updateTimer(nowNanos, minWaitNanos);
    }

    /** Replaces a timer that would wake the loop too early or too late. */
    private void updateTimer(long nowNanos, long waitNanos) {
        boolean hasWaitingFrames = waitNanos != Long.MAX_VALUE;
        long newTimerNanos = nowNanos + waitNanos + TIMER_SLACK_NANOS;
        if (timer != null && (!hasWaitingFrames || newTimerNanos != timerNanos)) {
            timer.cancel();
            timer = null;
        }
        if (timer == null && hasWaitingFrames) {
            timerNanos = newTimerNanos;
            timer = loop.schedule(waitNanos + TIMER_SLACK_NANOS, () -> {
                timer = null;
                flushDueConnections();
            });
        }
    }
}
