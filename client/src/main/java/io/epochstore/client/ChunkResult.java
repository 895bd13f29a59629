package io.epochstore.client;

/** The outcome of {@link BlobSource#readChunk}. */
public sealed interface ChunkResult permits ChunkResult.Chunk, Failed {
    /** Exactly the requested bytes. */
    record Chunk(byte[] bytes) implements ChunkResult {}
}
