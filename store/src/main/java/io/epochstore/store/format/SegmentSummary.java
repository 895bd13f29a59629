package io.epochstore.store.format;

import io.epochstore.core.Claim;
import io.epochstore.core.disk.Disk;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The index entries of one segment, in file order. A scan of the segment replaces a summary that is lost.
 *
 * <p>If any record is not a {@link RecordType#BLOB}, the entries are followed by one extension each: the record's type, the
 * blob's size and the claim. An extension of zeros stands for a {@link RecordType#BLOB}.
 */
public final class SegmentSummary {
    private static final int CHECKSUM_BYTES = 4;
    private static final int PREFIX_BYTES = 16;
    private static final int ENTRY_BYTES = 48;
    private static final int PAGE_ENTRY_COUNT = 128;
    private static final int PAGE_BYTES = PAGE_ENTRY_COUNT * ENTRY_BYTES;
    private static final int EXTENSION_BYTES = 24;
    private static final int TYPE_SHIFT = 56;

    /** The disk space of a claim record and its entry. */
    public static final int BYTES_PER_CLAIM = RecordType.CLAIM.getHeaderBytes() + ENTRY_BYTES + EXTENSION_BYTES;

    /** Set in the stored segment ID if the summary has extensions. */
    private static final int EXTENDED_FLAG = Integer.MIN_VALUE;

    private final int segmentId;
    private final long holeBytes;

    /** Each is positioned after its last entry. The active segment's summary grows on the loop, and so must not be copied. */
    private final List<ByteBuffer> pages = new ArrayList<>();

    /** Empty, or one for each of {@link #pages}. */
    private final List<ByteBuffer> extensionPages = new ArrayList<>();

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
        if (bytes.length < PREFIX_BYTES || buffer.getInt() != computeChecksum(bytes)) {
            return null;
        }
        int flaggedId = buffer.getInt();
        boolean isExtended = (flaggedId & EXTENDED_FLAG) != 0;
        SegmentSummary summary = new SegmentSummary(segmentId, buffer.getLong());
        if ((flaggedId & ~EXTENDED_FLAG) != segmentId || buffer.remaining() % countEntryBytes(isExtended) != 0) {
            return null;
        }
        summary.copyCount = buffer.remaining() / countEntryBytes(isExtended);
        summary.readPages(buffer, ENTRY_BYTES, summary.pages);
        if (isExtended) {
            summary.readPages(buffer, EXTENSION_BYTES, summary.extensionPages);
        }
        return summary;
    }

    /** Writes the summary, or deletes it if the disk is full. The segment's records must be durable. */
    public void save(Disk disk) throws IOException {
        String name = FileNames.formatSummary(segmentId);
        boolean isExtended = !extensionPages.isEmpty();
        byte[] bytes = new byte[PREFIX_BYTES + copyCount * countEntryBytes(isExtended)];
        ByteBuffer buffer = ByteBuffer.wrap(bytes)
                .putInt(0)
                .putInt(isExtended ? segmentId | EXTENDED_FLAG : segmentId)
                .putLong(holeBytes);
        pages.forEach(page -> buffer.put(page.slice(0, page.position())));
        extensionPages.forEach(page -> buffer.put(page.slice(0, Math.min(page.capacity(), buffer.remaining()))));
        buffer.putInt(0, computeChecksum(bytes));
        try (DiskFile file = disk.openOrCreateFile(name)) {
            try {
                file.write(0, bytes);
                file.truncate(bytes.length);
            } catch (DiskFullException e) {
                throw e;
            } catch (IOException e) {
                // A partly overwritten page has a bad sector.
                file.truncate(0);
                file.write(0, bytes);
            }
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

    /** Adds a blob's record with its first claim, or a claim record. */
    public void addRecord(Copy copy, Claim claim) {
        int index = copyCount++;
        if (index % PAGE_ENTRY_COUNT == 0) {
            pages.add(ByteBuffer.allocate(PAGE_BYTES));
        }
        ByteBuffer page = pages.getLast();
        Bytes.putDigest(page, copy.digest());
        page.putLong(copy.sequence()).putInt((int) copy.size()).putInt(copy.offset());
        if (copy.type() == RecordType.BLOB && extensionPages.isEmpty()) {
            return;
        }
        while (extensionPages.size() < pages.size()) {
            extensionPages.add(ByteBuffer.allocate(PAGE_ENTRY_COUNT * EXTENSION_BYTES));
        }
        if (copy.type() != RecordType.BLOB) {
            getSlice(extensionPages, index, EXTENSION_BYTES)
                    .putLong((long) copy.type().code << TYPE_SHIFT | copy.size())
                    .putLong(claim.namespaceId())
                    .putLong(claim.generation());
        }
    }

    public Copy getCopy(int index) {
        ByteBuffer entry = getSlice(pages, index, ENTRY_BYTES);
        Copy blob = new Copy(Bytes.getDigest(entry), entry.getLong(), entry.getInt(), segmentId, entry.getInt());
        long typeAndSize = extensionPages.isEmpty()
                ? 0
                : getSlice(extensionPages, index, EXTENSION_BYTES).getLong();
        if (typeAndSize == 0) {
            return blob;
        }
        RecordType type = Objects.requireNonNull(RecordType.findByCode((int) (typeAndSize >>> TYPE_SHIFT)));
        long size = typeAndSize & ((1L << TYPE_SHIFT) - 1);
        return new Copy(blob.digest(), blob.sequence(), size, segmentId, blob.offset(), type);
    }

    public Claim getClaim(int index) {
        if (extensionPages.isEmpty()) {
            return Claim.DEFAULT;
        }
        ByteBuffer extension = getSlice(extensionPages, index, EXTENSION_BYTES).position(Long.BYTES);
        return new Claim(extension.getLong(), extension.getLong());
    }

    private void readPages(ByteBuffer input, int itemBytes, List<ByteBuffer> output) {
        for (int index = 0; index < copyCount; index += PAGE_ENTRY_COUNT) {
            int length = Math.min(PAGE_ENTRY_COUNT, copyCount - index) * itemBytes;
            output.add(ByteBuffer.allocate(PAGE_ENTRY_COUNT * itemBytes).put(input.slice(input.position(), length)));
            input.position(input.position() + length);
        }
    }

    private static ByteBuffer getSlice(List<ByteBuffer> itemPages, int index, int itemBytes) {
        return itemPages.get(index / PAGE_ENTRY_COUNT).slice(index % PAGE_ENTRY_COUNT * itemBytes, itemBytes);
    }

    private static int countEntryBytes(boolean isExtended) {
        return isExtended ? ENTRY_BYTES + EXTENSION_BYTES : ENTRY_BYTES;
    }

    private static int computeChecksum(byte[] bytes) {
        return Bytes.computeChecksum(bytes, CHECKSUM_BYTES, bytes.length - CHECKSUM_BYTES);
    }
}
