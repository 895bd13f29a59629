package io.epochstore.store.format;

import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.disk.PositionalReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The records of segments and of large blobs' files, as docs/storage.md describes them.
 *
 * <p>A header's marker and checksum depend on the store's secret, and the checksum also on the header's file and
 * position. Blob content therefore cannot pass for a record, even if it is a copy of this store's own segment.
 */
public final class RecordFormat {
    /** The size of the smallest header, which is also that of every chunk. */
    public static final int HEADER_BYTES = 64;

    /** The first format version with claims, cutoffs and tags. */
    public static final int CLAIMS_VERSION = 4;

    static final int MAX_HEADER_BYTES = RecordType.TAGGED_BLOB.getHeaderBytes();

    private static final int CHECKED_OFFSET = 8;
    private static final int LENGTH_BITS = 24;

    /**
     * The fields of a header. Those that its type lacks are 0, {@link Claim#DEFAULT} or null.
     *
     * @param sequence the record's sequence in a segment, or the chunk's index in a large blob's file
     * @param size the length of the content that follows, or the size of the blob for {@link RecordType#CLAIM}
     */
    public record Header(
            RecordType type,
            Digest digest,
            long sequence,
            long writeTimeMillis,
            long size,
            int contentChecksum,
            Claim claim,
            @Nullable ChunkTag tag) {
        /** Returns the length of the content that follows. */
        public int getLength() {
            return type == RecordType.CLAIM ? 0 : (int) size;
        }

        boolean isContentIntact(byte[] bytes, int offset) {
            return Bytes.computeChecksum(bytes, offset, getLength()) == contentChecksum;
        }
    }

    /** A record whose content matches its checksum. */
    public record Content(Header header, byte[] bytes) {
        /** Returns the claim record at {@code record}, which has no content. */
        public static Content createClaimRecord(Copy record, Claim claim) {
            var header =
                    new Header(RecordType.CLAIM, record.digest(), record.sequence(), 0, record.size(), 0, claim, null);
            return new Content(header, Payload.EMPTY.toArray());
        }
    }

    private final long secret;
    private final int marker;

    public RecordFormat(long secret) {
        this.secret = secret;
        this.marker = (int) (secret >>> 32) | 1;
    }

    public static int countChunks(long size) {
        return (int) Math.max(1, Math.ceilDiv(size, Limits.CHUNK_BYTES));
    }

    /** Returns the disk bytes of a blob whose headers have {@link #HEADER_BYTES}. */
    public static long countDiskBytes(long size) {
        return countDiskBytes(size, RecordType.CHUNK);
    }

    public static long countDiskBytes(long size, RecordType type) {
        return type == RecordType.CLAIM
                ? type.getHeaderBytes()
                : size + (long) type.getHeaderBytes() * countChunks(size);
    }

    public static int getChunkLength(long size, int chunkIndex) {
        return (int) Math.min(Limits.CHUNK_BYTES, size - (long) chunkIndex * Limits.CHUNK_BYTES);
    }

    /** Returns where a chunk's record begins, relative to the blob's first record. */
    public static long getChunkPosition(int chunkIndex) {
        return (long) chunkIndex * (HEADER_BYTES + Limits.CHUNK_BYTES);
    }

    /** Encodes the header of a new blob in a segment. The type of {@code copy} must have the fields that are given. */
    public Payload encodeBlobHeader(
            Copy copy, Claim claim, Payload content, long writeTimeMillis, @Nullable ChunkTag tag) {
        int checksum = content.computeChecksum();
        return encodeHeader(
                copy,
                new Header(
                        copy.type(),
                        copy.digest(),
                        copy.sequence(),
                        writeTimeMillis,
                        copy.size(),
                        checksum,
                        claim,
                        tag));
    }

    public Payload encodeChunkHeader(
            Digest digest, int chunkIndex, Payload content, long writeTimeMillis, boolean hasTag) {
        RecordType type = hasTag ? RecordType.TAGGED_CHUNK : RecordType.CHUNK;
        var header = new Header(
                type,
                digest,
                chunkIndex,
                writeTimeMillis,
                content.getLength(),
                content.computeChecksum(),
                Claim.DEFAULT,
                null);
        return encodeHeader(Copy.NO_SEGMENT, getChunkPosition(chunkIndex), header);
    }

    /** Encodes {@code header} for the position of {@code copy} in its segment. */
    public Payload encodeHeader(Copy copy, Header header) {
        return encodeHeader(copy.segmentId(), copy.offset(), header);
    }

    /** Reads one chunk of {@code copy}; a blob in a segment has only chunk 0. Returns null if it is corrupt. */
    public @Nullable Content readChunk(PositionalReader file, Copy copy, int chunkIndex) throws IOException {
        byte[] header = new byte[copy.type().getHeaderBytes()];
        byte[] content = new byte[getChunkLength(copy.size(), chunkIndex)];
        file.read(copy.offset() + getChunkPosition(chunkIndex), header, content);
        return verifyChunk(copy, chunkIndex, header, content);
    }

