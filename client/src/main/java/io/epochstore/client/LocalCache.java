package io.epochstore.client;

/** The chunks of one blob that the client's own process caches. Used on the client's loop. */
public interface LocalCache {
    /**
     * Returns the blob's size if the byte at {@code offset} is cached on the terms of {@link #wrapSource}, and otherwise {@link
     * ChunkSink#UNKNOWN_SIZE}.
     */
    long findBlobSize(long offset, boolean needsChunkHash);

    /**
     * Returns a source that reads from {@code replicas} only what the cache cannot provide.
     *
     * @param needsChunkHash whether the reader does not hash the blob, so that a replica must have compared each chunk with its tag or a SHA-256
     */
    BlobSource wrapSource(BlobSource replicas, boolean needsChunkHash);

    /** Drops the blob's chunks, since a download that may have used them was damaged. */
    void discardChunks();
}
