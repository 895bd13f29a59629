package io.epochstore.store.format;

import io.epochstore.core.disk.Disk;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value that is replaced atomically, and survives damage to one of its two files.
 *
 * <p>A save overwrites and syncs one file and then the other, and counts only when both are done. So either intact file
 * holds the last completed save or a later one. The files are padded, so that a save works on a full disk. One thread at
 * a time may use an instance.
 */
public final class MirroredFile {
    private static final int CHECKSUM_BYTES = 4;
    private static final int PREFIX_BYTES = 16;
    private static final int MIN_PADDING_BYTES = 128;

    private record Version(long generation, byte[] value) {}

    private final Disk disk;
    private final String name;
    private final int reservedBytes;
    private final BitSet unreadableMirrors = new BitSet();
    private long generation;
    /** The mirror to overwrite next. The other is intact, if either is. */
    private int nextMirror;

    private boolean isMirrored;

    public MirroredFile(Disk disk, String name) {
        this(disk, name, 0);
    }

    /** {@code reservedBytes} is further padding, for a value that can grow by much while the disk is full. */
    public MirroredFile(Disk disk, String name, int reservedBytes) {
        this.reservedBytes = reservedBytes;
        this.disk = disk;
        this.name = name;
    }

    public String getFileName(int mirror) {
        return name + "." + mirror;
    }

    /**
     * Returns the newest intact value, which is then durable, or null if there is none. Precedes the first save.
     *
     * @throws IOException if only an unreadable file can hold the value, which a save would then overwrite
     */
    public byte @Nullable [] load() throws IOException {
        List<IOException> readFailures = new ArrayList<>();
        Version first = readMirror(0, readFailures);
        Version second = readMirror(1, readFailures);
        boolean isSecondNewer = second != null && (first == null || second.generation() > first.generation());
        Version newest = isSecondNewer ? second : first;
        if (newest == null) {
            if (!readFailures.isEmpty()) {
                IOException cause = readFailures.getFirst();
                throw new IOException(
                        "data directory %s has no readable %s: %s".formatted(disk, name, cause.getMessage()), cause);
            }
            return null;
        }
        nextMirror = isSecondNewer ? 0 : 1;
        generation = newest.generation();
        isMirrored = first != null && second != null && first.generation() == second.generation();
        return newest.value();
    }

    /** Returns whether both files are known to hold the present value. */
    public boolean isMirrored() {
        return isMirrored;
    }

    public void save(byte[] value) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(PREFIX_BYTES + value.length)
                .putInt(0)
                .putInt(value.length)
                .putLong(++generation)
                .put(value);
        buffer.putInt(0, computeChecksum(buffer.array(), value.length));
        boolean mayCreateFile = !isMirrored;
        isMirrored = false;
        for (int count = 0; count < 2; count++) {
            writeMirror(nextMirror, buffer.array());
            if (mayCreateFile) {
                disk.syncDirectory();
            }
            nextMirror ^= 1;
        }
        isMirrored = true;
    }

    private void writeMirror(int mirror, byte[] bytes) throws IOException {
        try (DiskFile file = disk.openOrCreateFile(getFileName(mirror))) {
            if (unreadableMirrors.get(mirror) || !tryWriteValue(file, bytes)) {
                // Only a write of its whole page replaces a bad sector, which may also be in the padding.
                long pageCount = Math.ceilDiv(Math.max(bytes.length, file.getSize()), DiskFile.PAGE_BYTES);
                try {
                    file.write(0, Arrays.copyOf(bytes, Math.toIntExact(pageCount * DiskFile.PAGE_BYTES)));
                } catch (DiskFullException e) {
                    file.write(0, bytes);
                }
            }
            file.sync();
            unreadableMirrors.clear(mirror);
        }
    }

    private @Nullable Version readMirror(int mirror, List<IOException> readFailures) throws IOException {
        byte[] bytes;
        try (DiskFile file = disk.openFile(getFileName(mirror))) {
            file.sync();
            file.evictCache();
            try {
                bytes = Bytes.readWholeFile(file);
            } catch (IOException e) {
                readFailures.add(e);
                unreadableMirrors.set(mirror);
                return null;
            }
        } catch (NoSuchFileException e) {
            return null;
        }
        if (bytes.length < PREFIX_BYTES) {
            return null;
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        int checksum = buffer.getInt();
        int length = buffer.getInt();
        if (length < 0 || length > bytes.length - PREFIX_BYTES || checksum != computeChecksum(bytes, length)) {
            return null;
        }
        return new Version(buffer.getLong(), Arrays.copyOfRange(bytes, PREFIX_BYTES, PREFIX_BYTES + length));
    }

    private static int computeChecksum(byte[] bytes, int valueLength) {
        return Bytes.computeChecksum(bytes, CHECKSUM_BYTES, PREFIX_BYTES - CHECKSUM_BYTES + valueLength);
    }

    /** Returns false after an I/O error, such as that of reading a page that is overwritten in part. */
    private boolean tryWriteValue(DiskFile file, byte[] bytes) throws DiskFullException {
        boolean hasValue = false;
        try {
            file.write(0, bytes);
            hasValue = true;
            int paddingBytes = MIN_PADDING_BYTES + bytes.length / 4;
            if (file.getSize() < bytes.length + paddingBytes + reservedBytes) {
                file.write(file.getSize(), new byte[2 * paddingBytes + reservedBytes]);
            }
            return true;
        } catch (DiskFullException e) {
            if (!hasValue) {
                throw e;
            }
            // The value fits. A later save adds the padding.
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
