package io.epochstore.store.format;

import io.epochstore.core.Limits;
import io.epochstore.core.disk.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Finds the records of a segment, and continues past torn, damaged, unreadable and punched ranges. */
public final class SegmentScanner {
    /**
     * What a scan found.
     *
     * @param summary every record that has a valid header
     * @param corruptCopies those whose content is truncated or fails its checksum
     * @param unreadableCopies those whose content cannot be read
     * @param unreadablePages the indexes of the pages that cannot be read, which may have further records
     * @param hasUnknownBytes whether bytes outside the records are not zero, such as the content after a corrupt header
     */
    public record Result(
            SegmentSummary summary,
            List<Copy> corruptCopies,
            List<Copy> unreadableCopies,
            BitSet unreadablePages,
            boolean hasUnknownBytes) {
        public boolean isComplete() {
            return unreadablePages.isEmpty();
        }
    }

    private static final int WINDOW_BYTES = 4 * Limits.CHUNK_BYTES;
    private static final int PAGE_BYTES = DiskFile.PAGE_BYTES;

    /** More suggests a failing controller, whose data should not be reported as lost. */
    private static final int MAX_UNREADABLE_PAGE_COUNT = 64;

    private final DiskFile file;
    private final long size;
    private final BitSet unreadablePages = new BitSet();
    private byte[] window = new byte[0];
    private long windowStart;

    private SegmentScanner(DiskFile file) throws IOException {
        this.file = file;
        this.size = file.getSize();
    }

    public static Result scanSegment(DiskFile file, int segmentId, RecordFormat format) throws IOException {
        return new SegmentScanner(file).scanRecords(segmentId, format);
    }

    /** Returns whether one of the {@link Result#unreadablePages} of an earlier scan has become readable. */
    public static boolean canReadAnyPage(DiskFile file, BitSet pages) throws IOException {
        SegmentScanner scanner = new SegmentScanner(file);
        return pages.stream()
                .mapToLong(page -> (long) page * PAGE_BYTES)
                .anyMatch(position ->
                        scanner.tryRead(position, new byte[Math.clamp(scanner.size - position, 0, PAGE_BYTES)]));
    }

    private Result scanRecords(int segmentId, RecordFormat format) throws IOException {
        SegmentSummary summary = new SegmentSummary(segmentId, 0);
        List<Copy> corruptCopies = new ArrayList<>();
        List<Copy> unreadableCopies = new ArrayList<>();
        long position = 0;
        boolean hasUnknownBytes = false;
        while (position + RecordFormat.HEADER_BYTES <= size) {
            int headerOffset = loadRange(position, (int) Math.min(RecordFormat.MAX_HEADER_BYTES, size - position));
            RecordFormat.Header header = format.parseHeader(window, headerOffset, segmentId, position);
            if (header == null) {
                hasUnknownBytes |= window[headerOffset] != 0;
                position++;
                continue;
            }
            Copy copy = new Copy(
                    header.digest(), header.sequence(), header.size(), segmentId, (int) position, header.type());
            summary.addRecord(copy, header.claim());
            if (copy.getEndOffset() > size || !isContentIntact(header, position)) {
                (hasUnreadablePage(copy) ? unreadableCopies : corruptCopies).add(copy);
            }
            position = copy.getEndOffset();
        }
        for (; position < size; position++) {
            int offset = loadRange(position, 1);
            hasUnknownBytes |= window[offset] != 0;
        }
        return new Result(summary, corruptCopies, unreadableCopies, unreadablePages, hasUnknownBytes);
    }

    private boolean isContentIntact(RecordFormat.Header header, long headerPosition) throws IOException {
        int contentOffset = loadRange(headerPosition + header.type().getHeaderBytes(), header.getLength());
        return header.isContentIntact(window, contentOffset);
    }

    private boolean hasUnreadablePage(Copy copy) {
        int page = unreadablePages.nextSetBit(copy.offset() / PAGE_BYTES);
        return page >= 0 && (long) page * PAGE_BYTES < copy.getEndOffset();
    }

    /** Makes the window cover a range at or after its start, and returns the range's offset in it. */
    private int loadRange(long position, int length) throws IOException {
        if (position + length > windowStart + window.length) {
            byte[] bytes = new byte[(int) Math.min(WINDOW_BYTES, size - position)];
            if (!tryRead(position, bytes)) {
                readPages(position, bytes);
            }
            window = bytes;
            windowStart = position;
        }
        return (int) (position - windowStart);
    }

    /** Reads page by page, so that a bad sector costs only the records in it. */
    private void readPages(long position, byte[] bytes) throws IOException {
        for (int offset = 0; offset < bytes.length; ) {
            int pageRemainder = PAGE_BYTES - (int) ((position + offset) % PAGE_BYTES);
            byte[] page = new byte[Math.min(pageRemainder, bytes.length - offset)];
            if (tryRead(position + offset, page)) {
                System.arraycopy(page, 0, bytes, offset, page.length);
            } else {
                recordUnreadablePage(position + offset);
            }
            offset += page.length;
        }
    }

    private void recordUnreadablePage(long position) throws IOException {
        unreadablePages.set((int) (position / PAGE_BYTES));
        int pageCount = unreadablePages.cardinality();
        if (pageCount > Math.clamp(size / PAGE_BYTES / 2, 1, MAX_UNREADABLE_PAGE_COUNT)) {
            throw new IOException("cannot read %d pages of a segment of size=%d".formatted(pageCount, size));
        }
    }

    private boolean tryRead(long position, byte[] bytes) {
        try {
            file.read(position, bytes);
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
