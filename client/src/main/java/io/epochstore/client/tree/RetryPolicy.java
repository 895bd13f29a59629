package io.epochstore.client.tree;

import io.epochstore.client.OperationFailedException;
import io.epochstore.core.message.ErrorCode;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Repeats the failed operations of one upload while its other operations succeed. An overloaded client or cluster sheds some of the
 * operations, which must slow the upload down but not end it. An upload of which no operation has succeeded fails after the client's
 * timeout. Thread-safe. See {@code journal/bugs/put-fails-under-overload.md}.
 */
final class RetryPolicy {
    /** An operation fails the upload after this many attempts without any success of the upload between their failures. */
    private static final int MAX_STALLED_ATTEMPT_COUNT = 3;

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final Set<ErrorCode> TRANSIENT_CODES = Set.of(
            ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.NO_QUORUM, ErrorCode.TIMEOUT, ErrorCode.EXPIRED);

    interface Operation<T> {
        T run() throws IOException;
    }

    private final AtomicLong successCount = new AtomicLong();
    private volatile boolean isStopped;

    static boolean isTransient(Throwable failure) {
        return failure instanceof OperationFailedException e && TRANSIENT_CODES.contains(e.getCode());
    }

    void recordSuccess() {
        successCount.incrementAndGet();
    }

    /** Makes the next failure of every operation final. */
    void stopRetries() {
        isStopped = true;
    }

    /** Returns the result of the first attempt of {@code operation} that succeeds, or throws the failure of the last one. */
    <T> T runWithRetries(Operation<T> operation) throws IOException {
        long lastSuccessCount = 0;
        int stalledAttemptCount = 0;
        while (true) {
            try {
                return operation.run();
            } catch (OperationFailedException e) {
                long newSuccessCount = successCount.get();
                stalledAttemptCount = newSuccessCount == lastSuccessCount ? stalledAttemptCount + 1 : 1;
                lastSuccessCount = newSuccessCount;
                if (!isTransient(e) || newSuccessCount == 0 || stalledAttemptCount == MAX_STALLED_ATTEMPT_COUNT) {
                    throw e;
                }
                TaskGroup.sleepNanos(isStopped ? 0 : RETRY_DELAY_NANOS);
                if (isStopped) {
                    throw e;
                }
            }
        }
    }
}
