package io.epochstore.store;

import io.epochstore.core.disk.DiskFile;
import io.epochstore.store.format.FileNames;
import io.epochstore.store.format.SegmentScanner;
import io.epochstore.store.format.SegmentSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Retries the pages that recovery could not read. Once one is readable, it scans that segment again, and passes the records to a
 * {@link RecordRestorer}. A permanently bad page costs one failed read in each pass.
 */
final class SegmentRescanner {
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** A read of a bad sector can block its device for seconds, so the interval is at least this multiple of a pass's duration. */
    private static final int MIN_INTERVAL_FACTOR = 10;

    private final StoreContext context;
    private final RecordRestorer restorer;

    /** The pages that the latest scan of each segment could not read. */
    private final Map<Integer, BitSet> unreadPagesBySegmentId;

    /** The callbacks that wait for the next pass. */
    private final List<Runnable> callbacks = new ArrayList<>();

    private long intervalNanos = MIN_INTERVAL_NANOS;
    private long nextPassNanos;
    private boolean isRunning;

    SegmentRescanner(StoreContext context, RecordRestorer restorer, Map<Integer, BitSet> unreadPagesBySegmentId) {
        this.context = context;
        this.restorer = restorer;
        this.unreadPagesBySegmentId = new LinkedHashMap<>(unreadPagesBySegmentId);
        nextPassNanos = context.loop().readNanos();
    }

    /** Starts a pass if one is due. Called periodically. */
    void poll() {
        if (!isRunning && hasWork() && context.loop().readNanos() - nextPassNanos >= 0) {
            startPass();
        }
    }

    /** Runs {@code callback} after a pass that begins after this call, or at once if no record remains to be restored. */
    void awaitPass(Runnable callback) {
        if (!isRunning && !hasWork()) {
            callback.run();
            return;
        }
        callbacks.add(callback);
        if (!isRunning) {
            startPass();
        }
    }

    /** Returns whether a page is still unread, or a record that was found is not yet restored. */
    boolean hasWork() {
        return !unreadPagesBySegmentId.isEmpty() || restorer.hasPendingRecords();
    }

    private void startPass() {
        isRunning = true;
        long startNanos = context.loop().readNanos();
        List<Runnable> passCallbacks = List.copyOf(callbacks);
        callbacks.clear();
        rescanSegments(
                List.copyOf(unreadPagesBySegmentId.keySet()).iterator(),
                () -> restorer.restoreRecords(() -> completePass(startNanos, passCallbacks)));
    }

    private void completePass(long startNanos, List<Runnable> passCallbacks) {
        long nowNanos = context.loop().readNanos();
        nextPassNanos = nowNanos + Math.max(intervalNanos, MIN_INTERVAL_FACTOR * (nowNanos - startNanos));
        intervalNanos = Math.min(2 * intervalNanos, MAX_INTERVAL_NANOS);
        passCallbacks.forEach(Runnable::run);
        isRunning = false;
        if (!callbacks.isEmpty()) {
            startPass();
        }
    }

    private void rescanSegments(Iterator<Integer> segmentIds, Runnable callback) {
        if (!segmentIds.hasNext() || context.tasks().isClosing()) {
            callback.run();
            return;
        }
        int segmentId = segmentIds.next();
        BitSet unreadPages = unreadPagesBySegmentId.getOrDefault(segmentId, new BitSet());
        context.tasks().submit(context.executors().read(), () -> tryScanSegment(segmentId, unreadPages), scan -> {
            scan.ifPresent(result -> applyScan(segmentId, result));
            Iterator<Segment> segments = context.segments().listSegments().stream()
                    .filter(segment -> scan.isPresent() && segment.hasUnclaimedContent)
                    .toList()
                    .iterator();
            findUnclaimedContent(segments, () -> rescanSegments(segmentIds, callback));
        });
    }

    /** Passes the records of {@code segments} to the restorer, since the claims that a scan has found may need them. */
    private void findUnclaimedContent(Iterator<Segment> segments, Runnable callback) {
        if (!segments.hasNext() || !restorer.hasPendingRecords()) {
            callback.run();
            return;
        }
        int segmentId = segments.next().id;
        context.tasks()
                .submit(
                        context.executors().read(),
                        () -> Optional.ofNullable(SegmentSummary.load(context.disk(), segmentId)),
                        summary -> {
                            summary.ifPresent(restorer::addUnclaimedContent);
                            findUnclaimedContent(segments, callback);
                        },
                        _ -> findUnclaimedContent(segments, callback));
    }

    /** Returns nothing if all {@code unreadPages} still fail, or the scan does. Blocks. */
    private Optional<SegmentScanner.Result> tryScanSegment(int segmentId, BitSet unreadPages) {
        try (DiskFile file = context.disk().openFile(FileNames.formatSegment(segmentId))) {
            return SegmentScanner.canReadAnyPage(file, unreadPages)
                    ? Optional.of(SegmentScanner.scanSegment(file, segmentId, context.format()))
                    : Optional.empty();
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private void applyScan(int segmentId, SegmentScanner.Result scan) {
        if (scan.isComplete()) {
            unreadPagesBySegmentId.remove(segmentId);
        } else {
            unreadPagesBySegmentId.put(segmentId, scan.unreadablePages());
        }
        restorer.addRecords(scan);
    }
}
