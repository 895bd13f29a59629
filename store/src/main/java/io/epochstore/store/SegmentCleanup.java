package io.epochstore.store;

import io.epochstore.core.disk.DiskFile;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.FileNames;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.format.SegmentScanner;
import io.epochstore.store.format.SegmentSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reclaims the garbage in one sealed segment. It punches holes between the live records, unless that would leave more
 * garbage than the threshold, or the segment needs a merge; then it moves them to the active segment, which leaves this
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

    private final StoreContext context;
    private final CommitQueue commits;
    private final ReclaimPacer pacer;
    private final Segment segment;
    private final String fileName;
    private final double compactionThreshold;
    private final boolean isMerge;
    private final Runnable onDone;
    private final int alignment;
    private final List<Copy> liveCopies = new ArrayList<>();
    private final List<Hole> newHoles = new ArrayList<>();

    /** The bytes of all holes, once the new ones are punched. */
    private long holeBytes;

    private boolean hasGapNewGarbage;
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
            return summary != null
                    ? summary
                    : SegmentScanner.scanSegment(file, segment.id, context.format())
                            .summary();
        }
    }

    private void classifyRecords(SegmentSummary summary, int startIndex) {
        int endIndex = Math.min(summary.getCopyCount(), startIndex + MAX_STEP_LOOKUPS);
        for (int index = startIndex; index < endIndex; index++) {
            Copy copy = summary.getCopy(index);
            if (context.index().isIndexed(copy)) {
                addGap(copy.offset());
                liveCopies.add(copy);
            } else {
                hasGapNewGarbage = true;
            }
        }
        if (endIndex < summary.getCopyCount()) {
            pacer.scheduleStep(MAX_STEP_LOOKUPS * 64L, () -> classifyRecords(summary, endIndex));
            return;
        }
        if (liveCopies.stream().mapToLong(Copy::getDiskBytes).sum() != segment.liveBytes) {
            // The scan missed a live record, or a removal may not be durable yet. A hole would destroy that record.
            // Its removal or repair marks the segment dirty again.
            onDone.run();
            return;
        }
        addGap(segment.sizeBytes);
        if (isMerge || exceedsThreshold(holeBytes)) {
            relocateCopies(0, () -> punchHoles(0));
        } else {
            punchHoles(0);
        }
    }

    /** Plans the hole between the last live record and {@code endOffset}. */
    private void addGap(long endOffset) {
        long startOffset = liveCopies.isEmpty() ? 0 : liveCopies.getLast().getEndOffset();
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

    /** Moves the live copies from {@code startIndex} on, and runs {@code fallback} if any stays. */
    private void relocateCopies(int startIndex, Runnable fallback) {
        if (startIndex == liveCopies.size()) {
            (segment.liveBytes == 0 ? onDone : fallback).run();
            return;
        }
        int startOffset = liveCopies.get(startIndex).offset();
        int endIndex = startIndex + 1;
        while (endIndex < liveCopies.size()
                && liveCopies.get(endIndex).getEndOffset() - startOffset <= MAX_STEP_BYTES) {
            endIndex++;
        }
        List<Copy> copies = liveCopies.subList(startIndex, endIndex);
        long spanBytes = copies.getLast().getEndOffset() - startOffset;
        submitRead(
                () -> readCopies(copies, (int) spanBytes),
                contents -> pacer.scheduleStep(
                        spanBytes,
                        () -> submitRelocations(copies, contents, isMoved -> {
                            Runnable next =
                                    isMoved ? () -> relocateCopies(startIndex + copies.size(), fallback) : fallback;
                            pacer.scheduleStep(0, next);
                        })));
    }

    /** Returns an empty content for each copy that is corrupt or unreadable. */
    private List<Optional<RecordFormat.Content>> readCopies(List<Copy> copies, int spanBytes) throws IOException {
        int startOffset = copies.getFirst().offset();
        byte[] span = new byte[spanBytes];
        try (DiskFile file = context.disk().openFile(fileName)) {
            try {
                file.read(startOffset, span);
            } catch (IOException e) {
                return copies.stream().map(copy -> tryReadCopy(file, copy)).toList();
            }
        }
        return copies.stream()
                .map(copy -> Optional.ofNullable(context.format().extractBlob(copy, span, copy.offset() - startOffset)))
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
                relocateCopies(0, onDone);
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
            SegmentSummary summary = new SegmentSummary(segment.id, holeBytes);
            liveCopies.forEach(summary::addCopy);
            summary.save(context.disk());
        };
        context.space().recordDeallocation(holeBytes - segment.holeBytes);
        segment.holeBytes = holeBytes;
        submitWrite(rewrite, HOLE_CHARGE_BYTES + 48L * liveCopies.size(), onDone);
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
