package io.epochstore.bench.workload;

import java.util.Locale;

/** What an event does: one admin request, or a fault. */
public enum Action {
    ADD,
    DRAIN,
    RETIRE,
    MAINTENANCE,
    RESUME,
    KILL,
    RESTART,
    WIPE,
    PAUSE,
    PARTITION;

    public boolean isFault() {
        return switch (this) {
            case ADD, DRAIN, RETIRE, MAINTENANCE, RESUME -> false;
            case KILL, RESTART, WIPE, PAUSE, PARTITION -> true;
        };
    }

    public boolean hasDuration() {
        return this == PAUSE || this == PARTITION;
    }

    /** Returns the name in workload files, which is also the operation type in the admin API. */
    public String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }
}
