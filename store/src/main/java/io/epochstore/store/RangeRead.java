package io.epochstore.store;

import io.epochstore.core.FileRange;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.disk.PositionalReader;
import io.epochstore.store.format.ChunkTag;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.format.RecordType;
import io.epochstore.store.format.TagKey;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One read of {@code length} bytes from {@code offset} of a copy, by the cheapest method that its size and alignment permit.
 * The caller releases the payload of a result.
 */
record RangeRead(Copy copy, long offset, int length, ReadCheck check) {
    /** Compares a chunk with a SHA-256. May block. */
    interface ChunkMatcher {
        boolean matchesChunk(int chunkIndex, Payload content);
    }

    /** Reads one whole record into memory. Blocks. Returns null if it fails its checksum. */
    static ReadResult.@Nullable Found readRecord(RecordFormat format, PositionalReader file, Copy copy, int chunkIndex)
            throws IOException {
        long offset = (long) chunkIndex * Limits.CHUNK_BYTES;
        return new RangeRead(copy, offset, RecordFormat.getChunkLength(copy.size(), chunkIndex), ReadCheck.CHECKSUM)
                .readContent(format, file);
    }

    /** Whether the content must be compared with its checksum. */
    boolean shouldVerify() {
        return check != ReadCheck.NONE;
    }

    int getChunkIndex() {
        return (int) (offset / Limits.CHUNK_BYTES);
    }

    /**
     * Returns a range of the page cache, or null if the bytes are few, not cached or not intact. It is safe on the loop unless
     * {@link #shouldVerify}.
     */
    ReadResult.@Nullable Found findFileRange(RecordFormat format, DiskFile file) {
        if (length <= Limits.MAX_INLINE_BYTES || !canReadInPlace()) {
            return null;
        }
        byte[] header = createHeaderBuffer();
        FileRange range = shouldVerify()
                ? file.findCachedRange(getFilePosition(), header, length)
                : file.findUnverifiedRange(getFilePosition(), header, length);
        return range == null ? null : checkContent(format, header, new Payload(range));
    }

    /** Blocks. Returns null if the copy is corrupt. */
    ReadResult.@Nullable Found readContent(RecordFormat format, PositionalReader file) throws IOException {
        if (canReadInPlace() && (length > Limits.MAX_INLINE_BYTES || !shouldVerify())) {
            byte[] header = createHeaderBuffer();
            ByteBuf buffer = file.readToBuffer(getFilePosition(), header, length);
            return checkContent(format, header, ChunkRecord.wrapBuffer(buffer));
        }
        if (isWithinRecord() && getRecordLength() > Limits.MAX_INLINE_BYTES) {
            return copyFromPooledRecord(format, file);
        }
        byte[] bytes = copyFromRecords(format, file);
        return bytes == null ? null : new ReadResult.Found(copy.size(), null, new Payload(bytes));
    }

    /**
     * As {@link #readContent}, and returns null also unless every chunk that the range overlaps matches its tag or satisfies {@code
     * matcher}, as far as the check requires.
     */
    ReadResult.@Nullable Found readMatchingContent(
            RecordFormat format,
            PositionalReader file,
            @Nullable TagKey tagKey,
            BlockTags blockTags,
            ChunkMatcher matcher)
            throws IOException {
        if (!isWithinRecord()) {
            return joinMatchingParts(format, file, tagKey, blockTags, matcher);
        }
        boolean usesBlocks = !isWholeRecord() && getRecordLength() > BlockTags.BLOCK_BYTES;
        Payload part = tagKey != null && usesBlocks ? readMatchingBlocks(file, tagKey, blockTags) : null;
        if (part != null) {
            return new ReadResult.Found(copy.size(), null, true, part);
        }
        ChunkRecord record = ChunkRecord.read(format, file, copy, getChunkIndex());
        if (record == null) {
            return null;
        }
        Payload content = record.content();
        try {
            boolean needsProof = check == ReadCheck.HASH || record.header().type() != RecordType.CHUNK;
            if (!record.matchesTag(file, tagKey)
                    && !(record.matchesChecksum() && (!needsProof || matcher.matchesChunk(getChunkIndex(), content)))) {
                return null;
            }
            if (tagKey != null && usesBlocks && needsProof) {
                blockTags.recordPartialRead(tagKey, copy.digest(), getChunkIndex(), content);
            }
            // The checksum lets the reader detect a change in transit.
            return isWholeRecord()
                    ? new ReadResult.Found(copy.size(), record.header().contentChecksum(), needsProof, content.retain())
                    : new ReadResult.Found(
                            copy.size(),
                            null,
                            needsProof,
                            content.copyRange((int) (offset % Limits.CHUNK_BYTES), length));
        } finally {
            content.release();
        }
    }

    /** Whether the page cache probably has the bytes, which are within one record. Safe on the loop. */
    boolean isCachedRecordPart(DiskFile file) {
        if (!isWithinRecord()) {
            return false;
        }
        return shouldVerify()
                ? file.isCached(getRecordPosition(), copy.type().getHeaderBytes() + getRecordLength())
                : file.isCached(getFilePosition(), length);
    }

    static byte[] sliceBytes(byte[] bytes, int offset, int length) {
        return length == bytes.length ? bytes : Arrays.copyOfRange(bytes, offset, offset + length);
    }