    /** Reads a blob in a segment without blocking. Returns null if it is damaged or not in the page cache. */
    public @Nullable Content readCachedBlob(DiskFile file, Copy copy) {
        byte[] header = new byte[copy.type().getHeaderBytes()];
        byte[] content = new byte[(int) copy.size()];
        return file.tryReadCached(copy.offset(), header, content) ? verifyChunk(copy, 0, header, content) : null;
    }

    /** Returns the blob whose record is at {@code offset} of {@code bytes}, or null if it is damaged. */
    public @Nullable Content extractBlob(Copy copy, byte[] bytes, int offset) {
        int start = offset + copy.type().getHeaderBytes();
        byte[] content = Arrays.copyOfRange(bytes, start, start + (int) copy.size());
        return verifyChunk(copy, 0, Arrays.copyOfRange(bytes, offset, start), content);
    }

    /** Returns the header if it is the one of that chunk of {@code copy}. */
    public @Nullable Header parseChunkHeader(Copy copy, int chunkIndex, byte[] headerBytes) {
        Header header = parseHeader(headerBytes, 0, copy.segmentId(), copy.offset() + getChunkPosition(chunkIndex));
        boolean isExpected = header != null
                && (copy.hasOwnFile() || header.type() == copy.type())
                && header.digest().equals(copy.digest())
                && header.size() == getChunkLength(copy.size(), chunkIndex);
        return isExpected ? header : null;
    }

    /**
     * Returns the header at {@code offset} of {@code bytes}, if this store wrote it at that file position. At least {@link
     * #HEADER_BYTES} must follow {@code offset}.
     */
    @Nullable
    Header parseHeader(byte[] bytes, int offset, int segmentId, long position) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if (buffer.getInt(offset) != marker) {
            return null;
        }
        int typeAndLength = buffer.position(offset + CHECKED_OFFSET).getInt();
        RecordType type = RecordType.findByCode(typeAndLength >>> LENGTH_BITS);
        int length = typeAndLength & ((1 << LENGTH_BITS) - 1);
        if (type == null
                || type.isChunk() != (segmentId == Copy.NO_SEGMENT)
                || length > Limits.CHUNK_BYTES
                || offset + type.getHeaderBytes() > bytes.length
                || buffer.getInt(offset + 4) != computeHeaderChecksum(bytes, offset, type, segmentId, position)) {
            return null;
        }
        int checksum = buffer.getInt();
        long sequence = buffer.getLong();
        long timeOrSize = buffer.getLong();
        Claim claim = type.hasClaimField() ? new Claim(buffer.getLong(), buffer.getLong()) : Claim.DEFAULT;
        ChunkTag tag = type == RecordType.TAGGED_BLOB ? ChunkTag.read(buffer) : null;
        Digest digest = Bytes.getDigest(buffer);
        return type == RecordType.CLAIM
                ? new Header(type, digest, sequence, 0, timeOrSize, checksum, claim, null)
                : new Header(type, digest, sequence, timeOrSize, length, checksum, claim, tag);
    }

    private @Nullable Content verifyChunk(Copy copy, int chunkIndex, byte[] headerBytes, byte[] content) {
        Header header = parseChunkHeader(copy, chunkIndex, headerBytes);
        return header != null && header.isContentIntact(content, 0) ? new Content(header, content) : null;
    }

    private Payload encodeHeader(int segmentId, long position, Header header) {
        RecordType type = header.type();
        ByteBuffer buffer = ByteBuffer.allocate(type.getHeaderBytes())
                .putInt(marker)
                .position(CHECKED_OFFSET)
                .putInt(type.code << LENGTH_BITS | header.getLength())
                .putInt(header.contentChecksum())
                .putLong(header.sequence())
                .putLong(type == RecordType.CLAIM ? header.size() : header.writeTimeMillis());
        if (type.hasClaimField()) {
            buffer.putLong(header.claim().namespaceId()).putLong(header.claim().generation());
        }
        if (type == RecordType.TAGGED_BLOB) {
            Objects.requireNonNull(header.tag()).writeTo(buffer);
        }
        Bytes.putDigest(buffer, header.digest());
        buffer.putInt(4, computeHeaderChecksum(buffer.array(), 0, type, segmentId, position));
        return new Payload(buffer.array());
    }

    private int computeHeaderChecksum(byte[] bytes, int offset, RecordType type, int segmentId, long position) {
        int salt = (int) Bytes.mixBits(secret ^ ((long) segmentId << 37) ^ position);
        return salt ^ Bytes.computeChecksum(bytes, offset + CHECKED_OFFSET, type.getHeaderBytes() - CHECKED_OFFSET);
    }
}
