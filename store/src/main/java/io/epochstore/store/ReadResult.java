package io.epochstore.store;

import io.epochstore.core.Payload;
import org.jspecify.annotations.Nullable;

/** The outcome of a read from a {@link BlobStore}. */
public sealed interface ReadResult {
    /**
     * The requested bytes of a blob whose whole size is {@code size}. Empty if the offset is at or past its end.
     *
     * @param storedChecksum the CRC32C in the record's header, if {@code payload} is a whole record and the check is not {@link ReadCheck#CHECKSUM}
     * @param isVerified whether the bytes have matched a tag or a SHA-256
     */
    record Found(long size, @Nullable Integer storedChecksum, boolean isVerified, Payload payload)
            implements ReadResult {
        public Found(long size, @Nullable Integer storedChecksum, Payload payload) {
            this(size, storedChecksum, false, payload);
        }
    }

    /** Why there are no bytes. */
    enum Miss implements ReadResult {
        /** No durable copy, or the partition was released during the read. */
        ABSENT,
        DAMAGED,
        /** The store's read queue is full. */
        OVERLOADED,
        /** The store is deriving the hashes that verify the range. A later read will find them. */
        IN_PROGRESS,
        /** The store is closing, its disk has stalled, or the process has no free file descriptor. */
        UNAVAILABLE
    }
}
