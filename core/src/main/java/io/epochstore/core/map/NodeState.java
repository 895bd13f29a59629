package io.epochstore.core.map;

/** What operators have decided about a node. Independent of {@link NodeHealth}. */
public enum NodeState {
    PENDING,
    ACTIVE,
    ENTERING_MAINTENANCE,
    MAINTENANCE,
    DRAINING,
    DRAINED,
    RETIRED;

    public boolean isMaintenance() {
        return this == ENTERING_MAINTENANCE || this == MAINTENANCE;
    }
}
