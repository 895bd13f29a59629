package io.epochstore.client;

import io.epochstore.core.Payload;

/** The outcome of {@link BlobSource#readChunk}. */
public sealed interface ChunkResult permits ChunkResult.Chunk, Failed {
    /** Exactly the requested bytes, which the callback borrows. */
    record Chunk(Payload payload) implements ChunkResult {
        public Chunk(byte[] bytes) {
            this(new Payload(bytes));
        }
    }
}
