package io.epochstore.core.process;

import java.util.concurrent.TimeUnit;

/** Tells the bulk threads whether the process has lately served a small request. Thread-safe. See {@code journal/large-blob-floor.md}. */
public final class SmallRequestTracker {
    public static final SmallRequestTracker SHARED = new SmallRequestTracker();

    static final long RECENT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private volatile boolean hasNewRequest;
    private volatile boolean hasRecentRequest;
    private volatile long lastRequestNanos;

    SmallRequestTracker() {}

    /** Reads no clock, and writes only once between two checks, since every event loop calls it for each request. */
    public void recordRequest() {
        if (!hasNewRequest) {
            hasNewRequest = true;
        }
    }

    /** A request counts from the first check after it. */
    boolean hasRecentRequest(long nowNanos) {
        if (hasNewRequest) {
            hasNewRequest = false;
            lastRequestNanos = nowNanos;
            hasRecentRequest = true;
        }
        return hasRecentRequest && nowNanos - lastRequestNanos < RECENT_NANOS;
    }
}
