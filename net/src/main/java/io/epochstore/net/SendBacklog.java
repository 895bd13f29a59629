package io.epochstore.net;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** The unsent request bytes of all open connections of this process. Thread-safe. */
final class SendBacklog {
    static final long BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 8;

    static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final LongAdder TOTAL_BYTES = new LongAdder();

    private SendBacklog() {}

    static void addBytes(long byteCountChange) {
        TOTAL_BYTES.add(byteCountChange);
    }

    /**
     * A connection's share is what is still free. One whose queue has not been empty for {@code ageNanos} may be stalled, and
     * leaves half of the budget to the others.
     */
    static boolean exceedsShare(long unsentBytes, long ageNanos) {
        long limitBytes = ageNanos < STALL_NANOS ? BUDGET_BYTES : BUDGET_BYTES / 2;
        return unsentBytes > Math.max(0, limitBytes - TOTAL_BYTES.sum());
    }
}
