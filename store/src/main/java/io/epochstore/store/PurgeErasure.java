package io.epochstore.store;

import io.epochstore.core.Limits;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.FileNames;
import io.epochstore.store.format.SegmentScanner;
import io.epochstore.store.format.SegmentSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R8: overwrites the purged blobs of one segment with zeros, if it cannot be compacted: it has a damaged copy, steady removals, no space, or
 * unindexed content that a claim in an unread page may need.
 */
record PurgeErasure(StoreContext context, ReclaimPacer pacer, Segment segment, Runnable onDone) {
    private static final Logger LOG = LoggerFactory.getLogger(PurgeErasure.class);

    private record Range(long startOffset, long endOffset) {}

    void start() {
        int purgeCount = context.index().getCutoffs().byDigest().size();
        if (segment.erasedPurgeCount == purgeCount) {
            pacer.scheduleStep(0, onDone);
            return;
        }
        context.tasks()
                .submit(
                        context.executors().background(),
                        this::loadSummary,
                        summary -> {
                            List<Range> ranges = listErasedRanges(summary);
                            pacer.runAfterRemovals(() -> context.tasks()
                                    .submit(
                                            context.executors().background(),
                                            () -> eraseRanges(ranges),
                                            isComplete -> {
                                                if (isComplete) {
                                                    segment.erasedPurgeCount = purgeCount;
                                                }
                                                pacer.scheduleStep(0, onDone);
                                            },
                                            this::handleFailure));
                        },
                        this::handleFailure);
    }

    private SegmentSummary loadSummary() throws IOException {
        SegmentSummary summary = SegmentSummary.load(context.disk(), segment.id);
        if (summary != null) {
            return summary;
        }
        try (DiskFile file = context.disk().openFile(FileNames.formatSegment(segment.id))) {
            SegmentScanner.Result scan = SegmentScanner.scanSegment(file, segment.id, context.format());
            if (!scan.isComplete() || scan.summary().getCopyCount() < segment.liveCount) {
                throw new IOException("the scan of segmentId=%d may have missed a record".formatted(segment.id));
            }
            return scan.summary();
        }
    }

    /** Returns the content of the purged records, and the gaps, which may have the remains of earlier ones. A scan still needs the headers. */
    private List<Range> listErasedRanges(SegmentSummary summary) {
        List<Range> ranges = new ArrayList<>();
        long endOffset = 0;
        for (int index = 0; index < summary.getCopyCount(); index++) {
            Copy copy = summary.getCopy(index);
            if (copy.offset() > endOffset) {
                ranges.add(new Range(endOffset, copy.offset()));
            }
            endOffset = copy.getEndOffset();
            if (context.isPurged(copy.digest()) && !context.index().isIndexed(copy)) {
                ranges.add(new Range(
                        copy.offset() + copy.type().getHeaderBytes(), Math.min(endOffset, segment.sizeBytes)));
            }
        }
        ranges.add(new Range(endOffset, segment.sizeBytes));
        return ranges;
    }

    /** Writes only over bytes that are not zero, so that it allocates no hole. Returns false if it has skipped an unreadable page. Blocks. */
    private boolean eraseRanges(List<Range> ranges) throws IOException {
        try (DiskFile file = context.disk().openOrCreateFile(FileNames.formatSegment(segment.id))) {
            boolean isComplete = true;
            for (Range range : ranges) {
                for (long offset = range.startOffset; offset < range.endOffset; offset += Limits.CHUNK_BYTES) {
                    isComplete &=
                            eraseChunk(file, offset, (int) Math.min(Limits.CHUNK_BYTES, range.endOffset - offset));
                }
            }
            file.sync();
            return isComplete;
        }
    }

    private static boolean eraseChunk(DiskFile file, long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        boolean isRead = tryRead(file, offset, bytes);
        boolean isComplete = true;
        for (int startIndex = 0, endIndex; startIndex < length; startIndex = endIndex) {
            endIndex = (int)
                    Math.min(length, startIndex + DiskFile.PAGE_BYTES - (offset + startIndex) % DiskFile.PAGE_BYTES);
            byte[] page = Arrays.copyOfRange(bytes, startIndex, endIndex);
            byte[] zeros = new byte[page.length];
            boolean isPageRead = isRead || tryRead(file, offset + startIndex, page);
            if (!isPageRead && page.length < DiskFile.PAGE_BYTES) {
                // The write of a part of a page would have to read the rest.
                isComplete = false;
            } else if (!isPageRead || !Arrays.equals(page, zeros)) {
                file.write(offset + startIndex, zeros);
            }
        }
        return isComplete;
    }

    private static boolean tryRead(DiskFile file, long offset, byte[] bytes) {
        try {
            file.read(offset, bytes);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** The periodic review tries again. */
    private void handleFailure(IOException failure) {
        LOG.warn("cannot erase the purged blobs of segment={}: {}", segment.id, failure.toString());
        pacer.scheduleStep(0, onDone);
    }
}
