package io.epochstore.client;

/**
 * Tells from a client's latest writes whether a replica will need the content of the next blob of up to one chunk. The write then omits the
 * request that asks. See {@code journal/one-pass-writes.md}.
 */
final class DuplicatePredictor {
    /** Asking pays off from about one duplicate in ten writes. */
    static final int MIN_NEW_BLOB_COUNT = 16;

    private int consecutiveNewBlobCount;

    boolean expectsNewBlob() {
        return consecutiveNewBlobCount == MIN_NEW_BLOB_COUNT;
    }

    void recordWrite(boolean wasPresent) {
        consecutiveNewBlobCount = wasPresent ? 0 : Math.min(consecutiveNewBlobCount + 1, MIN_NEW_BLOB_COUNT);
    }
}
