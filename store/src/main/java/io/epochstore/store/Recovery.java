package io.epochstore.store;

import io.epochstore.core.disk.DescriptorLimitException;
import io.epochstore.core.disk.Disk;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.store.format.Bytes;
import io.epochstore.store.format.Checkpoint;
import io.epochstore.store.format.CommitRange;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.FileNames;
import io.epochstore.store.format.Identity;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.format.RemovedDigests;
import io.epochstore.store.format.SegmentScanner;
import io.epochstore.store.format.SegmentSummary;
import io.epochstore.store.index.BlobIndex;
import io.epochstore.store.index.Garbage;
import io.epochstore.store.index.IndexBuilder;
import io.epochstore.store.index.IndexBuilder.Condition;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a data directory into memory, and makes all that it reads durable (P1). Blocks. */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    /**
     * The recovered state.
     *
     * @param unindexedFiles the large blobs that were released or replaced, and are still to be deleted
     * @param unreadPages the indexes of the pages that could not be read, by segment ID
     */
    record Result(
            BlobIndex index,
            SegmentTable segments,
            SpaceAccount space,
            List<Garbage> unindexedFiles,
            Map<Integer, BitSet> unreadPages) {}

    private final Disk disk;
    private final RecordFormat format;
    private final boolean hasCheckpoint;
    private final CommitRange commitRange;
    private final SpaceAccount space;
    private final IndexBuilder builder;
    private final SegmentTable segments = new SegmentTable();
    private final Map<Integer, Segment> segmentsById = new HashMap<>();
    /** The bytes that each segment's summary lists. Where fewer are live, the segment has unexamined garbage. */
    private final Map<Integer, Long> summarizedBytes = new HashMap<>();

    private final Map<Copy, Condition> scanFailures = new HashMap<>();
    private final Set<Integer> unopenedSegmentIds = new HashSet<>();
    private final Map<Integer, BitSet> unreadPages = new TreeMap<>();

    /** A record with a lower sequence was durable, and so may have been acknowledged. */
    private final long durableSequenceLimit;

    /** Whether a segment has unread pages, and no later one has had a summary. */
    private boolean hasUnreadTail;

    Recovery(Disk disk, StoreOptions options, Identity identity, @Nullable Checkpoint checkpoint) throws IOException {
        this.disk = disk;
        format = new RecordFormat(identity.secret());
        hasCheckpoint = checkpoint != null;
        space = new SpaceAccount(options);
        commitRange = CommitRange.load(disk);
        // Without a checkpoint, a punched record cannot be told from a damaged one. All partitions are lost then.
        durableSequenceLimit = checkpoint == null ? 0 : Math.max(checkpoint.sequenceLimit(), commitRange.endSequence());
        builder = new IndexBuilder(
                checkpoint == null ? Checkpoint.createEmpty() : checkpoint,
                commitRange,
                Bytes.mixBits(identity.secret()),
                this::getCondition);
    }

    /** With {@code mayHaveClaimRecords}, an unread page may have the only claim on content in another file. */
    Result recoverFiles(List<String> fileNames, boolean mayHaveClaimRecords) throws IOException {
        NavigableSet<Integer> segmentIds = new TreeSet<>();
        for (String name : fileNames) {
            FileNames.parseSegmentId(name).ifPresent(segmentIds::add);
            if (FileNames.isStaged(name)) {
                disk.deleteFile(name);
            }
        }
        LongAdder fileBytes = new LongAdder();
        BlobFiles.recoverCopies(disk, fileNames, copy -> {
            builder.addRecord(copy, copy.fileClaim());
            fileBytes.add(copy.getDiskBytes());
        });
        space.recordAllocation(fileBytes.sum());
        boolean hasStoredBlobs = !segmentIds.isEmpty() || fileBytes.sum() > 0 || commitRange.countSequences() > 0;
        if (hasStoredBlobs && !hasCheckpoint) {
            builder.reportUnattributedLoss("data directory %s has no intact checkpoint".formatted(disk));
        }
        for (int segmentId : segmentIds) {
            recoverSegment(segments.addSegment(segmentId));
        }
        if (hasUnreadTail) {
            // After a power loss, nothing else has a trace of the newest records.
            builder.reportUnattributedLoss("a segment after the last summary has unreadable pages");
        }
        disk.syncDirectory();

        IndexBuilder.Result built = builder.build(copy -> {
            if (!copy.hasOwnFile()) {
                getSegment(copy).addLiveRecord(copy);
            }
        });
        for (Segment segment : segments.listSegments()) {
            boolean hasUnindexedRecord = segment.liveBytes < summarizedBytes.getOrDefault(segment.id, 0L);
            segment.hasUnclaimedContent = hasUnindexedRecord && mayHaveClaimRecords && !unreadPages.isEmpty();
            if (segment.liveBytes == 0 || hasUnindexedRecord) {
                segments.markDirty(segment);
            }
        }
        space.setFileSystemFreeBytes(disk.getFreeBytes());
        return new Result(built.index(), segments, space, built.unindexedFiles(), unreadPages);
    }

    private void recoverSegment(Segment segment) throws IOException {
        // Only the checkpoint says which summarized records were released, and so may have been punched out.
        SegmentSummary summary = hasCheckpoint ? SegmentSummary.load(disk, segment.id) : null;
        hasUnreadTail &= summary == null;
        try (DiskFile file = disk.openFile(FileNames.formatSegment(segment.id))) {
            if (summary == null) {
                summary = scanSegment(segment, file);
            }
            segment.sizeBytes = file.getSize();
        } catch (NoSuchFileException e) {
            summary = Objects.requireNonNullElse(summary, new SegmentSummary(segment.id, 0));
        } catch (IOException e) {
            if (summary == null || e instanceof DescriptorLimitException) {
                throw e;
            }
            LOG.warn("the copies in segment={} count as damaged until it can be opened: {}", segment.id, e.toString());
            unopenedSegmentIds.add(segment.id);
            segment.sizeBytes = summary.getEndOffset();
        }
        segment.holeBytes = Math.min(summary.getHoleBytes(), segment.sizeBytes);
        segment.isSealed = true;
        segmentsById.put(segment.id, segment);
        space.recordAllocation(segment.getAllocatedBytes());
        long byteCount = 0;
        long endOffset = 0;
        for (int index = 0; index < summary.getCopyCount(); index++) {
            Copy copy = summary.getCopy(index);
            builder.addRecord(copy, summary.getClaim(index));
            byteCount += copy.getDiskBytes();
            segment.addPadding(copy, endOffset);
            endOffset = copy.getEndOffset();
        }
        summarizedBytes.put(segment.id, byteCount);
    }

    private SegmentSummary scanSegment(Segment segment, DiskFile file) throws IOException {
        file.sync();
        // After a failed fsync, the cache may show bytes that the device never got.
        file.evictCache();
        SegmentScanner.Result scan = SegmentScanner.scanSegment(file, segment.id, format);
        scan.unreadableCopies().forEach(copy -> scanFailures.put(copy, Condition.DAMAGED));
        for (Copy copy : scan.corruptCopies()) {
            scanFailures.put(copy, copy.sequence() < durableSequenceLimit ? Condition.DAMAGED : Condition.TORN);
        }
        boolean isRecorded = !scan.hasUnknownBytes() || RemovedDigests.tryAppendUnknownDigest(disk, segment.id);
        if (!scan.isComplete()) {
            LOG.warn(
                    "segment={} has unreadable pages; they are retried, and it is kept whole until a start reads them",
                    segment.id);
            segment.hasUnreadPages = true;
            unreadPages.put(segment.id, scan.unreadablePages());
            hasUnreadTail = true;
            builder.reserveSequences(file.getSize() / RecordFormat.HEADER_BYTES);
        } else if (scan.corruptCopies().isEmpty() && !hasUnreadTail && isRecorded) {
            scan.summary().save(disk);
        } else {
            // A summary would hide the failures. The cleanup writes it once a checkpoint has recorded them.
            segments.markDirty(segment);
        }
        return scan.summary();
    }

    private Condition getCondition(Copy copy) {
        if (copy.hasOwnFile()) {
            return Condition.PRESENT;
        }
        if (!unopenedSegmentIds.isEmpty() && unopenedSegmentIds.contains(copy.segmentId())) {
            return Condition.UNOPENED;
        }
        boolean isMissing = copy.getEndOffset() > getSegment(copy).sizeBytes;
        Condition condition = isMissing ? Condition.DAMAGED : Condition.PRESENT;
        return scanFailures.isEmpty() ? condition : scanFailures.getOrDefault(copy, condition);
    }

    /** Called twice per blob, so it avoids the table's sorted map. */
    private Segment getSegment(Copy copy) {
        return Objects.requireNonNull(segmentsById.get(copy.segmentId()));
    }
}
