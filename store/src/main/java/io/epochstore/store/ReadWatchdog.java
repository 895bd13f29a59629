package io.epochstore.store;

import io.epochstore.core.disk.DiskFile;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Detects that the disk's reads hang. A read's age is no evidence: it may be in a deep queue, or on a low-priority thread
 * without CPU time. So if no read completes between two polls, a <em>probe</em> repeats the oldest at normal priority.
 * The stall is the time for which neither the probe nor any other read completes.
 */
final class ReadWatchdog {
    /** From this duration on only the probe ends a stall, so that reads from the page cache do not hide it. */
    private static final long CONFIRMED_STALL_NANOS = TimeUnit.SECONDS.toNanos(4);

    private final StoreContext context;

    /** Oldest first. */
    private final Map<Object, RangeRead> pendingReads = new LinkedHashMap<>();

    private boolean hasProgressed;
    private boolean isProbing;
    private long stallNanos;

    ReadWatchdog(StoreContext context) {
        this.context = context;
    }

    /** Returns the key for {@link #recordCompletion}. */
    Object recordSubmission(RangeRead read) {
        hasProgressed |= pendingReads.isEmpty();
        Object key = new Object();
        pendingReads.put(key, read);
        return key;
    }

    void recordCompletion(Object key) {
        pendingReads.remove(key);
        hasProgressed = true;
    }

    /** Called every {@code intervalNanos}. It reads no clock, so that a pause of the process counts as one interval. */
    void checkProgress(long intervalNanos) {
        if (isProbing) {
            stallNanos = hasProgressed && stallNanos < CONFIRMED_STALL_NANOS ? 0 : stallNanos + intervalNanos;
        } else if (!hasProgressed && !pendingReads.isEmpty()) {
            startProbe(pendingReads.values().iterator().next());
        }
        hasProgressed = false;
    }

    long getStallNanos() {
        return stallNanos;
    }

    /** An error ends the probe too: the read that it repeats reports the damage. */
    private void startProbe(RangeRead read) {
        isProbing = true;
        context.tasks().submit(context.executors().read(), () -> repeatRead(read), _ -> endProbe(), _ -> endProbe());
    }

    private void endProbe() {
        isProbing = false;
        stallNanos = 0;
    }

    private RangeRead repeatRead(RangeRead read) throws IOException {
        try (DiskFile file = context.disk().openFile(read.copy().getFileName())) {
            ReadResult.Found found = read.readContent(context.format(), file);
            if (found != null) {
                found.payload().release();
            }
            return read;
        }
    }
}
