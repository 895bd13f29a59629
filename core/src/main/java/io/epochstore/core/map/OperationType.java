package io.epochstore.core.map;

import io.epochstore.core.codec.Since;
import java.util.Locale;

/** What an operator asks for. Encoded by ordinal. */
public enum OperationType {
    ADD,
    DRAIN,
    MAINTENANCE,
    RESUME,
    RETIRE,
    DECLARE_LOSS,
    @Since(4)
    CREATE_NAMESPACE,
    @Since(4)
    UPDATE_NAMESPACE,
    @Since(4)
    OPEN_GENERATION,
    @Since(4)
    SWEEP,
    @Since(4)
    DELETE_NAMESPACE,
    @Since(4)
    PURGE,
    @Since(4)
    RELABEL;

    /** Returns the name in the admin API and the history. */
    public String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Whether the operation takes copies out of service, and so is subject to P8. */
    public boolean isRemoval() {
        return this == DRAIN || this == MAINTENANCE || this == RETIRE;
    }

    /** Whether the operation concerns a namespace or purges digests. It then has no nodes, and moves no data. */
    public boolean isRetention() {
        return compareTo(CREATE_NAMESPACE) >= 0 && compareTo(PURGE) <= 0;
    }

    /** Whether the operation, while it is active, waits for {@code undo_period} and can be cancelled (R7). */
    public boolean hasUndoPeriod() {
        return this == UPDATE_NAMESPACE || this == SWEEP || this == DELETE_NAMESPACE;
    }
}
