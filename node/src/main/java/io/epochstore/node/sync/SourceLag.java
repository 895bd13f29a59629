package io.epochstore.node.sync;

import io.epochstore.core.Digest;
import io.epochstore.store.BlobStore;
import io.epochstore.store.index.CopyState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Whether this node has fallen behind one peer's log of one partition. Under load some blob of that log is always in transit, so
 * the lag begins only when a blob of one particular page misses its deadline. It ends when a pass reaches the end of the log with no
 * failed fetch.
 */
final class SourceLag {
    private final Deque<Digest> expectedDigests = new ArrayDeque<>(0);
    private long deadlineNanos;
    private boolean hasFailedInPass;
    private boolean isLagging;

    /** Expects the store to hold {@code digests} by {@code newDeadlineNanos}, unless an earlier deadline is still open. */
    void expectBlobs(BlobStore store, List<Digest> digests, long newDeadlineNanos) {
        if (!isBlobMissing(store) || newDeadlineNanos - deadlineNanos < 0) {
            expectedDigests.clear();
            expectedDigests.addAll(digests);
            deadlineNanos = newDeadlineNanos;
        }
    }

    /** False implies that {@link #isLagging} is false. */
    boolean hasExpectedBlob() {
        return isLagging || !expectedDigests.isEmpty();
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
            expectedDigests.clear();
            isLagging = false;
        }
    }

    boolean isLagging(BlobStore store, long nowNanos) {
        isLagging = isLagging || (nowNanos - deadlineNanos >= 0 && isBlobMissing(store));
        return isLagging;
    }

    private boolean isBlobMissing(BlobStore store) {
        while (!expectedDigests.isEmpty() && store.getCopyState(expectedDigests.getFirst()) == CopyState.DURABLE) {
            expectedDigests.removeFirst();
        }
        return !expectedDigests.isEmpty();
    }
}
