package io.epochstore.client.mirror;

/**
 * The state of a mirror. In the end, each listed blob is present, copied, skipped or failed.
 *
 * @param fraction the part of all digests that the mirror has passed, from 0 to 1
 * @param presentBlobCount the blobs that the target had already
 * @param unreadBlobCount those of the present blobs whose content this run has not verified
 * @param copiedBytes includes the blobs in progress
 * @param skippedBlobCount the blobs that have left the source since its listing, or that the target or the source has purged
 * @param otherFailureCount the failures that concern no listed blob; see {@link IncompleteMirrorException}
 */
public record MirrorProgress(
        double fraction,
        long listedBlobCount,
        long listedBytes,
        long presentBlobCount,
        long unreadBlobCount,
        long copiedBlobCount,
        long copiedBytes,
        long skippedBlobCount,
        long failedBlobCount,
        long otherFailureCount) {}
