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
    public record Entry(Digest digest, long size) {}
}
