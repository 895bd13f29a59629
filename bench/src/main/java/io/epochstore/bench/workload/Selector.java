package io.epochstore.bench.workload;

/** How an event chooses its processes. */
public enum Selector {
    RANDOM,
    SAME_RACK,
    SHARED_REPLICAS,
    /** The leader, and then followers if the count is above 1. */
    LEDGER_LEADER,
    /** The processes of the earlier events that define a label. */
    LABEL,
    /** Storage processes that have not been added. Implied by {@code add}. */
    SPARE
}
