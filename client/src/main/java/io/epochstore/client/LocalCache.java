package io.epochstore.client;

/** The chunks of one blob that the client's own process caches. Used on the client's loop. */
public interface LocalCache {
    long NOT_CACHED = -1;

    /** Returns the blob's size if the byte at {@code offset} is cached, and otherwise {@link #NOT_CACHED}. */
    long findBlobSize(long offset);

    /** Returns a source that reads from {@code replicas} only what the cache cannot provide. */
    BlobSource wrapSource(BlobSource replicas);

    /** Drops the blob's chunks, since a download that may have used them was damaged. */
    void discardChunks();
}
