package io.epochstore.store;

import io.epochstore.core.Claim;
import io.epochstore.core.Payload;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.FileNames;
import io.epochstore.store.format.SegmentSummary;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The segment that takes appends. The commit task owns its file, and the loop owns the rest. They never run at the same
 * time.
 */
final class ActiveSegment {
    /** Bounds the summary in memory, and the work of reclaiming one segment. */
    static final int MAX_RECORD_COUNT = 1 << 17;

    final Segment segment;

    private final StoreContext context;
    private final SegmentSummary summary;
    private @Nullable DiskFile file;

    ActiveSegment(StoreContext context) {
        this.context = context;
        segment = context.segments().createSegment();
        summary = new SegmentSummary(segment.id, 0);
    }

    boolean isFull() {
        return segment.sizeBytes >= context.options().segmentBytes() || summary.getCopyCount() >= MAX_RECORD_COUNT;
    }

    /** Writes and syncs records at {@code position}, the durable end of the file. Blocks. */
    void writeRecords(long position, List<Payload> parts) throws IOException {
        if (file == null) {
            file = context.disk().openOrCreateFile(FileNames.formatSegment(segment.id));
            context.disk().syncDirectory();
        }
        try {
            file.write(position, parts);
            file.sync();
        } catch (IOException e) {
            rollBack(file, position, e);
            throw e;
        }
        if (file.isDeleted()) {
            throw new IOException(
                    "the active segment=%d was deleted, so its records are not durable".formatted(segment.id));
        }
    }

    void addDurableRecord(Copy copy, Claim claim) {
        summary.addRecord(copy, claim);
        segment.addPadding(copy, segment.sizeBytes);
        context.space().recordAllocation(copy.getEndOffset() - segment.sizeBytes);
        segment.sizeBytes = copy.getEndOffset();
    }

    /** Ends the appends, and writes the summary in the background. */
    void seal() {
        if (file != null) {
            context.tasks().closeFile(context.executors().background(), file);
        }
        if (context.tasks().hasFailed()) {
            return;
        }
        context.tasks().submitWrite(context.executors().background(), () -> summary.save(context.disk()), _ -> {
            segment.isSealed = true;
            if (segment.liveBytes == 0 || segment.getGarbageBytes() > 0) {
                context.segments().markDirty(segment);
            }
        });
    }

    /**
     * Removes the records of a failed batch. If one reappeared after a restart, it would be behind cursors that had
     * passed later records. So unless this succeeds, the store must fail, and write no later record.
     */
    private static void rollBack(DiskFile file, long position, IOException failure) throws IOException {
        try {
            file.truncate(position);
            file.sync();
        } catch (IOException e) {
            e.addSuppressed(failure);
            throw new IOException("cannot remove the records of a failed write", e);
        }
    }
}
