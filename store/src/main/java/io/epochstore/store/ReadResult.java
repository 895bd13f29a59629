package io.epochstore.store;

import io.epochstore.core.Payload;

/** The outcome of a read from a {@link BlobStore}. */
public sealed interface ReadResult {
    /**
     * The requested bytes of a blob whose whole size is {@code size}. Empty if the offset is at or past its end. The
     * receiver gets one reference to {@code payload}.
     */
    record Found(long size, Payload payload) implements ReadResult {}

    /** Why there are no bytes. */
    enum Miss implements ReadResult {
        /** No durable copy, or the partition was released during the read. */
        ABSENT,
        DAMAGED,
        /** The store's read queue is full. */
        OVERLOADED
    }
}
