package io.epochstore.core.map;

import java.util.Locale;

/** Encoded by ordinal. {@code BLOCKED} is derived from heartbeats and never stored. */
public enum OperationState {
    RUNNING,
    BLOCKED,
    DONE,
    REFUSED,
    CANCELLED;

    /** Returns the name in the admin API and the metrics. */
    public String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }
}
