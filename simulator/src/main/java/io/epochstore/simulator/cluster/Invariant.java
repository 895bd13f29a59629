package io.epochstore.simulator.cluster;

import java.util.function.Supplier;

/** What the simulator checks. {@code docs/simulator.md} says how. */
public enum Invariant {
    /** Promise 1: a blob is saved only by durable copies on two members of its epoch's set. */
    SAVED_ON_QUORUM,
    /** Promise 1: a copy that a store calls durable survives any crash. */
    DURABLE_COPY,
    /** Promises 1 and 5: a holder serves its copy, and a saved blob is readable through any single crash. */
    READABLE,
    /** Promise 2 and I1: no "not found" after an acknowledgment. */
    NO_FALSE_NOT_FOUND,
    CORRECT_CONTENT,
    /** Promise 3: all processes see the same map for an epoch, and no node reports a lower epoch than before. */
    ORDERED_HISTORY,
    /** Promise 4: an accepted removal leaves two live copies, and a refused request never takes effect. */
    SAFE_REMOVAL,
    /** Promise 5: no acknowledgment without the ledger's majority. */
    MAJORITY_CHECK,
    /** P2 and P3: no write is accepted in an epoch that the replica has left. */
    FENCE,
    /** P4: one replacement at a time. */
    REPLACEMENT_GATE,
    /** I2: without disk loss, two named nodes hold each saved blob. */
    TWO_COPIES,
    /** I3: "safe to stop" implies two live copies. */
    SAFE_TO_STOP,
    /** I4: a release leaves three copies. */
    RELEASE,
    /** I5: once the faults stop, the cluster converges and serves every request. */
    LIVENESS,
    /** A node's synced epoch is true. */
    SYNCED_EPOCH,
    /** No production code throws, and no process ends by itself. */
    NO_CRASH;

    /** Throws a {@link Violation} unless {@code condition} holds. */
    public void require(boolean condition, Supplier<String> message) {
        if (!condition) {
            throw new Violation(this, message.get());
        }
    }
}
