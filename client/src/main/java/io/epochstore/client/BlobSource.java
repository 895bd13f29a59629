package io.epochstore.client;

import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import java.util.function.Consumer;

/** Content that can be read in any order and any number of times. Used on the client's loop. */
public interface BlobSource {
    /** Returns a source that reads {@code content} without copying it first. */
    static BlobSource fromBytes(byte[] content) {
        // A socket copies an array into direct memory.
        return wrapPayload(new Payload(content), content.length > Limits.MAX_INLINE_BYTES);
    }

    /** Returns a source that retains {@code content} until it is closed. */
    static BlobSource fromPayload(Payload content) {
        return wrapPayload(content, false);
    }

    private static BlobSource wrapPayload(Payload content, boolean needsBuffers) {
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
            public boolean needsBuffers() {
                return needsBuffers;
            }

            @Override
            public void close() {
                content.release();
            }
        };
    }

    long getSize();

    /** Whether each request with this content takes direct memory of its own, which the client must then limit. */
    default boolean needsBuffers() {
        return false;
    }

    /** False if no one has compared the content with the write's digest. It then adds or renews no claim until someone has. */
    default boolean isTrusted() {
        return true;
    }

    /** Called when a replica or the client has hashed the whole content of this source, and has found that it matches the digest. */
    default void recordVerification() {}

    /** Reads up to {@link Limits#CHUNK_BYTES}. Calls {@code callback} once, on the loop, possibly before it returns. */
    void readChunk(long offset, int length, Consumer<ChunkResult> callback);

    /**
     * Called once by the write that was given this source, when it needs no more content. That can be after the write's
     * callback, since the third copy completes in the background.
     */
    default void close() {}
}
