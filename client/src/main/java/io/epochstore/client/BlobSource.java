package io.epochstore.client;

import java.util.Arrays;
import java.util.function.Consumer;

/** Content that can be read in any order and any number of times. Used on the client's loop. */
public interface BlobSource {
    /** Returns a source that reads {@code content} without copying it first. */
    static BlobSource fromBytes(byte[] content) {
        return new BlobSource() {
            @Override
            public long getSize() {
                return content.length;
            }

            @Override
            public void readChunk(long offset, int length, Consumer<ChunkResult> callback) {
                callback.accept(new ChunkResult.Chunk(
                        length == content.length
                                ? content
                                : Arrays.copyOfRange(content, (int) offset, (int) offset + length)));
            }
        };
    }

    long getSize();

    /** Reads up to {@link Limits#CHUNK_BYTES}. Calls {@code callback} once, on the loop, possibly before it returns. */
    void readChunk(long offset, int length, Consumer<ChunkResult> callback);

    /**
     * Called once by the write that was given this source, when it needs no more content. That can be after the write's
     * callback, since the third copy completes in the background.
     */
    default void close() {}
}
