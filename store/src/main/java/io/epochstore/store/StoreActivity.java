package io.epochstore.store;

/**
 * A store's counters, from which rates are computed. Only differences are meaningful.
 *
 * @param addedBytes the content of the blobs that were new to the store; a release does not lower it
 * @param addedDiskBytes the same with the headers of their records
 */
public record StoreActivity(long addedBytes, long addedDiskBytes, Scrub scrub) {
    /**
     * The scrub's progress.
     *
     * @param verifiedBytes a counter over all passes
     * @param passBytes how much of {@code totalBytes} the present pass has behind it; within a partition, an estimate
     */
    public record Scrub(long verifiedBytes, long passBytes, long totalBytes) {}
}
