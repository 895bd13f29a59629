package io.epochstore.store;

import io.epochstore.core.Cutoffs;
import io.epochstore.store.format.RemovedDigests;
import io.epochstore.store.format.SegmentSummary;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** R8: finds the segments with the bytes of a purged blob that had left the index before its purge, or before a restart. */
final class PurgeSearch {
    private final StoreContext context;
    private final Set<Segment> pendingSegments = new LinkedHashSet<>();

    PurgeSearch(StoreContext context) {
        this.context = context;
    }

    void restart() {
        pendingSegments.addAll(context.segments().listSegments());
        // An earlier purge's erasure has left these in place.
        pendingSegments.stream()
                .filter(segment -> segment.hasPurgedRecord && segment.erasedPurgeCount > 0)
                .forEach(context.segments()::markDirty);
    }

    /** Whether the search waits for {@code segment}, which it can read only once that is sealed. */
    boolean isWaitingFor(Segment segment) {
        return pendingSegments.contains(segment) && hasDeadRecord(segment);
    }

    boolean hasStep() {
        return findSealedSegment() != null;
    }

    /** Searches up to one segment. All earlier removals must be accounted. */
    void runStep(Runnable onDone) {
        pendingSegments.removeIf(segment ->
                segment.isSealed && (!hasDeadRecord(segment) || segment.hasPurgedRecord || isDeleted(segment)));
        Segment segment = findSealedSegment();
        if (segment == null) {
            onDone.run();
            return;
        }
        pendingSegments.remove(segment);
        Cutoffs cutoffs = context.index().getCutoffs();
        Consumer<Boolean> completion = mayHavePurgedBlob -> {
            if (mayHavePurgedBlob) {
                segment.hasPurgedRecord = true;
                context.segments().markDirty(segment);
            }
            onDone.run();
        };
        // A segment that cannot be searched is compacted.
        context.tasks()
                .submit(
                        context.executors().background(),
                        () -> mayHavePurgedBlob(segment.id, cutoffs),
                        completion,
                        _ -> completion.accept(true));
    }

    private boolean mayHavePurgedBlob(int segmentId, Cutoffs cutoffs) throws IOException {
        SegmentSummary summary = SegmentSummary.load(context.disk(), segmentId);
        if (summary == null) {
            throw new IOException("segmentId=%d has no intact summary".formatted(segmentId));
        }
        return IntStream.range(0, summary.getCopyCount())
                        .anyMatch(index -> !summary.getCopy(index).isClaimRecord()
                                && cutoffs.isPurged(summary.getCopy(index).digest(), summary.getClaim(index)))
                || RemovedDigests.containsAny(
                        context.disk(), segmentId, cutoffs.byDigest().keySet());
    }

    private @Nullable Segment findSealedSegment() {
        return pendingSegments.stream()
                .filter(segment -> segment.isSealed)
                .findFirst()
                .orElse(null);
    }

    private boolean isDeleted(Segment segment) {
        return !context.segments().hasSegment(segment.id);
    }

    private static boolean hasDeadRecord(Segment segment) {
        return segment.liveBytes < segment.sizeBytes;
    }
}
