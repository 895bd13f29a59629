package io.epochstore.store;

/** The outcome of a write to a {@link BlobStore}. */
public enum WriteResult {
    OK,
    NO_SPACE,
    /** The store's write queue is full. */
    OVERLOADED,
    DIGEST_MISMATCH,
    /** A write or an fsync failed. */
    DISK_ERROR
}
