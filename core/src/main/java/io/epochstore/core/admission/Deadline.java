package io.epochstore.core.admission;

/**
 * Operations on a deadline: the time on the local monotonic clock after which nobody awaits a result. It is a plain {@code
 * long}, so that a request allocates nothing for it.
 */
public final class Deadline {
    /** The deadline of work that never expires. */
    public static final long NONE = Long.MAX_VALUE;

    private Deadline() {}

    public static boolean isExpired(long deadlineNanos, long nowNanos) {
        return deadlineNanos != NONE && nowNanos - deadlineNanos >= 0;
    }
}
