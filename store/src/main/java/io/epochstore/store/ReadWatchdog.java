package io.epochstore.store;

import io.epochstore.core.disk.DiskFile;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.RecordFormat;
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

    /** A verification reads several chunks, and yields to other work. */
    private static final int VERIFICATION_POLL_COUNT = 3;

    /** {@code action} may run from the poll with {@code firstPollNumber}. */
    private record Probe(long firstPollNumber, DiskTasks.Action action) {}

    private final StoreContext context;

    /** The probe for each pending read, oldest first. */
    private final Map<Object, Probe> pendingReads = new LinkedHashMap<>();

    private boolean hasProgressed;
    private boolean isProbing;
    private long stallNanos;
    private long pollNumber;

    ReadWatchdog(StoreContext context) {
        this.context = context;
    }

    /** Returns the key for {@link #recordCompletion}. */
    Object recordSubmission(RangeRead read) {
        return addProbe(0, () -> repeatRead(read));
    }

    /** As {@link #recordSubmission}, for a verification that begins with {@code copy}. That bypasses the page cache, and so does its probe. */
    Object recordVerification(Copy copy) {
        return addProbe(pollNumber + VERIFICATION_POLL_COUNT, () -> {
            try (DiskFile file = context.disk().openFile(copy.getFileName())) {
                file.bypassCache();
                file.read(copy.offset(), new byte[RecordFormat.HEADER_BYTES]);
            }
        });
    }

    private Object addProbe(long firstPollNumber, DiskTasks.Action action) {
        hasProgressed |= pendingReads.isEmpty();
        Object key = new Object();
        pendingReads.put(key, new Probe(firstPollNumber, action));
        return key;
    }

    void recordCompletion(Object key) {
        pendingReads.remove(key);
        hasProgressed = true;
    }

    /** Called every {@code intervalNanos}. It reads no clock, so that a pause of the process counts as one interval. */
    void checkProgress(long intervalNanos) {
        pollNumber++;
        if (isProbing) {
            stallNanos = hasProgressed && stallNanos < CONFIRMED_STALL_NANOS ? 0 : stallNanos + intervalNanos;
        } else if (!hasProgressed) {
            pendingReads.values().stream()
                    .filter(probe -> probe.firstPollNumber <= pollNumber)
                    .findFirst()
                    .ifPresent(probe -> startProbe(probe.action));
        }
        hasProgressed = false;
    }

    long getStallNanos() {
        return stallNanos;
    }

    /** An error ends the probe too: the read that it repeats reports the damage. */
    private void startProbe(DiskTasks.Action probe) {
        isProbing = true;
        context.tasks()
                .submit(
                        context.executors().read(),
                        () -> {
                            probe.run();
                            return true;
                        },
                        _ -> endProbe(),
                        _ -> endProbe());
    }

    private void endProbe() {
        isProbing = false;
        stallNanos = 0;
    }

    private void repeatRead(RangeRead read) throws IOException {
        try (DiskFile file = context.disk().openFile(read.copy().getFileName())) {
            ReadResult.Found found = read.readContent(context.format(), file);
            if (found != null) {
                found.payload().release();
            }
        }
    }
}
