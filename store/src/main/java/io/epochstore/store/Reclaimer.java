package io.epochstore.store;

import io.epochstore.core.disk.DiskFile;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.FileNames;
import io.epochstore.store.index.Garbage;
import io.epochstore.store.index.GarbageList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Frees the space of removed copies and claims, one job at a time: it deletes the files of large blobs and the segments without a
 * live record, and passes the other segments to a {@link SegmentCleanup}.
 */
final class Reclaimer {
    private static final int MAX_STEP_COPIES = 2048;
    private static final int MAX_STEP_FILES = 8;
    private static final int MAX_STEP_FREED_BYTES = 2 << 20;
    private static final int DELETION_CHARGE_BYTES = 64 << 10;

    /** Releases come in bursts. Waiting for the end of one avoids moving blobs that are about to be released. */
    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A longer burst no longer postpones the cleanup of segments. */
    private static final long MAX_BURST_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final long REVIEW_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final double LOW_SPACE_COMPACTION_THRESHOLD = 0.04;

    /** Read errors that last this long count as permanent. A nearly full disk then frees the content that their claims may have needed. */
    private static final long MAX_UNREAD_CLAIM_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** Each restart, and many a release, seals a segment early. Every segment that is read takes a file descriptor. */
    private static final int MAX_SMALL_SEGMENT_COUNT = 6;

    /** While the index has more ended entries, a compaction would move many blobs that are about to become garbage. */
    private static final int MAX_ENDED_ENTRY_COUNT = 4096;

    /** Removed records whose space is not yet accounted as garbage. Recovery lists them until {@code version} is saved. */
    private static final class Removal {
        final Garbage garbage;
        final long version;
        int nextIndex;

        /** The records in segments below this index are accounted. A purge scan takes it beyond {@link #nextIndex}. */
        int accountedCount;

        int purgeScanIndex;

        Removal(Garbage garbage, long version) {
            this.garbage = garbage;
            this.version = version;
        }
    }

    private final StoreContext context;
    private final CommitQueue commits;
    private final FileHandles handles;
    private final BackgroundSaver checkpointSaver;
    private final ReclaimPacer pacer;
    private final PurgeSearch purgeSearch;
    private final Deque<Removal> removals = new ArrayDeque<>();

    /** The files that recovery found without a claim, while it could not read all claim records. */
    private final List<Garbage> unclaimedFiles = new ArrayList<>();

    /** The removals that {@link #scanForPurges} has yet to visit, newest first. None of them is freed meanwhile. */
    private final Deque<Removal> purgeScans = new ArrayDeque<>();

    private final long startNanos;
    private long removedBytes;
    private long burstStartNanos;
    private long lastRemovalNanos;
    private long lastReviewNanos;
    private boolean hasEndedEntries;
    private boolean isRunning;

    Reclaimer(StoreContext context, CommitQueue commits, FileHandles handles, BackgroundSaver checkpointSaver) {
        this.context = context;
        this.commits = commits;
        this.handles = handles;
        this.checkpointSaver = checkpointSaver;
        pacer = new ReclaimPacer(context, checkpointSaver);
        purgeSearch = new PurgeSearch(context);
        lastRemovalNanos = context.loop().readNanos();
        startNanos = lastRemovalNanos;
        burstStartNanos = lastRemovalNanos;
        lastReviewNanos = lastRemovalNanos;
    }

    void addReleasedRecords(Garbage garbage) {
        removals.add(createRemoval(garbage));
        extendBurst();
    }

    /** Keeps {@code files} until {@link #releaseUnclaimedContent}, except the purged ones. */
    void addUnclaimedFiles(Garbage files) {
        unclaimedFiles.add(files);
    }

    /** Reclaims the content that was kept for the claims in unread pages. */
    void releaseUnclaimedContent() {
        unclaimedFiles.forEach(this::addReleasedRecords);
        unclaimedFiles.clear();
        for (Segment segment : context.segments().listSegments()) {
            if (segment.hasUnclaimedContent) {
                segment.hasUnclaimedContent = false;
                context.segments().markDirty(segment);
            }
        }
    }

