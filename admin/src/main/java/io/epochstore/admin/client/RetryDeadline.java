package io.epochstore.admin.client;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The time until which one request is repeated. */
final class RetryDeadline {
    /** Gives 60 s by default, which exceeds the time for which the leader waits in one step of a change of members. */
    private static final int PROGRESS_TIMEOUT_FACTOR = 12;

    private final Duration retryTimeout;
    private final @Nullable Consumer<String> progressListener;

    /** A repeat restarts a step that has failed, which is no progress. */
    private final Set<String> reportedSteps = new HashSet<>();

    private long deadlineNanos;
    private boolean hasUnknownAttempt;

    /** With a {@code progressListener}, the deadline moves while the change advances, unless {@code retryTimeout} is zero. */
    RetryDeadline(Duration retryTimeout, @Nullable Consumer<String> progressListener) {
        this.retryTimeout = retryTimeout;
        this.progressListener = progressListener;
        deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
    }

    void recordFailure(AdminException failure) {
        if (progressListener == null || !failure.getCode().equals(AdminException.OUTCOME_UNKNOWN)) {
            return;
        }
        String progress = failure.findProgress();
        if (progress != null && reportedSteps.add(progress)) {
            progressListener.accept(progress);
            deadlineNanos = System.nanoTime() + retryTimeout.toNanos() * PROGRESS_TIMEOUT_FACTOR;
        } else if (!hasUnknownAttempt) {
            // The first attempt of a slow change takes longer than retryTimeout, and only a repeat learns its progress.
            deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
        }
        hasUnknownAttempt = true;
    }

    boolean hasExpired() {
        return System.nanoTime() - deadlineNanos >= 0;
    }
}
