package io.epochstore.core.map;

import java.util.Locale;

/** What an operator asks for. Encoded by ordinal. */
public enum OperationType {
    ADD,
    DRAIN,
    MAINTENANCE,
    RESUME,
    RETIRE,
    DECLARE_LOSS;

    /** Returns the name in the admin API and the history. */
    public String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Whether the operation takes copies out of service, and so is subject to P8. */
    public boolean isRemoval() {
        return this == DRAIN || this == MAINTENANCE || this == RETIRE;
    }
}
