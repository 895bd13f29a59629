package io.epochstore.simulator.cluster;

/** Ends a run in which an invariant does not hold. */
public final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Invariant invariant;

    public Violation(Invariant invariant, String message) {
        super(invariant + ": " + message);
        this.invariant = invariant;
    }

    public Invariant getInvariant() {
        return invariant;
    }
}
