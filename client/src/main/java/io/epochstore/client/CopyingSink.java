package io.epochstore.client;

import io.epochstore.core.Payload;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies each chunk to an array for a {@link BlobSink}. */
record CopyingSink(BlobSink target) implements ChunkSink {
    @Override
    public void beginBlob(long size) {
        target.beginBlob(size);
    }

    @Override
    public void awaitCapacity(Consumer<@Nullable Failed> callback) {
        target.awaitCapacity(callback);
    }

    @Override
    public void writeChunk(Payload content, Consumer<@Nullable Failed> callback) {
        target.writeChunk(content.toArray(), callback);
    }
}
