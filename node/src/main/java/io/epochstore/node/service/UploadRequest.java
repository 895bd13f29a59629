package io.epochstore.node.service;

import io.epochstore.client.Failed;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * What a client states about an upload before its content.
 *
 * @param expectedDigest null if the service computes it
 * @param expectedSize or {@link #UNKNOWN_SIZE}
 * @param epoch the epoch of a write that is not retried, or null to follow the newest map
 */
public record UploadRequest(
        @Nullable Digest expectedDigest,
        long expectedSize,
        @Nullable Long epoch) {
    public static final long UNKNOWN_SIZE = -1;

    /** Returns the failure for a blob of {@code size} bytes, or null if it is within the limit. */
    public static @Nullable Failed findSizeExcess(long size) {
        return size <= Limits.MAX_BLOB_BYTES
                ? null
                : new Failed(
                        ErrorCode.TOO_LARGE,
                        "size=%d exceeds the limit of %d bytes a blob".formatted(size, Limits.MAX_BLOB_BYTES));
    }

    /** Returns the failure for content with this digest and size, or null if it is the expected one. */
    @Nullable
    Failed findMismatch(Digest digest, long size) {
        if (expectedSize != UNKNOWN_SIZE && size != expectedSize) {
            return createSizeMismatch(size);
        }
        if (expectedDigest != null && !digest.equals(expectedDigest)) {
            return new Failed(
                    ErrorCode.DIGEST_MISMATCH,
                    "the SHA-256 of the content (%d bytes) is %s, expected %s".formatted(size, digest, expectedDigest));
        }
        return null;
    }

    /** Returns the failure for content that has reached {@code size} bytes, or null if it may continue. */
    @Nullable
    Failed findOverrun(long size) {
        return expectedSize != UNKNOWN_SIZE && size > expectedSize ? createSizeMismatch(size) : findSizeExcess(size);
    }

    private Failed createSizeMismatch(long size) {
        return new Failed(
                ErrorCode.INVALID_REQUEST, "the content has size=%d, expected %d".formatted(size, expectedSize));
    }
}
