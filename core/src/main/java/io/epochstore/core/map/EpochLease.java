package io.epochstore.core.map;

import java.util.concurrent.TimeUnit;

/** P3, P9: a node holds an epoch lease while its epoch is at least the result of a recent linearizable read. */
public final class EpochLease {
    /** How long a lease lasts, from the start of the read. */
    public static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(2);

    public static final long RENEWAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Outlasts every lease on an epoch below one that was committed before the wait, even on a clock 20% slower. */
    public static final long EXPIRY_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

    private EpochLease() {}
}
