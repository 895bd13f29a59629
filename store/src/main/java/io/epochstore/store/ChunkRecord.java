package io.epochstore.store;

import io.epochstore.core.Payload;
import io.epochstore.core.disk.PositionalReader;
import io.epochstore.store.format.ChunkTag;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.format.TagKey;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One chunk of a copy in memory, with a valid header. Its content is not yet checked, and must be released. */
record ChunkRecord(Copy copy, int chunkIndex, RecordFormat.Header header, Payload content) {
    /** Blocks. Returns null if the header is corrupt. */
    static @Nullable ChunkRecord read(RecordFormat format, PositionalReader file, Copy copy, int chunkIndex)
            throws IOException {
        byte[] headerBytes = new byte[copy.type().getHeaderBytes()];
        Payload content = wrapBuffer(file.readToBuffer(
                copy.offset() + RecordFormat.getChunkPosition(chunkIndex),
                headerBytes,
                RecordFormat.getChunkLength(copy.size(), chunkIndex)));
        RecordFormat.Header header = format.parseChunkHeader(copy, chunkIndex, headerBytes);
        if (header == null) {
            content.release();
            return null;
        }
        return new ChunkRecord(copy, chunkIndex, header, content);
    }

    /** Takes the result of {@link PositionalReader#readToBuffer}. Without native reads, that wraps an array, which needs no reference count. */
    static Payload wrapBuffer(ByteBuf buffer) {
        return buffer.isDirect() ? new Payload(List.of(buffer)) : new Payload(buffer.array());
    }

    boolean matchesChecksum() {
        return header.contentChecksum() == content.computeChecksum();
    }

    /**
     * Returns whether a tag proves the content, which then also matches its checksum. False proves no damage, since the tag may be
     * missing or corrupt. May block.
     */
    boolean matchesTag(PositionalReader file, @Nullable TagKey key) {
        ChunkTag storedTag = key == null ? null : ChunkTag.load(file, copy, chunkIndex, header);
        return key != null && storedTag != null && storedTag.equals(key.computeTag(copy.digest(), chunkIndex, content));
    }
}
