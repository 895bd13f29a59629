package io.epochstore.client;

import io.epochstore.core.Payload;
import java.util.function.Consumer;

/** Content that can be read in any order and any number of times. Used on the client's loop. */
public interface BlobSource {
    /** Returns a source that reads {@code content} without copying it first. */
    static BlobSource fromBytes(byte[] content) {
        return fromPayload(new Payload(content));
    }

    /** Returns a source that retains {@code content} until it is closed. */
    static BlobSource fromPayload(Payload content) {
        content.retain();
        return new BlobSource() {
            @Override
            public long getSize() {
                return content.getLength();
            }

            @Override
            public void readChunk(long offset, int length, Consumer<ChunkResult> callback) {
                callback.accept(new ChunkResult.Chunk(content.slice((int) offset, length)));
            }

            @Override
            public void close() {
                content.release();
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
