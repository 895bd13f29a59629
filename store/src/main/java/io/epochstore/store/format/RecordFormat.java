package io.epochstore.store.format;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The records of segments and of large blobs' files, as docs/storage.md describes them.
 *
 * <p>A header's marker and checksum depend on the store's secret, and the checksum also on the header's file and
 * position. Blob content therefore cannot pass for a record, even if it is a copy of this store's own segment.
 */
public final class RecordFormat {
    public static final int HEADER_BYTES = 64;

    private static final int CHECKED_OFFSET = 8;
    private static final int TYPE_BLOB = 1;
    private static final int TYPE_CHUNK = 2;
    private static final int LENGTH_BITS = 24;

    /**
     * A verified header.
     *
     * @param sequence the blob's sequence in a segment, or the chunk's index in a large blob's file
     */
    public record Header(Digest digest, long sequence, long writeTimeMillis, int length, int contentChecksum) {
        boolean isContentIntact(byte[] bytes, int offset) {
            return Bytes.computeChecksum(bytes, offset, length) == contentChecksum;
        }
    }

    /** The verified content of a record. */
    public record Content(byte[] bytes, long writeTimeMillis) {}

    private final long secret;
    private final int marker;

    public RecordFormat(long secret) {
        this.secret = secret;
        this.marker = (int) (secret >>> 32) | 1;
    }

    public static int countChunks(long size) {
        return (int) Math.max(1, Math.ceilDiv(size, Limits.CHUNK_BYTES));
    }

    public static long countDiskBytes(long size) {
        return size + (long) HEADER_BYTES * countChunks(size);
    }

    public static int getChunkLength(long size, int chunkIndex) {
        return (int) Math.min(Limits.CHUNK_BYTES, size - (long) chunkIndex * Limits.CHUNK_BYTES);
    }

    /** Returns where a chunk's record begins, relative to the blob's first record. */
    public static long getChunkPosition(int chunkIndex) {
        return (long) chunkIndex * (HEADER_BYTES + Limits.CHUNK_BYTES);
    }

    public Payload encodeBlobHeader(Copy copy, Payload content, long writeTimeMillis) {
        return encodeHeader(copy.segmentId(), copy.offset(), copy.digest(), copy.sequence(), content, writeTimeMillis);
    }

    public Payload encodeChunkHeader(Digest digest, int chunkIndex, Payload content, long writeTimeMillis) {
        return encodeHeader(
                Copy.NO_SEGMENT, getChunkPosition(chunkIndex), digest, chunkIndex, content, writeTimeMillis);
    }

    /** Reads one chunk of {@code copy}; a blob in a segment has only chunk 0. Returns null if it is corrupt. */
    public @Nullable Content readChunk(DiskFile file, Copy copy, int chunkIndex) throws IOException {
        byte[] header = new byte[HEADER_BYTES];
        byte[] content = new byte[getChunkLength(copy.size(), chunkIndex)];
        file.read(copy.offset() + getChunkPosition(chunkIndex), header, content);
        return verifyChunk(copy, chunkIndex, header, content);
    }

    /** Reads a blob in a segment without blocking. Returns null if it is damaged or not in the page cache. */
    public @Nullable Content readCachedBlob(DiskFile file, Copy copy) {
        byte[] header = new byte[HEADER_BYTES];
        byte[] content = new byte[(int) copy.size()];
        return file.tryReadCached(copy.offset(), header, content) ? verifyChunk(copy, 0, header, content) : null;
    }

    /** Returns the blob whose record is at {@code offset} of {@code bytes}, or null if it is damaged. */
    public @Nullable Content extractBlob(Copy copy, byte[] bytes, int offset) {
        int start = offset + HEADER_BYTES;
        byte[] content = Arrays.copyOfRange(bytes, start, start + (int) copy.size());
        return verifyChunk(copy, 0, Arrays.copyOfRange(bytes, offset, start), content);
    }

    /** Returns the header at {@code offset} of {@code bytes}, if this store wrote it at that file position. */
    @Nullable
    Header parseHeader(byte[] bytes, int offset, int segmentId, long position) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if (buffer.getInt(offset) != marker
                || buffer.getInt(offset + 4) != computeHeaderChecksum(bytes, offset, segmentId, position)) {
            return null;
        }
        int typeAndLength = buffer.position(offset + CHECKED_OFFSET).getInt();
        int length = typeAndLength & ((1 << LENGTH_BITS) - 1);
        if (typeAndLength >>> LENGTH_BITS != getType(segmentId) || length > Limits.CHUNK_BYTES) {
            return null;
        }
        int contentChecksum = buffer.getInt();
        long sequence = buffer.getLong();
        long writeTimeMillis = buffer.getLong();
        return new Header(Bytes.getDigest(buffer), sequence, writeTimeMillis, length, contentChecksum);
    }

    private @Nullable Content verifyChunk(Copy copy, int chunkIndex, byte[] headerBytes, byte[] content) {
        Header header = parseChunkHeader(copy, chunkIndex, headerBytes);
        return header != null && header.isContentIntact(content, 0)
                ? new Content(content, header.writeTimeMillis())
                : null;
    }

    /** Returns the header if it is the one of that chunk of {@code copy}. */
    public @Nullable Header parseChunkHeader(Copy copy, int chunkIndex, byte[] headerBytes) {
        Header header = parseHeader(headerBytes, 0, copy.segmentId(), copy.offset() + getChunkPosition(chunkIndex));
        boolean isExpected = header != null
                && header.digest().equals(copy.digest())
                && header.length() == getChunkLength(copy.size(), chunkIndex);
        return isExpected ? header : null;
    }

    private Payload encodeHeader(
            int segmentId, long position, Digest digest, long sequence, Payload content, long writeTimeMillis) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES)
                .putInt(marker)
                .position(CHECKED_OFFSET)
                .putInt(getType(segmentId) << LENGTH_BITS | content.getLength())
                .putInt(content.computeChecksum())
                .putLong(sequence)
                .putLong(writeTimeMillis);
        Bytes.putDigest(header, digest);
        header.putInt(4, computeHeaderChecksum(header.array(), 0, segmentId, position));
        return new Payload(header.array());
    }

    private int computeHeaderChecksum(byte[] bytes, int offset, int segmentId, long position) {
        int salt = (int) Bytes.mixBits(secret ^ ((long) segmentId << 37) ^ position);
        return salt ^ Bytes.computeChecksum(bytes, offset + CHECKED_OFFSET, HEADER_BYTES - CHECKED_OFFSET);
    }

    private static int getType(int segmentId) {
        return segmentId == Copy.NO_SEGMENT ? TYPE_CHUNK : TYPE_BLOB;
    }
}
