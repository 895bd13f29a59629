package io.epochstore.store;

/** The outcome of a write to a {@link BlobStore}. */
public enum WriteResult {
    OK,
    NO_SPACE,
    /** The store's write queue is full. */
    OVERLOADED,
    /** The store is starting or closing, or the process has no free file descriptor. */
    UNAVAILABLE,
    /** The upload was aborted. */
    ABORTED,
    DIGEST_MISMATCH,
    /** A write or an fsync failed. */
    DISK_ERROR
}
