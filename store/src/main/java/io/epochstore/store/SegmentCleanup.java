package io.epochstore.store;

import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.disk.DiskFullException;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.FileNames;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.format.RemovedDigests;
import io.epochstore.store.format.SegmentScanner;
import io.epochstore.store.format.SegmentSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reclaims the garbage in one sealed segment. It punches holes between the live records, unless that would leave more
 * garbage than the threshold, or the segment needs a merge or has a purged blob; then it moves them to the active segment, which leaves this
 * one to be deleted.
 */
final class SegmentCleanup {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentCleanup.class);

    private static final int MAX_STEP_LOOKUPS = 1024;
    private static final int MAX_STEP_BYTES = 512 << 10;
    private static final int MAX_STEP_HOLES = 16;

    /** A hole costs the file system's journal about as much as writing this many bytes. */
    private static final int HOLE_CHARGE_BYTES = 32 << 10;

    private record Hole(long position, long length) {}

    /** An entry of the summary. */
    private record StoredRecord(Copy copy, Claim claim) {}

    private final StoreContext context;
    private final CommitQueue commits;
    private final ReclaimPacer pacer;
    private final Segment segment;
    private final String fileName;
    private final double compactionThreshold;
    private final boolean isMerge;
    private final Runnable onDone;
    private final int alignment;
    private final long startClaimBytes;
    private final List<StoredRecord> liveRecords = new ArrayList<>();

    /** The live records and the purged ones, which stay in the summary so that a restart still finds that it must be compacted. */
    private final List<StoredRecord> summarizedRecords = new ArrayList<>();

    private final List<Digest> removedDigests = new ArrayList<>();
    private final List<Hole> newHoles = new ArrayList<>();

    /** The bytes of all holes, once the new ones are punched. */
    private long holeBytes;

    private boolean hasGapNewGarbage;
    private boolean hasDeadClaimRecord;
    private volatile boolean isScanned;
    private volatile boolean hasUnknownBytes;
    private volatile boolean canPunch = true;

    SegmentCleanup(
            StoreContext context,
            CommitQueue commits,
            ReclaimPacer pacer,
            Segment segment,
            double compactionThreshold,
            Runnable onDone) {
        this.context = context;
        this.commits = commits;
        this.pacer = pacer;
        this.segment = segment;
        this.compactionThreshold = compactionThreshold;
        this.onDone = onDone;
        isMerge = segment.needsMerge;
        startClaimBytes = segment.liveClaimBytes;
        fileName = FileNames.formatSegment(segment.id);
        alignment = context.options().reclaimPolicy().holeAlignmentBytes();
    }

    void start() {
        segment.needsMerge = false;
        submitRead(this::loadSummary, summary -> pacer.scheduleStep(0, () -> classifyRecords(summary, 0)));
    }

    private SegmentSummary loadSummary() throws IOException {
        // A segment that is missing or cannot be opened is left as it is, until its copies are repaired.
        try (DiskFile file = context.disk().openFile(fileName)) {
            SegmentSummary summary = SegmentSummary.load(context.disk(), segment.id);
            isScanned = summary == null;
            if (summary != null) {
                return summary;
            }
            SegmentScanner.Result scan = SegmentScanner.scanSegment(file, segment.id, context.format());
            hasUnknownBytes = scan.hasUnknownBytes();
            return scan.summary();
        }
    }

    private void classifyRecords(SegmentSummary summary, int startIndex) {
        int endIndex = Math.min(summary.getCopyCount(), startIndex + MAX_STEP_LOOKUPS);
        for (int index = startIndex; index < endIndex; index++) {
            Copy copy = summary.getCopy(index);
            StoredRecord record = new StoredRecord(copy, summary.getClaim(index));
            if (context.index().isIndexed(copy)) {
                addGap(copy.offset());
                liveRecords.add(record);
                summarizedRecords.add(record);
            } else {
                addDeadRecord(record);
            }
        }
        if (endIndex < summary.getCopyCount()) {
            pacer.scheduleStep(MAX_STEP_LOOKUPS * 64L, () -> classifyRecords(summary, endIndex));
        } else if (!matchesSpaceAccount()) {
            // The scan missed a live record, or a removal may not be durable yet. A hole would destroy that record.
            // Its removal or repair marks the segment dirty again. A release may cause that for hours.
            if (isScanned) {
                onDone.run();
            } else {
                erasePurgedRecords(onDone);
            }
        } else if (hasDeadClaimRecord) {
            pacer.runAfterRemovals(this::reclaimGarbage);
        } else {
            reclaimGarbage();
        }
    }

    private void addDeadRecord(StoredRecord record) {
        hasGapNewGarbage = true;
        if (record.copy().isClaimRecord()) {
            hasDeadClaimRecord = true;
        } else if (context.isPurged(record.copy().digest())) {
            segment.hasPurgedRecord = true;
            summarizedRecords.add(record);
        } else if (context.version().hasClaims()) {
            removedDigests.add(record.copy().digest());
        }
    }

    /** Renewals may supersede claim records all the time, so those are compared only if a scan can have missed one. */
    private boolean matchesSpaceAccount() {
        return sumLiveBytes(false) == segment.liveBytes - segment.liveClaimBytes
                && (!isScanned || sumLiveBytes(true) == startClaimBytes);
    }

    private long sumLiveBytes(boolean isClaimRecord) {
        return liveRecords.stream()
                .map(StoredRecord::copy)
                .filter(copy -> copy.isClaimRecord() == isClaimRecord)
                .mapToLong(Copy::getDiskBytes)
                .sum();
    }

    private void reclaimGarbage() {
        addGap(segment.sizeBytes);
        if (segment.hasPurgedRecord) {
            pacer.setUrgent(true);
        }
        if (isMerge || segment.hasPurgedRecord || exceedsThreshold(holeBytes)) {
            relocateRecords(0, () -> erasePurgedRecords(() -> punchHoles(0)));
        } else {
            punchHoles(0);
        }
    }

    /** For a segment that stays, as it may for days with a damaged copy or a full disk. */
    private void erasePurgedRecords(Runnable next) {
        if (segment.hasPurgedRecord) {
            new PurgeErasure(context, pacer, segment, next).start();
        } else {
            next.run();
        }
    }

    /** Plans the hole between the last live record and {@code endOffset}. */
    private void addGap(long endOffset) {
        long startOffset =
                liveRecords.isEmpty() ? 0 : liveRecords.getLast().copy().getEndOffset();
        if (alignment > 0) {
            long position = Math.ceilDiv(startOffset, alignment) * alignment;
            long length = Math.min(endOffset, segment.sizeBytes) / alignment * alignment - position;
            holeBytes += Math.max(0, length);
            if (length > 0 && (hasGapNewGarbage || segment.holeBytes == 0)) {
                newHoles.add(new Hole(position, length));
            }
        }
        hasGapNewGarbage = false;
    }

    private boolean exceedsThreshold(long expectedHoleBytes) {
        long allocatedBytes = segment.sizeBytes - expectedHoleBytes;
        return allocatedBytes - segment.liveBytes > compactionThreshold * allocatedBytes;
    }

    /** Moves the live records from {@code startIndex} on, and runs {@code fallback} if any stays. */
    private void relocateRecords(int startIndex, Runnable fallback) {
        if (startIndex == liveRecords.size()) {
            (segment.liveBytes == 0 ? onDone : fallback).run();
            return;
        }
        int startOffset = liveRecords.get(startIndex).copy().offset();
        int endIndex = startIndex + 1;
        while (endIndex < liveRecords.size()
                && liveRecords.get(endIndex).copy().getEndOffset() - startOffset <= MAX_STEP_BYTES) {
            endIndex++;
        }
        List<StoredRecord> records = liveRecords.subList(startIndex, endIndex);
        List<Copy> copies = records.stream().map(StoredRecord::copy).toList();
        long spanBytes = copies.getLast().getEndOffset() - startOffset;
        submitRead(
                () -> readRecords(records, (int) spanBytes),
                contents -> pacer.scheduleStep(
                        spanBytes,
                        () -> submitRelocations(copies, contents, isMoved -> {
                            Runnable next =
                                    isMoved ? () -> relocateRecords(startIndex + copies.size(), fallback) : fallback;
                            pacer.scheduleStep(0, next);
                        })));
    }

    /** Returns an empty content for each copy that is corrupt or unreadable. */
    private List<Optional<RecordFormat.Content>> readRecords(List<StoredRecord> records, int spanBytes)
            throws IOException {
        int startOffset = records.getFirst().copy().offset();
        byte[] span = new byte[spanBytes];
        try (DiskFile file = context.disk().openFile(fileName)) {
            try {
                file.read(startOffset, span);
            } catch (IOException e) {
                return collectContents(records, copy -> tryReadCopy(file, copy));
            }
        }
        return collectContents(
                records,
                copy -> Optional.ofNullable(context.format().extractBlob(copy, span, copy.offset() - startOffset)));
    }

    /** The summary has all of a claim record, so damage to the record itself does not matter. */
    private static List<Optional<RecordFormat.Content>> collectContents(
            List<StoredRecord> records, Function<Copy, Optional<RecordFormat.Content>> blobReader) {
        return records.stream()
                .map(record -> record.copy().isClaimRecord()
                        ? Optional.of(RecordFormat.Content.createClaimRecord(record.copy(), record.claim()))
                        : blobReader.apply(record.copy()))
                .toList();
    }

    private Optional<RecordFormat.Content> tryReadCopy(DiskFile file, Copy copy) {
        try {
            return Optional.ofNullable(context.format().readChunk(file, copy, 0));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /** Tells {@code callback} whether every intact copy was moved. */
    private void submitRelocations(
            List<Copy> copies, List<Optional<RecordFormat.Content>> contents, Consumer<Boolean> callback) {
        Set<WriteResult> results = new HashSet<>();
        for (int index = 0; index < copies.size(); index++) {
            Copy copy = copies.get(index);
            RecordFormat.Content content = contents.get(index).orElse(null);
            if (content == null) {
                context.reportDamage(copy, 0, "compaction found it corrupt or unreadable");
            } else if (context.index().isIndexed(copy)) {
                commits.submitRelocation(copy, content, results::add);
            }
        }
        commits.awaitWrites(() -> callback.accept(results.stream().allMatch(WriteResult.OK::equals)));
    }

    private void punchHoles(int startIndex) {
        if (!canPunch) {
            if (exceedsThreshold(segment.holeBytes)) {
                relocateRecords(0, onDone);
            } else {
                onDone.run();
            }
            return;
        }
        if (startIndex == newHoles.size()) {
            rewriteSummary();
            return;
        }
        List<Hole> holes = newHoles.subList(startIndex, Math.min(newHoles.size(), startIndex + MAX_STEP_HOLES));
        DiskTasks.Action punching = () -> {
            try (DiskFile file = context.disk().openOrCreateFile(fileName)) {
                for (Hole hole : holes) {
                    canPunch &= file.punchHole(hole.position(), hole.length());
                }
            }
        };
        submitWrite(punching, (long) holes.size() * HOLE_CHARGE_BYTES, () -> punchHoles(startIndex + holes.size()));
    }

    /** Drops the dead records from the summary, so that recovery skips them and knows that this work is done. */
    private void rewriteSummary() {
        DiskTasks.Action rewrite = () -> {
            try (DiskFile file = context.disk().openOrCreateFile(fileName)) {
                file.sync();
            }
            try {
                if (!removedDigests.isEmpty()) {
                    RemovedDigests.appendDigests(context.disk(), segment.id, removedDigests);
                }
            } catch (DiskFullException e) {
                return; // The old summary still names them.
            }
            if (hasUnknownBytes && !RemovedDigests.tryAppendUnknownDigest(context.disk(), segment.id)) {
                return;
            }
            SegmentSummary summary = new SegmentSummary(segment.id, holeBytes);
            summarizedRecords.forEach(record -> summary.addRecord(record.copy(), record.claim()));
            summary.save(context.disk());
        };
        context.space().recordDeallocation(holeBytes - segment.holeBytes);
        segment.holeBytes = holeBytes;
        submitWrite(rewrite, HOLE_CHARGE_BYTES + 48L * summarizedRecords.size(), onDone);
    }

    private <T> void submitRead(DiskTasks.Task<T> task, Consumer<T> onSuccess) {
        context.tasks().submit(context.executors().background(), task, onSuccess, failure -> {
            LOG.warn("cannot reclaim segment={}: {}", segment.id, failure.toString());
            pacer.scheduleStep(MAX_STEP_BYTES, onDone);
        });
    }

    private void submitWrite(DiskTasks.Action action, long chargedBytes, Runnable next) {
        context.tasks()
                .submitWrite(
                        context.executors().background(),
                        action,
                        result -> pacer.scheduleStep(chargedBytes, result == WriteResult.OK ? next : onDone));
    }
}
