package io.epochstore.bench.overload;

import io.epochstore.launcher.ClusterOptions;
import java.util.Locale;

/** A way to overload a cluster. */
public enum Scenario {
    /** Three times the peak rate of small requests, and then half of the peak. */
    SURGE,
    /** The crash and restart of a node that has many clients. */
    RESTART,
    /** Many simultaneous large uploads. */
    UPLOADS,
    /** Many readers and writers on slow links, beside small requests. */
    SLOW,
    /** Large transfers at full speed, beside small requests. */
    BULK;

    /** The maps of 10,000 clients share the generator's heap. With 1,024 partitions, its collector is the limit. */
    private static final int RESTART_PARTITION_COUNT = 16;

    public int getPartitionCount() {
        return this == RESTART ? RESTART_PARTITION_COUNT : ClusterOptions.DEFAULT_PARTITION_COUNT;
    }

    public String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }
}
