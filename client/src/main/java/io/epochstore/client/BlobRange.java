package io.epochstore.client;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;

/** Up to {@code maxLength} bytes of a blob from {@code offset}. */
record BlobRange(Digest digest, long offset, long maxLength) {
    long getLength(long blobSize) {
        return Math.clamp(blobSize - offset, 0, maxLength);
    }

    /** Whether the range covers a blob of any size. */
    boolean isUnbounded() {
        return offset == 0 && maxLength >= Limits.MAX_BLOB_BYTES;
    }
}