    /** Takes what single removals from the index have left. */
    void collectGarbage() {
        GarbageList garbage = context.index().takeGarbage();
        if (garbage.hasSegmentCopy()) {
            extendBurst();
        }
        if (garbage.getLength() > 0) {
            removals.add(createRemoval(garbage));
        }
    }

    /** Has the bytes of all purged blobs deleted before any other garbage, and hastens the running job. */
    void prioritizePurges() {
        purgeSearch.restart();
        restartPurgeScans();
    }

    private void restartPurgeScans() {
        collectGarbage();
        purgeScans.clear();
        for (Removal removal : removals) {
            removal.purgeScanIndex = removal.nextIndex;
            purgeScans.addFirst(removal);
        }
        unclaimedFiles.forEach(
                files -> purgeScans.add(new Removal(files, context.index().getRemovalVersion())));
        pacer.setUrgent(true);
    }

    long computeReclaimableBytes() {
        long byteCount = removedBytes + context.index().getGarbageBytes();
        for (Segment segment : context.segments().listSegments()) {
            byteCount += segment.getGarbageBytes();
        }
        return byteCount;
    }

    /** Starts the next job, if there is one and none is running. Called periodically. */
    void poll() {
        pacer.sampleWriteRate();
        hasEndedEntries = context.index().countEndedEntries() > MAX_ENDED_ENTRY_COUNT;
        collectGarbage();
        long nowNanos = context.loop().readNanos();
        if (context.space().isLow() && nowNanos - startNanos >= MAX_UNREAD_CLAIM_NANOS) {
            releaseUnclaimedContent();
        }
        if (nowNanos - lastReviewNanos >= REVIEW_INTERVAL_NANOS) {
            // Finds the segments whose compaction failed, or that a lower threshold now includes.
            lastReviewNanos = nowNanos;
            context.segments().listSegments().stream()
                    .filter(segment -> segment.hasPurgedRecord || needsCompaction(segment))
                    .forEach(context.segments()::markDirty);
            markSegmentsForMerge();
        }
        Segment active = commits.findActiveSegment();
        if (active != null && needsSealing(active)) {
            commits.sealActiveSegment();
        }
        if (!isRunning
                && (!removals.isEmpty()
                        || !purgeScans.isEmpty()
                        || purgeSearch.hasStep()
                        || context.segments().peekDirtySegment() != null)) {
            isRunning = true;
            pacer.scheduleFirstStep(this::runJob);
        }
    }

    /** Keeps the largest small segments, half of the limit, so that a merge writes little and is not repeated at each seal. */
    private void markSegmentsForMerge() {
        List<Segment> smallSegments = context.segments().listSegments().stream()
                .filter(this::isSmall)
                .sorted(Comparator.comparingLong(segment -> -segment.liveBytes))
                .toList();
        if (smallSegments.size() <= MAX_SMALL_SEGMENT_COUNT
                || getCompactionThreshold() > 1
                || context.space().isLow()) {
            return;
        }
        for (Segment segment : smallSegments.subList(MAX_SMALL_SEGMENT_COUNT / 2, smallSegments.size())) {
            segment.needsMerge = true;
            context.segments().markDirty(segment);
        }
    }

    private boolean isSmall(Segment segment) {
        return segment.isSealed
                && !segment.isRetained()
                && segment.liveBytes > 0
                && segment.liveBytes < context.options().segmentBytes() / 4
                && segment.liveCount < ActiveSegment.MAX_RECORD_COUNT / 4;
    }

    private Removal createRemoval(Garbage garbage) {
        removedBytes += garbage.getByteCount();
        return new Removal(garbage, context.index().getRemovalVersion());
    }

    private void extendBurst() {
        long nowNanos = context.loop().readNanos();
        if (nowNanos - lastRemovalNanos >= QUIET_NANOS) {
            burstStartNanos = nowNanos;
        }
        lastRemovalNanos = nowNanos;
    }

    private boolean hasDurableRemoval() {
        return !removals.isEmpty() && checkpointSaver.isSaved(removals.getFirst().version);
    }

