package io.epochstore.store;

import io.epochstore.core.disk.Disk;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.store.format.Bytes;
import io.epochstore.store.format.Checkpoint;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.FileNames;
import io.epochstore.store.format.Identity;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.format.SegmentScanner;
import io.epochstore.store.format.SegmentSummary;
import io.epochstore.store.index.BlobIndex;
import io.epochstore.store.index.IndexBuilder;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a data directory into memory, and makes all that it reads durable (P1). Blocks. */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    /**
     * The recovered state.
     *
     * @param unlistedFiles the large blobs that were released or replaced, and are still to be deleted
     */
    record Result(BlobIndex index, SegmentTable segments, SpaceAccount space, List<Copy> unlistedFiles) {}

    private final Disk disk;
    private final RecordFormat format;
    private final boolean hasCheckpoint;
    private final SpaceAccount space;
    private final IndexBuilder builder;
    private final SegmentTable segments = new SegmentTable();
    private final Map<Integer, Segment> segmentsById = new HashMap<>();
    /** The bytes that each segment's summary lists. Where fewer are live, the segment has unexamined garbage. */
    private final Map<Integer, Long> summarizedBytes = new HashMap<>();

    Recovery(Disk disk, StoreOptions options, Identity identity, @Nullable Checkpoint checkpoint) {
        this.disk = disk;
        format = new RecordFormat(identity.secret());
        hasCheckpoint = checkpoint != null;
        space = new SpaceAccount(options);
        builder = new IndexBuilder(
                checkpoint == null ? Checkpoint.createEmpty() : checkpoint,
                Bytes.mixBits(identity.secret()),
                copy -> !copy.hasOwnFile() && copy.getEndOffset() > getSegment(copy).sizeBytes);
    }

    Result recoverFiles(List<String> fileNames) throws IOException {
        Set<Integer> segmentIds = new TreeSet<>();
        List<String> blobFileNames = new ArrayList<>();
        for (String name : fileNames) {
            FileNames.parseSegmentId(name).ifPresent(segmentIds::add);
            FileNames.parseBlob(name).ifPresent(copy -> {
                blobFileNames.add(name);
                builder.addCopy(copy);
                space.recordAllocation(copy.getDiskBytes());
            });
            if (FileNames.isStaged(name)) {
                disk.deleteFile(name);
            }
        }
        if (!hasCheckpoint && !segmentIds.isEmpty()) {
            LOG.warn("data directory {} has no intact checkpoint; scanning {} segments", disk, segmentIds.size());
        }
        for (int segmentId : segmentIds) {
            recoverSegment(segments.addSegment(segmentId));
        }
        disk.syncDirectory();

        BlobIndex index = builder.build(copy -> {
            if (!copy.hasOwnFile()) {
                getSegment(copy).liveBytes += copy.getDiskBytes();
            }
        });
        for (Segment segment : segments.listSegments()) {
            if (segment.liveBytes == 0 || segment.liveBytes < summarizedBytes.getOrDefault(segment.id, 0L)) {
                segments.markDirty(segment);
            }
        }
        space.setFileSystemFreeBytes(disk.getFreeBytes());
        List<Copy> unlistedFiles = blobFileNames.stream()
                .flatMap(name -> FileNames.parseBlob(name).stream())
                .filter(copy -> !index.isListed(copy))
                .toList();
        return new Result(index, segments, space, unlistedFiles);
    }

    private void recoverSegment(Segment segment) throws IOException {
        // Only the checkpoint says which summarized records were released, and so may have been punched out.
        SegmentSummary summary = hasCheckpoint ? SegmentSummary.load(disk, segment.id) : null;
        try (DiskFile file = disk.openFile(FileNames.formatSegment(segment.id))) {
            if (summary == null) {
                file.sync();
                // After a failed fsync, the cache may show bytes that the device never got.
                file.evictCache();
                summary = SegmentScanner.scanSegment(file, segment.id, format);
                summary.save(disk);
            }
            segment.sizeBytes = file.getSize();
        } catch (NoSuchFileException e) {
            if (summary == null) {
                disk.deleteFile(FileNames.formatSummary(segment.id));
                summary = new SegmentSummary(segment.id, 0);
            }
        }
        segment.holeBytes = Math.min(summary.getHoleBytes(), segment.sizeBytes);
        segment.isSealed = true;
        segmentsById.put(segment.id, segment);
        space.recordAllocation(segment.getAllocatedBytes());
        long byteCount = 0;
        for (int index = 0; index < summary.getCopyCount(); index++) {
            Copy copy = summary.getCopy(index);
            builder.addCopy(copy);
            byteCount += copy.getDiskBytes();
        }
        summarizedBytes.put(segment.id, byteCount);
    }

    /** Called twice per blob, so it avoids the table's sorted map. */
    private Segment getSegment(Copy copy) {
        return Objects.requireNonNull(segmentsById.get(copy.segmentId()));
    }
}
