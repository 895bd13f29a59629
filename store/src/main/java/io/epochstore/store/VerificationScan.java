package io.epochstore.store;

import io.epochstore.core.Claim;
import io.epochstore.core.message.LogPage;
import io.epochstore.store.format.Copy;
import io.epochstore.store.index.BlobIndex;
import io.epochstore.store.index.Partition;
import io.epochstore.store.index.PartitionLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Lists the copies of a changing set of partitions in the order in which they were written, which is nearly their order on the
 * disk. The caller verifies each batch, and the scan records the progress in the store. Confined to the store's loop.
 */
public final class VerificationScan {
    /** Bounds the time for which a batch holds the loop while it passes entries that need no verification. */
    private static final int MAX_BATCH_ENTRIES = 1024;

    private static final class Cursor {
        final VerificationHistory.Pass pass;

        /** The sequence of the last entry that a batch has taken. */
        long position;

        /** Orders the queue. It is at most the sequence of the next entry. */
        long nextSequence;

        boolean isRemoved;

        Cursor(VerificationHistory.Pass pass) {
            this.pass = pass;
            position = pass.startPosition;
        }
    }

    /** Copies that are close together on the disk. */
    public static final class Batch {
        private final List<LogPage.Entry> entries = new ArrayList<>();
        private final Map<Cursor, Long> positions = new LinkedHashMap<>();
        private final List<Cursor> finishedCursors = new ArrayList<>();
        private boolean isComplete;

        private Batch() {}

        /** Returns the copies, which may be none. Their claims mean nothing. */
        public List<LogPage.Entry> listEntries() {
            return entries;
        }

        /** Whether all its partitions have been removed from the scan, so that it need not be verified. */
        public boolean isCancelled() {
            return positions.keySet().stream().allMatch(cursor -> cursor.isRemoved);
        }
    }

    private final BlobIndex index;
    private final VerificationHistory history;
    private final IntConsumer completionListener;
    private final Map<Integer, Cursor> cursors = new HashMap<>();
    private final Queue<Cursor> queue =
            new PriorityQueue<>(Comparator.<Cursor>comparingLong(cursor -> cursor.nextSequence)
                    .thenComparingInt(cursor -> cursor.pass.partition));
    private final Deque<Batch> openBatches = new ArrayDeque<>();

    VerificationScan(BlobIndex index, VerificationHistory history, IntConsumer completionListener) {
        this.index = index;
        this.history = history;
        this.completionListener = completionListener;
    }

    /**
     * Begins a pass through {@code partition}, in place of any other. It omits the copies that are written from now on, and those
     * that are known to be verified or written within {@code maxAgeNanos}.
     */
    public void addPartition(int partition, long maxAgeNanos) {
        removePartition(partition);
        var cursor = new Cursor(history.beginPass(partition, maxAgeNanos));
        cursors.put(partition, cursor);
        queue.add(cursor);
    }

    public void removePartition(int partition) {
        Cursor cursor = cursors.remove(partition);
        if (cursor != null) {
            cursor.isRemoved = true;
            queue.remove(cursor);
        }
    }

    /** Returns the next copies, up to the one that reaches {@code maxBytes}, or null if all have been taken. */
    public @Nullable Batch takeBatch(long maxBytes) {
        if (queue.isEmpty()) {
            return null;
        }
        Batch batch = new Batch();
        long byteCount = 0;
        for (int count = 0; count < MAX_BATCH_ENTRIES && byteCount < maxBytes && !queue.isEmpty(); count++) {
            Cursor cursor = queue.remove();
            Copy copy = advanceCursor(cursor, batch);
            batch.positions.put(cursor, cursor.position);
            if (copy != null && copy.sequence() < cursor.pass.sequenceLimit) {
                batch.entries.add(new LogPage.Entry(copy.digest(), copy.size(), Claim.DEFAULT));
                byteCount += copy.getDiskBytes();
            }
        }
        openBatches.add(batch);
        return batch;
    }

    /**
     * Records that each copy of {@code batch} is intact, marked as damaged or gone, unless the batch is cancelled. Calls the
     * listener for the partitions that this completes.
     */
    public void completeBatch(Batch batch) {
        batch.isComplete = true;
        while (!openBatches.isEmpty() && openBatches.getFirst().isComplete) {
            Batch first = openBatches.removeFirst();
            first.positions.forEach((cursor, position) -> {
                if (!cursor.isRemoved) {
                    cursor.pass.recordPosition(position);
                }
            });
            for (Cursor cursor : first.finishedCursors) {
                if (cursors.remove(cursor.pass.partition, cursor)) {
                    cursor.pass.recordCompletion();
                    completionListener.accept(cursor.pass.partition);
                }
            }
        }
    }

    /**
     * Passes one entry, and returns its copy if it has one. A cursor runs to the present end of the log, since a renewal moves an
     * old copy there.
     */
    private @Nullable Copy advanceCursor(Cursor cursor, Batch batch) {
        Partition partition = index.findPartition(cursor.pass.partition);
        PartitionLog log = partition == null ? null : partition.getLog();
        int entryIndex = log == null ? 0 : log.findIndexAfter(cursor.position);
        if (log == null || entryIndex == log.getLength()) {
            batch.finishedCursors.add(cursor);
            return null;
        }
        // A new cursor first finds its position in the queue.
        boolean isDue = cursor.nextSequence > 0;
        if (isDue) {
            cursor.position = log.getSequence(entryIndex);
        }
        cursor.nextSequence = log.getSequence(Math.min(isDue ? entryIndex + 1 : entryIndex, log.getLength() - 1));
        queue.add(cursor);
        return isDue ? log.findCopyAt(entryIndex) : null;
    }
}