    private void runJob() {
        Segment segment = context.segments().peekDirtySegment();
        boolean isUrgent = segment != null && segment.hasPurgedRecord;
        pacer.setUrgent(isUrgent || !purgeScans.isEmpty() || purgeSearch.hasStep());
        if (!purgeScans.isEmpty()) {
            scanForPurges();
        } else if (!isUrgent && purgeSearch.hasStep()) {
            purgeSearch.runStep(() -> pacer.scheduleStep(0, this::runJob));
        } else if (hasDurableRemoval() && !isUrgent) {
            processRemovals();
        } else if (segment == null || (segment.liveBytes > 0 && !isUrgent && !mayCleanSegments())) {
            isRunning = !removals.isEmpty();
            if (isRunning) {
                pacer.scheduleAfterSave(this::runJob);
            }
        } else {
            context.segments().markClean(segment);
            if (segment.hasPurgedRecord && segment.hasUnclaimedContent && !segment.hasUnreadPages) {
                new PurgeErasure(context, pacer, segment, this::runJob).start();
            } else if (!segment.isSealed || segment.isRetained()) {
                // Sealing, the end of its retention, or the next recovery marks it dirty again.
                pacer.scheduleStep(0, this::runJob);
            } else if (segment.liveBytes == 0) {
                deallocateSegment(segment, 0);
            } else {
                new SegmentCleanup(
                                context,
                                commits,
                                pacer,
                                segment,
                                getCompactionThreshold(),
                                () -> completeCleanup(segment))
                        .start();
            }
        }
    }

    /** Claims that were superseded just now keep a compacted segment. It must be deleted before the next takes the reserve. */
    private void completeCleanup(Segment segment) {
        if (segment.hasPurgedRecord && segment.liveBytes > 0) {
            // Later removals in this segment may be what has kept it. Accounting for them marks it dirty again.
            restartPurgeScans();
        }
        if (segment.liveClaimBytes == 0) {
            runJob();
        } else {
            collectGarbage();
            pacer.runAfterRemovals(this::runJob);
        }
    }

    private void processRemovals() {
        List<Copy> files = new ArrayList<>();
        int copyCount = 0;
        while (hasDurableRemoval() && copyCount++ < MAX_STEP_COPIES && files.size() < MAX_STEP_FILES) {
            Removal removal = removals.getFirst();
            if (removal.nextIndex == removal.garbage.getLength()) {
                removals.removeFirst().garbage.free();
                continue;
            }
            Copy file = accountRecords(removal, removal.nextIndex++);
            if (file != null) {
                files.add(file);
            }
        }
        deleteFiles(listFileNames(files), () -> {
            for (Copy copy : files) {
                removedBytes -= copy.size();
                context.space().recordDeallocation(copy.getDiskBytes());
            }
        });
    }

    /**
     * Passes the queue of file deletions, which can take hours. It deletes only the files of purged blobs, whose space {@link
     * #processRemovals} still accounts, and accounts the garbage in segments, without which none can be compacted.
     */
    private void scanForPurges() {
        Removal removal = purgeScans.getFirst();
        if (!checkpointSaver.isSaved(removal.version)) {
            pacer.scheduleAfterSave(this::runJob);
            return;
        }
        List<Copy> files = new ArrayList<>();
        int endIndex = Math.min(removal.garbage.getLength(), removal.purgeScanIndex + MAX_STEP_COPIES);
        while (removal.purgeScanIndex < endIndex && files.size() < MAX_STEP_FILES) {
            Copy file = accountRecords(removal, removal.purgeScanIndex++);
            if (file != null && context.isPurged(file.digest())) {
                files.add(file);
            }
        }
        if (removal.purgeScanIndex == removal.garbage.getLength()) {
            purgeScans.removeFirst();
        }
        deleteFiles(listFileNames(files), () -> {});
    }

