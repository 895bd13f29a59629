package io.epochstore.client;

/** The chunks of one blob that the client's own process caches. Used on the client's loop. */
public interface LocalCache {
    long NOT_CACHED = -1;

    /** Returns the blob's size if the byte at {@code offset} is cached, and otherwise {@link #NOT_CACHED}. */
    long findBlobSize(long offset);

    /**
     * Returns a source that reads from {@code replicas} only what the cache cannot provide.
     *
     * @param needsChunkHash whether the reader cannot hash the blob, so that a replica must have compared each chunk with a SHA-256
     */
    BlobSource wrapSource(BlobSource replicas, boolean needsChunkHash);

    /** Drops the blob's chunks, since a download that may have used them was damaged. */
    void discardChunks();
}
