package io.epochstore.node.sync;

import io.epochstore.core.Digest;
import io.epochstore.store.BlobStore;
import io.epochstore.store.index.CopyState;
import org.jspecify.annotations.Nullable;

/**
 * Whether this node has fallen behind one peer's log of one partition. Under load some blob of that log is always in transit, so
 * the lag begins only when one particular blob misses its deadline. It ends when a pass reaches the end of the log with no
 * failed fetch.
 */
final class SourceLag {
    private @Nullable Digest missingDigest;
    private long deadlineNanos;
    private boolean hasFailedInPass;
    private boolean isLagging;

    /** Expects the store to hold {@code digest} by {@code newDeadlineNanos}, unless an earlier deadline is still open. */
    void expectBlob(BlobStore store, Digest digest, long newDeadlineNanos) {
        if (!isBlobMissing(store) || newDeadlineNanos - deadlineNanos < 0) {
            missingDigest = digest;
            deadlineNanos = newDeadlineNanos;
        }
    }

    /** False implies that {@link #isLagging} is false. */
    boolean hasExpectedBlob() {
        return missingDigest != null;
    }

    void recordFailedFetch() {
        hasFailedInPass = true;
    }

    /** Records that the log is pulled from the durable cursor again. */
    void restartPass() {
        hasFailedInPass = false;
    }

    void recordLogEnd() {
        if (!hasFailedInPass) {
            missingDigest = null;
            isLagging = false;
        }
    }

    boolean isLagging(BlobStore store, long nowNanos) {
        isLagging = isLagging || (nowNanos - deadlineNanos >= 0 && isBlobMissing(store));
        return isLagging;
    }

    private boolean isBlobMissing(BlobStore store) {
        return missingDigest != null && store.getCopyState(missingDigest) != CopyState.DURABLE;
    }
}