    /** Accounts the records in segments at {@code index}, once. Returns the copy at that index if it has its own file. */
    private @Nullable Copy accountRecords(Removal removal, int index) {
        Copy copy = removal.garbage.findCopyAt(index);
        boolean hasFile = copy != null && copy.hasOwnFile() && !copy.isMissing();
        if (index == removal.accountedCount) {
            removal.accountedCount++;
            Copy claimRecord = removal.garbage.findClaimRecordAt(index);
            if (claimRecord != null) {
                context.segments().recordGarbage(claimRecord);
            }
            if (copy != null && !hasFile) {
                recordSegmentGarbage(copy);
            }
        }
        return hasFile ? copy : null;
    }

    private static List<String> listFileNames(List<Copy> copies) {
        return copies.stream()
                .flatMap(copy -> Stream.of(ChunkHashes.findFileName(copy), copy.getFileName()))
                .filter(Objects::nonNull)
                .toList();
    }

    private void recordSegmentGarbage(Copy copy) {
        removedBytes -= copy.size();
        if (!copy.isMissing()) {
            context.segments().getSegment(copy.segmentId()).hasPurgedRecord |= context.isPurged(copy.digest());
            context.segments().recordGarbage(copy);
        }
    }

    /**
     * Frees the blocks of a dead segment from {@code position} on, a step at a time, and then deletes it. A file system that
     * discards freed blocks would stall every commit on its device if a whole segment were freed at once.
     */
    private void deallocateSegment(Segment segment, long position) {
        if (segment.sizeBytes - position <= MAX_STEP_FREED_BYTES
                || context.space().isLow()
                || context.options().reclaimPolicy().holeAlignmentBytes() == 0) {
            deleteSegment(segment);
            return;
        }
        DiskTasks.Task<Boolean> punching = () -> {
            try (DiskFile file = context.disk().openOrCreateFile(FileNames.formatSegment(segment.id))) {
                return file.punchHole(position, MAX_STEP_FREED_BYTES);
            }
        };
        Consumer<Boolean> continuation = isPunched -> {
            long nextPosition = isPunched ? position + MAX_STEP_FREED_BYTES : segment.sizeBytes;
            pacer.scheduleStep(DELETION_CHARGE_BYTES, () -> deallocateSegment(segment, nextPosition));
        };
        context.tasks()
                .submit(context.executors().background(), punching, continuation, _ -> continuation.accept(false));
    }

    private void deleteSegment(Segment segment) {
        List<String> names = List.of(
                FileNames.formatSummary(segment.id),
                FileNames.formatSegment(segment.id),
                FileNames.formatRemovedDigests(segment.id));
        deleteFiles(names, () -> {
            context.segments().removeSegment(segment);
            handles.evictSegment(segment.id);
            context.space().recordDeallocation(segment.getAllocatedBytes());
        });
    }

    /** The deletions need not be durable: recovery finds the same garbage again. */
    private void deleteFiles(List<String> names, Runnable onDeleted) {
        DiskTasks.Action deletion = () -> {
            for (String name : names) {
                context.disk().deleteFile(name);
            }
        };
        context.tasks().submitWrite(context.executors().background(), deletion, _ -> {
            onDeleted.run();
            pacer.scheduleStep((long) names.size() * DELETION_CHARGE_BYTES, this::runJob);
        });
    }

    private boolean mayCleanSegments() {
        long nowNanos = context.loop().readNanos();
        return !hasEndedEntries
                && (context.space().isLow()
                        || nowNanos - lastRemovalNanos >= QUIET_NANOS
                        || nowNanos - burstStartNanos >= MAX_BURST_NANOS);
    }

    private boolean needsSealing(Segment active) {
        return active.hasPurgedRecord
                || purgeSearch.isWaitingFor(active)
                || (active.getGarbageBytes() > 0
                        && mayCleanSegments()
                        && active.getGarbageBytes() >= LOW_SPACE_COMPACTION_THRESHOLD * active.getAllocatedBytes());
    }

    private boolean needsCompaction(Segment segment) {
        return segment.getGarbageBytes() > getCompactionThreshold() * segment.getAllocatedBytes();
    }

    private double getCompactionThreshold() {
        double threshold = context.options().reclaimPolicy().compactionThreshold();
        return threshold <= 1 && context.space().isLow()
                ? Math.min(threshold, LOW_SPACE_COMPACTION_THRESHOLD)
                : threshold;
    }
}
