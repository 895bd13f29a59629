package io.epochstore.store.format;

import io.epochstore.core.disk.Disk;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The index entries of one segment, in file order. A scan of the segment replaces a summary that is lost. */
public final class SegmentSummary {
    private static final int CHECKSUM_BYTES = 4;
    private static final int SEGMENT_ID_OFFSET = 4;
    private static final int HOLE_BYTES_OFFSET = 8;
    private static final int PREFIX_BYTES = 16;
    private static final int ENTRY_BYTES = 48;

    /** Positioned after the last entry. */
    private ByteBuffer buffer;

    /** Creates the empty summary of a segment in which {@code holeBytes} have been deallocated. */
    public SegmentSummary(int segmentId, long holeBytes) {
        this(ByteBuffer.allocate(PREFIX_BYTES).putInt(0).putInt(segmentId).putLong(holeBytes));
    }

    private SegmentSummary(ByteBuffer buffer) {
        this.buffer = buffer;
    }

    /** Returns the stored summary, or null if it is missing or damaged. */
    public static @Nullable SegmentSummary load(Disk disk, int segmentId) throws IOException {
        byte[] bytes;
        try (DiskFile file = disk.openFile(FileNames.formatSummary(segmentId))) {
            bytes = Bytes.readWholeFile(file);
        } catch (NoSuchFileException e) {
            return null;
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes).position(bytes.length);
        SegmentSummary summary = new SegmentSummary(buffer);
        boolean isIntact = bytes.length % ENTRY_BYTES == PREFIX_BYTES
                && buffer.getInt(0) == summary.computeChecksum()
                && summary.getSegmentId() == segmentId;
        return isIntact ? summary : null;
    }

    /** Writes the summary, or deletes it if the disk is full. The segment's records must be durable. */
    public void save(Disk disk) throws IOException {
        String name = FileNames.formatSummary(getSegmentId());
        byte[] bytes = Arrays.copyOf(buffer.putInt(0, computeChecksum()).array(), buffer.position());
        try (DiskFile file = disk.openOrCreateFile(name)) {
            file.write(0, bytes);
            file.truncate(bytes.length);
            file.sync();
        } catch (DiskFullException e) {
            disk.deleteFile(name);
        }
    }

    public long getHoleBytes() {
        return buffer.getLong(HOLE_BYTES_OFFSET);
    }

    public int getCopyCount() {
        return (buffer.position() - PREFIX_BYTES) / ENTRY_BYTES;
    }

    public void addCopy(Copy copy) {
        if (buffer.remaining() < ENTRY_BYTES) {
            buffer = ByteBuffer.allocate(2 * buffer.capacity() + ENTRY_BYTES).put(buffer.flip());
        }
        Bytes.putDigest(buffer, copy.digest());
        buffer.putLong(copy.sequence()).putInt((int) copy.size()).putInt(copy.offset());
    }

    public Copy getCopy(int index) {
        ByteBuffer entry = buffer.slice(PREFIX_BYTES + index * ENTRY_BYTES, ENTRY_BYTES);
        return new Copy(Bytes.getDigest(entry), entry.getLong(), entry.getInt(), getSegmentId(), entry.getInt());
    }

    private int getSegmentId() {
        return buffer.getInt(SEGMENT_ID_OFFSET);
    }

    private int computeChecksum() {
        return Bytes.computeChecksum(buffer.array(), CHECKSUM_BYTES, buffer.position() - CHECKSUM_BYTES);
    }
}
