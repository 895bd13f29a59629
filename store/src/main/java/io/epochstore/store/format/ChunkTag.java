package io.epochstore.store.format;

import io.epochstore.core.disk.PositionalReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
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
        List<ChunkTag> tags = loadTags(file, copy, chunkIndex, 1);
        return tags.isEmpty() ? null : tags.getFirst();
    }

    /** Returns {@code count} tags from the end of a large blob's file, or none if they are unreadable. Blocks. */
    public static List<ChunkTag> loadTags(PositionalReader file, Copy copy, int firstChunkIndex, int count) {
        ByteBuffer bytes = ByteBuffer.allocate(count * BYTE_COUNT);
        try {
            file.read(copy.getEndOffset() + (long) firstChunkIndex * BYTE_COUNT, bytes.array());
        } catch (IOException e) {
            return List.of();
        }
        return Stream.generate(() -> read(bytes)).limit(count).toList();
    }

    static ChunkTag read(ByteBuffer input) {
        return new ChunkTag(input.getLong(), input.getLong());
    }

    public void writeTo(ByteBuffer output) {
        output.putLong(high).putLong(low);
    }
}
