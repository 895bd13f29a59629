package io.epochstore.core.map;

/** What the ledger has decided about a node's liveness. Suspicion is not part of the map. */
public enum NodeHealth {
    UP,
    /** Silent. Substitutes take its writes, and its data stays where it is. */
    DOWN,
    /** Presumed gone. Its data is copied again from the other replicas. */
    FAILED
}
