package io.epochstore.store.format;

import io.epochstore.core.disk.Disk;
import io.epochstore.core.disk.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;

/**
 * The latest consecutive sequences whose copies were all durable. It is written after a batch's fsync and before its
 * acknowledgments, and so tells a damaged record from a torn one. Only recovery syncs it: a power loss may leave an earlier
 * range or none, which proves less but nothing false.
 *
 * @param startSequence inclusive
 * @param endSequence exclusive
 */
public record CommitRange(long startSequence, long endSequence) {
    public static final CommitRange EMPTY = new CommitRange(0, 0);

    private static final int CHECKED_BYTES = 2 * Long.BYTES;
    private static final int FILE_BYTES = CHECKED_BYTES + Integer.BYTES;

    /** Returns the stored range, which is then durable, or {@link #EMPTY} if it is missing or torn. */
    public static CommitRange load(Disk disk) throws IOException {
        byte[] bytes = new byte[FILE_BYTES];
        try (DiskFile file = disk.openFile(FileNames.COMMIT_RANGE)) {
            file.sync();
            file.read(0, bytes);
        } catch (NoSuchFileException | EOFException e) {
            return EMPTY;
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        CommitRange range = new CommitRange(buffer.getLong(), buffer.getLong());
        return buffer.getInt() == Bytes.computeChecksum(bytes, 0, CHECKED_BYTES) ? range : EMPTY;
    }

    public long countSequences() {
        return Math.max(0, endSequence - startSequence);
    }

    public byte[] encode() {
        ByteBuffer buffer =
                ByteBuffer.allocate(FILE_BYTES).putLong(startSequence).putLong(endSequence);
        return buffer.putInt(Bytes.computeChecksum(buffer.array(), 0, CHECKED_BYTES))
                .array();
    }
}
