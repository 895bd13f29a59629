package io.epochstore.client.mirror;

import io.epochstore.core.Digest;
import io.epochstore.core.ListedBlob;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts the blobs of one run, and reports each change to its listener, one at a time. Thread-safe. */
final class MirrorTracker {
    private static final int POSITION_BITS = 16;

    private final Mirror.Listener listener;
    private double fraction;
    private long listedBlobCount;
    private long listedBytes;
    private long presentBlobCount;
    private long copiedBlobCount;
    private long copiedBytes;
    private long skippedBlobCount;
    private long failedBlobCount;
    private long unreadBlobCount;
    private long otherFailureCount;
    private boolean hasRefusedBlob;
    private @Nullable String firstOtherFailure;

    MirrorTracker(Mirror.Listener listener) {
        this.listener = listener;
    }

    synchronized void addBatch(List<ListedBlob> blobs, int missingCount) {
        listedBlobCount += blobs.size();
        listedBytes += blobs.stream().mapToLong(ListedBlob::size).sum();
        presentBlobCount += blobs.size() - missingCount;
    }

    /** Digests are uniform and listed in order, so the position estimates the progress without a count in advance. */
    synchronized void advanceTo(Digest digest) {
        fraction = Math.max(fraction, (double) digest.getPartition(POSITION_BITS) / (1 << POSITION_BITS));
        listener.reportProgress(getProgress());
    }

    synchronized void addBytes(long byteCount) {
        copiedBytes += byteCount;
        listener.reportProgress(getProgress());
    }

    /** Counts a blob, and those of its bytes that {@link #addBytes} has not counted. */
    synchronized void addCopy(long uncountedBytes) {
        copiedBlobCount++;
        addBytes(uncountedBytes);
    }

    synchronized void addOmission(ListedBlob blob, long countedBytes, boolean isFailure, String cause) {
        failedBlobCount += isFailure ? 1 : 0;
        skippedBlobCount += isFailure ? 0 : 1;
        listener.reportOmission(blob, isFailure, cause);
        addBytes(-countedBytes);
    }

    /** Counts a blob that a full target lacks. There may be millions, so only the first one reports {@code message}. */
    synchronized void addRefusedBlob(String message) {
        failedBlobCount++;
        if (!hasRefusedBlob) {
            hasRefusedBlob = true;
            listener.reportMessage(message, true);
        }
    }

    synchronized void addUnreadBlobs(int blobCount) {
        unreadBlobCount += blobCount;
    }

    /** Reports a failure that concerns no listed blob. */
    synchronized void addFailure(String message) {
        otherFailureCount++;
        firstOtherFailure = firstOtherFailure == null ? message : firstOtherFailure;
        listener.reportMessage(message, true);
    }

    synchronized void addNotice(String message) {
        listener.reportMessage(message, false);
    }

    synchronized boolean hasFailures() {
        return failedBlobCount + otherFailureCount > 0;
    }

    synchronized MirrorProgress finishRun() throws IncompleteMirrorException {
        fraction = 1;
        if (firstOtherFailure != null) {
            throw new IncompleteMirrorException(getProgress(), firstOtherFailure);
        }
        return getProgress();
    }

    private MirrorProgress getProgress() {
        return new MirrorProgress(
                fraction,
                listedBlobCount,
                listedBytes,
                presentBlobCount,
                unreadBlobCount,
                copiedBlobCount,
                copiedBytes,
                skippedBlobCount,
                failedBlobCount,
                otherFailureCount);
    }
}
