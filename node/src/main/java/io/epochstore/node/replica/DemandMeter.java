package io.epochstore.node.replica;

import io.epochstore.core.Digest;
import io.epochstore.core.message.BlobRequest.ReportDownload;
import java.util.Arrays;

/**
 * Counts the recent readers of the most requested blobs, in fixed memory. A reader is recorded when it begins and once in each
 * {@link ReportDownload#INTERVAL_NANOS}, in which counts halve, so a steady reader counts as 1 to 2. Thread-safe.
 */
public final class DemandMeter {
    private static final int SLOT_COUNT = 4096;

    private final long[] keys = new long[SLOT_COUNT];
    private final int[] counts = new int[SLOT_COUNT];
    private long intervalIndex;

    /** Returns the new count. A blob takes a slot over once it has had more readers than the slot's owner. */
    public synchronized int recordReader(Digest digest, long nowNanos) {
        decayCounts(nowNanos);
        int index = getSlotIndex(digest);
        if (counts[index] == 0) {
            keys[index] = digest.word3();
        }
        counts[index] += keys[index] == digest.word3() ? 1 : -1;
        return getCount(digest, nowNanos);
    }

    public synchronized int getCount(Digest digest, long nowNanos) {
        decayCounts(nowNanos);
        int index = getSlotIndex(digest);
        return keys[index] == digest.word3() ? counts[index] : 0;
    }

    private void decayCounts(long nowNanos) {
        long elapsedCount = Math.floorDiv(nowNanos, ReportDownload.INTERVAL_NANOS) - intervalIndex;
        // Another thread may have passed a later time, and the clock's origin may be in the future.
        if (elapsedCount > 0 || elapsedCount < -1) {
            intervalIndex += elapsedCount;
            int shift = Math.clamp(elapsedCount, 0, Integer.SIZE - 1);
            Arrays.setAll(counts, index -> counts[index] >> shift);
        }
    }

    private static int getSlotIndex(Digest digest) {
        return Math.floorMod(digest.word2(), SLOT_COUNT);
    }
}
