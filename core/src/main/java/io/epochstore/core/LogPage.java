package io.epochstore.core;

import java.util.List;

/**
 * Consecutive entries of a digest log.
 *
 * @param lastPosition the cursor from which the next page is read
 * @param isAtEnd whether the log had no entry after {@code lastPosition}
 */
public record LogPage(List<Entry> entries, LogPosition lastPosition, boolean isAtEnd) {
    /** A blob that the log's node stored. */
    public record Entry(Digest digest, long size) {
        public Entry {
            if (size < 0 || size > Limits.MAX_BLOB_BYTES) {
                throw new IllegalArgumentException("size=%d, expected 0 to %d".formatted(size, Limits.MAX_BLOB_BYTES));
            }
        }
    }
}
