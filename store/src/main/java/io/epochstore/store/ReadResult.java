package io.epochstore.store;

import io.epochstore.core.Payload;

/** The outcome of a read from a {@link BlobStore}. */
public sealed interface ReadResult {
    /**
     * The requested bytes of a blob whose whole size is {@code size}. Empty if the offset is at or past its end. The
     * receiver gets one reference to {@code payload}.
     */
    record Found(long size, Payload payload) implements ReadResult {
        /** Returns the content as an array, and releases {@code payload}. */
        public byte[] bytes() {
            byte[] bytes = payload.toArray();
            payload.release();
            return bytes;
        }
    }

    /** Why there are no bytes. */
    enum Miss implements ReadResult {
        /** No durable copy, or the partition was released during the read. */
        ABSENT,
        DAMAGED,
        /** The store's read queue is full. */
        OVERLOADED
    }
}
