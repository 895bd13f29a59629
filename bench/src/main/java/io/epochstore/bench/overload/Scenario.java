package io.epochstore.bench.overload;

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

    public String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }
}
