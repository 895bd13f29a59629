package io.epochstore.node.sync;

import io.epochstore.core.message.LogPage;
import io.epochstore.store.BlobStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Whether this node has fallen behind one peer's log of one partition. Under load some blob of that log is always in transit, so
 * the lag begins only when a blob of one particular page misses its deadline. It ends when a pass reaches the end of the log with no
 * failed fetch.
 */
final class SourceLag {
    private final Deque<LogPage.Entry> expectedEntries = new ArrayDeque<>(0);
    private long deadlineNanos;
    private boolean hasFailedInPass;
    private boolean isLagging;

    /** Whether a backfill, or a page before the last, has listed missing blobs, and no pass has reached the end of the log since. */
    private boolean hasBacklog;

    private long backlogDeadlineNanos;

    /** Expects the store to hold {@code entries} by {@code newDeadlineNanos}, unless an earlier deadline is still open. */
    void expectBlobs(BlobStore store, List<LogPage.Entry> entries, long newDeadlineNanos) {
        if (!isBlobMissing(store) || newDeadlineNanos - deadlineNanos < 0) {
            expectedEntries.clear();
            expectedEntries.addAll(entries);
            deadlineNanos = newDeadlineNanos;
        }
    }

    /** Expects a pass to reach the end of the log by {@code newDeadlineNanos}, unless an earlier deadline is still open. */
    void expectLogEnd(long newDeadlineNanos) {
        if (!hasBacklog) {
            hasBacklog = true;
            backlogDeadlineNanos = newDeadlineNanos;
        }
    }

    boolean isBacklogOverdue(long nowNanos) {
        return hasBacklog && nowNanos - backlogDeadlineNanos >= 0;
    }

    /** False implies that {@link #isLagging} and {@link #isBacklogOverdue} are false. */
    boolean hasExpectedBlob() {
        return isLagging || hasBacklog || !expectedEntries.isEmpty();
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
            expectedEntries.clear();
            isLagging = false;
            hasBacklog = false;
        }
    }

    boolean isLagging(BlobStore store, long nowNanos) {
        isLagging = isLagging || (nowNanos - deadlineNanos >= 0 && isBlobMissing(store));
        return isLagging;
    }

    private boolean isBlobMissing(BlobStore store) {
        while (!expectedEntries.isEmpty() && !BlobFetcher.isLacking(store, expectedEntries.getFirst())) {
            expectedEntries.removeFirst();
        }
        return !expectedEntries.isEmpty();
    }
}
