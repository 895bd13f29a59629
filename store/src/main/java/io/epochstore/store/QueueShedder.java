package io.epochstore.store;

import io.epochstore.core.admission.LoadShedder;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Refuses new work for a disk whose queue has a lasting delay, since that work would complete after its deadline. A short queue
 * is never refused, however slow the disk is. It allocates nothing for an entry.
 */
public final class QueueShedder {
    private static final int MIN_SHED_LENGTH = 64;
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final LoadShedder shedder;

    /** A ring. Each completion removes the oldest time, whichever entry has completed, which keeps the mean delay exact. */
    private long[] entryNanos = new long[MIN_SHED_LENGTH];

    private int headIndex;
    private int length;

    public QueueShedder(long targetDelayNanos) {
        shedder = new LoadShedder(targetDelayNanos, INTERVAL_NANOS);
    }

    public boolean shouldShed(long nowNanos) {
        return shedder.shouldShed(length < MIN_SHED_LENGTH ? 0 : nowNanos - entryNanos[headIndex], nowNanos);
    }

    public void recordEntry(long nowNanos) {
        if (length == entryNanos.length) {
            entryNanos = Arrays.copyOf(entryNanos, 2 * length);
            System.arraycopy(entryNanos, 0, entryNanos, length, headIndex);
        }
        entryNanos[(headIndex + length++) & (entryNanos.length - 1)] = nowNanos;
    }

    public void recordCompletion() {
        headIndex = (headIndex + 1) & (entryNanos.length - 1);
        length--;
    }
}
