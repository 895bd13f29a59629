package io.epochstore.client;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Receives a copy of the bytes of a download, on the terms of {@link ChunkSink}. */
public interface BlobSink {
    /** See {@link ChunkSink#beginBlob}. */
    default void beginBlob(long size) {}

    /** See {@link ChunkSink#awaitCapacity}. */
    default void awaitCapacity(Consumer<@Nullable Failed> callback) {
        callback.accept(null);
    }

    /** See {@link ChunkSink#writeChunk}. The sink may keep {@code bytes}. */
    void writeChunk(byte[] bytes, Consumer<@Nullable Failed> callback);
}
