package io.epochstore.store.format;

import io.epochstore.core.Limits;
import io.epochstore.core.disk.DiskFile;
import java.io.IOException;

/** Finds the intact records of a segment, and continues past torn, damaged, unreadable and punched ranges. */
public final class SegmentScanner {
    private static final int WINDOW_BYTES = 4 * Limits.CHUNK_BYTES;
    private static final int PAGE_BYTES = 4096;

    /** More suggests a failing controller, whose data must not be written off, and then reclaimed, as lost. */
    private static final int MAX_UNREADABLE_PAGE_COUNT = 64;

    private final DiskFile file;
    private final long size;
    private byte[] window = new byte[0];
    private long windowStart;
    private int unreadablePageCount;

    private SegmentScanner(DiskFile file) throws IOException {
        this.file = file;
        this.size = file.getSize();
    }

    public static SegmentSummary scanSegment(DiskFile file, int segmentId, RecordFormat format) throws IOException {
        return new SegmentScanner(file).scanRecords(segmentId, format);
    }

    private SegmentSummary scanRecords(int segmentId, RecordFormat format) throws IOException {
        SegmentSummary summary = new SegmentSummary(segmentId, 0);
        long position = 0;
        while (position + RecordFormat.HEADER_BYTES <= size) {
            int headerOffset = loadRange(position, RecordFormat.HEADER_BYTES);
            RecordFormat.Header header = format.parseHeader(window, headerOffset, segmentId, position);
            if (header == null) {
                position++;
                continue;
            }
            Copy copy = new Copy(header.digest(), header.sequence(), header.length(), segmentId, (int) position);
            if (copy.getEndOffset() <= size) {
                int contentOffset = loadRange(position + RecordFormat.HEADER_BYTES, header.length());
                if (header.isContentIntact(window, contentOffset)) {
                    summary.addCopy(copy);
                }
            }
            position = copy.getEndOffset();
        }
        return summary;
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
            } else if (++unreadablePageCount > Math.min(MAX_UNREADABLE_PAGE_COUNT, size / PAGE_BYTES / 2)) {
                throw new IOException(
                        "cannot read %d pages of a segment of size=%d".formatted(unreadablePageCount, size));
            }
            offset += page.length;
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
