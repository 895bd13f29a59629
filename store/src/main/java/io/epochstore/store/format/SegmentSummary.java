package io.epochstore.store.format;

import io.epochstore.core.disk.Disk;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The index entries of one segment, in file order. A scan of the segment replaces a summary that is lost. */
public final class SegmentSummary {
    private static final int CHECKSUM_BYTES = 4;
    private static final int PREFIX_BYTES = 16;
    private static final int ENTRY_BYTES = 48;
    private static final int PAGE_ENTRY_COUNT = 128;
    private static final int PAGE_BYTES = PAGE_ENTRY_COUNT * ENTRY_BYTES;

    private final int segmentId;
    private final long holeBytes;

    /** Each is positioned after its last entry. The active segment's summary grows on the loop, and so must not be copied. */
    private final List<ByteBuffer> pages = new ArrayList<>();

    private int copyCount;

    /** Creates the empty summary of a segment in which {@code holeBytes} have been deallocated. */
    public SegmentSummary(int segmentId, long holeBytes) {
        this.segmentId = segmentId;
        this.holeBytes = holeBytes;
    }

    /** Returns the stored summary, or null if it is missing, unreadable or corrupt. */
    public static @Nullable SegmentSummary load(Disk disk, int segmentId) {
        byte[] bytes;
        try (DiskFile file = disk.openFile(FileNames.formatSummary(segmentId))) {
            bytes = Bytes.readWholeFile(file);
        } catch (IOException e) {
            return null;
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if (bytes.length % ENTRY_BYTES != PREFIX_BYTES
                || buffer.getInt() != computeChecksum(bytes)
                || buffer.getInt() != segmentId) {
            return null;
        }
        SegmentSummary summary = new SegmentSummary(segmentId, buffer.getLong());
        summary.copyCount = buffer.remaining() / ENTRY_BYTES;
        for (int offset = PREFIX_BYTES; offset < bytes.length; offset += PAGE_BYTES) {
            int length = Math.min(PAGE_BYTES, bytes.length - offset);
            summary.pages.add(ByteBuffer.allocate(PAGE_BYTES).put(bytes, offset, length));
        }
        return summary;
    }

    /** Writes the summary, or deletes it if the disk is full. The segment's records must be durable. */
    public void save(Disk disk) throws IOException {
        String name = FileNames.formatSummary(segmentId);
        byte[] bytes = new byte[PREFIX_BYTES + copyCount * ENTRY_BYTES];
        ByteBuffer buffer = ByteBuffer.wrap(bytes).putInt(0).putInt(segmentId).putLong(holeBytes);
        pages.forEach(page -> buffer.put(page.slice(0, page.position())));
        buffer.putInt(0, computeChecksum(bytes));
        try (DiskFile file = disk.openOrCreateFile(name)) {
            file.write(0, bytes);
            file.truncate(bytes.length);
            file.sync();
        } catch (DiskFullException e) {
            disk.deleteFile(name);
        }
    }

    public long getHoleBytes() {
        return holeBytes;
    }

    public int getCopyCount() {
        return copyCount;
    }

    /** Returns the position after the last record. */
    public long getEndOffset() {
        return copyCount == 0 ? 0 : getCopy(copyCount - 1).getEndOffset();
    }

    public void addCopy(Copy copy) {
        if (copyCount++ % PAGE_ENTRY_COUNT == 0) {
            pages.add(ByteBuffer.allocate(PAGE_BYTES));
        }
        ByteBuffer page = pages.getLast();
        Bytes.putDigest(page, copy.digest());
        page.putLong(copy.sequence()).putInt((int) copy.size()).putInt(copy.offset());
    }

    public Copy getCopy(int index) {
        ByteBuffer entry =
                pages.get(index / PAGE_ENTRY_COUNT).slice(index % PAGE_ENTRY_COUNT * ENTRY_BYTES, ENTRY_BYTES);
        return new Copy(Bytes.getDigest(entry), entry.getLong(), entry.getInt(), segmentId, entry.getInt());
    }

    private static int computeChecksum(byte[] bytes) {
        return Bytes.computeChecksum(bytes, CHECKSUM_BYTES, bytes.length - CHECKSUM_BYTES);
    }
}