    private boolean isWholeRecord() {
        return offset % Limits.CHUNK_BYTES == 0 && length == getRecordLength();
    }

    private boolean isWithinRecord() {
        return offset % Limits.CHUNK_BYTES + length <= Limits.CHUNK_BYTES;
    }

    private int getRecordLength() {
        return RecordFormat.getChunkLength(copy.size(), getChunkIndex());
    }

    /** A checksum covers a whole record, and a header separates two records. */
    private boolean canReadInPlace() {
        return shouldVerify() ? isWholeRecord() : isWithinRecord();
    }

    private byte[] createHeaderBuffer() {
        return new byte[isWholeRecord() ? copy.type().getHeaderBytes() : 0];
    }

    private long getRecordPosition() {
        return copy.offset() + RecordFormat.getChunkPosition(getChunkIndex());
    }

    private long getFilePosition() {
        long recordPosition = getRecordPosition();
        return isWholeRecord()
                ? recordPosition
                : recordPosition + copy.type().getHeaderBytes() + offset % Limits.CHUNK_BYTES;
    }

    /** Releases {@code content} and returns null if the record is corrupt. */
    private ReadResult.@Nullable Found checkContent(RecordFormat format, byte[] headerBytes, Payload content) {
        if (!isWholeRecord()) {
            return new ReadResult.Found(copy.size(), null, content);
        }
        RecordFormat.Header header = format.parseChunkHeader(copy, getChunkIndex(), headerBytes);
        if (header == null || (shouldVerify() && header.contentChecksum() != content.computeChecksum())) {
            content.release();
            return null;
        }
        return new ReadResult.Found(copy.size(), shouldVerify() ? null : header.contentChecksum(), content);
    }

    private ReadResult.@Nullable Found copyFromPooledRecord(RecordFormat format, PositionalReader file)
            throws IOException {
        int start = (int) (offset % Limits.CHUNK_BYTES);
        ReadResult.Found record = readRecord(format, file, copy, getChunkIndex());
        if (record == null) {
            return null;
        }
        try {
            return new ReadResult.Found(copy.size(), null, record.payload().copyRange(start, length));
        } finally {
            record.payload().release();
        }
    }

    /** Reads only the blocks that the range overlaps. Returns null if they have no tags, or do not match those. */
    private @Nullable Payload readMatchingBlocks(PositionalReader file, TagKey tagKey, BlockTags blockTags)
            throws IOException {
        List<ChunkTag> tags = blockTags.findTags(copy.digest(), getChunkIndex());
        if (tags.isEmpty()) {
            return null;
        }
        int start = (int) (offset % Limits.CHUNK_BYTES);
        int firstIndex = start / BlockTags.BLOCK_BYTES;
        int endIndex = Math.ceilDiv(start + length, BlockTags.BLOCK_BYTES);
        int skippedBytes = start % BlockTags.BLOCK_BYTES;
        int byteCount = Math.min(endIndex * BlockTags.BLOCK_BYTES, getRecordLength()) - (start - skippedBytes);
        Payload blocks =
                ChunkRecord.wrapBuffer(file.readToBuffer(getFilePosition() - skippedBytes, new byte[0], byteCount));
        try {
            if (!BlockTags.computeTags(tagKey, copy.digest(), getChunkIndex(), firstIndex, blocks)
                    .equals(tags.subList(firstIndex, endIndex))) {
                return null;
            }
            return length == byteCount && length > Limits.MAX_INLINE_BYTES
                    ? blocks.retain()
                    : blocks.copyRange(skippedBytes, length);
        } finally {
            blocks.release();
        }
    }

    private ReadResult.@Nullable Found joinMatchingParts(
            RecordFormat format,
            PositionalReader file,
            @Nullable TagKey tagKey,
            BlockTags blockTags,
            ChunkMatcher matcher)
            throws IOException {
        ByteBuffer range = ByteBuffer.allocate(length);
        boolean isVerified = true;
        while (range.hasRemaining()) {
            long partOffset = offset + range.position();
            int partLength = (int) Math.min(range.remaining(), Limits.CHUNK_BYTES - partOffset % Limits.CHUNK_BYTES);
            ReadResult.Found part = new RangeRead(copy, partOffset, partLength, check)
                    .readMatchingContent(format, file, tagKey, blockTags, matcher);
            if (part == null) {
                return null;
            }
            isVerified &= part.isVerified();
            part.payload().forEachPart(range::put);
            part.payload().release();
        }
        return new ReadResult.Found(copy.size(), null, isVerified, new Payload(range.array()));
    }

    private byte @Nullable [] copyFromRecords(RecordFormat format, PositionalReader file) throws IOException {
        ByteBuffer range = null;
        long next = offset;
        do {
            RecordFormat.Content chunk = format.readChunk(file, copy, (int) (next / Limits.CHUNK_BYTES));
            if (chunk == null) {
                return null;
            }
            int start = (int) (next % Limits.CHUNK_BYTES);
            int count = (int) Math.min(chunk.bytes().length - start, offset + length - next);
            if (count == length) {
                return sliceBytes(chunk.bytes(), start, length);
            }
            range = (range == null ? ByteBuffer.allocate(length) : range).put(chunk.bytes(), start, count);
            next += count;
        } while (next < offset + length);
        return range.array();
    }
}
