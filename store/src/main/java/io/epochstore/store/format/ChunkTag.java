package io.epochstore.store.format;

import io.epochstore.core.disk.PositionalReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The 128-bit tag of a chunk under a {@link TagKey}, as two big-endian words. */
public record ChunkTag(long high, long low) {
    public static final int BYTE_COUNT = 16;

    /** Returns the stored tag of the chunk with {@code header}, or null if it has none or that is unreadable. May block. */
    public static @Nullable ChunkTag load(
            PositionalReader file, Copy copy, int chunkIndex, RecordFormat.Header header) {
        if (header.type() != RecordType.TAGGED_CHUNK) {
            return header.tag();
        }
        byte[] bytes = new byte[BYTE_COUNT];
        try {
            file.read(copy.getEndOffset() + (long) chunkIndex * BYTE_COUNT, bytes);
        } catch (IOException e) {
            return null;
        }
        return read(ByteBuffer.wrap(bytes));
    }

    static ChunkTag read(ByteBuffer input) {
        return new ChunkTag(input.getLong(), input.getLong());
    }

    public void writeTo(ByteBuffer output) {
        output.putLong(high).putLong(low);
    }
}
