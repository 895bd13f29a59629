package io.epochstore.simulator.cluster;

import java.util.function.Supplier;

/** What the simulator checks. {@code docs/guarantees.md} numbers the promises, and {@code docs/protocol.md} the rules P1 to P10. */
public enum Invariant {
    /** Promise 1: a blob is saved only by intact, durable copies on two members of its epoch's set. */
    SAVED_ON_QUORUM,
    /** Promise 1: a copy that a store calls durable survives any crash. */
    DURABLE_COPY,
    /** Promises 1 and 5: a holder serves its copy, and a client finds a reachable holder, also a former one. */
    READABLE,
    /** Promise 2: no "not found" after an acknowledgment. */
    NO_FALSE_NOT_FOUND,
    /** A store keeps a damaged copy, or reports its loss. */
    DAMAGE_IS_NOT_ABSENCE,
    /** A node that claims an epoch lease has a recent epoch, and claims none to a reader (P6). */
    EPOCH_LEASE,
    CORRECT_CONTENT,
    /** Promise 3: all processes see the same map for an epoch, and no node reports a lower epoch than before. */
    ORDERED_HISTORY,
    /** Promise 4: an accepted or completed removal leaves two live copies, and a refused request never takes effect. */
    SAFE_REMOVAL,
    /** Promise 5: no acknowledgment without the ledger's majority. */
    MAJORITY_CHECK,
    /** From version 4, no registration changes the rack or host by which an added node is placed. */
    APPROVED_LABELS,
    /** Every registered node supports the committed version. */
    COMPATIBLE_VERSION,
    /** P2 and P3: no write is accepted in an epoch that the replica has left, or under another set, generation or declaration than its sender's. */
    FENCE,
    /** P4: one replacement at a time. */
    REPLACEMENT_GATE,
    /** Two named nodes hold each saved blob, less its faulty copies. */
    TWO_COPIES,
    /** "Safe to stop" implies two live copies. */
    SAFE_TO_STOP,
    /** A release leaves three intact copies. */
    RELEASE,
    /** No node is retired with the last live, intact copy of a blob. */
    LAST_COPY,
    /** The reported copy counts and health are no better than the disks. */
    TRUE_STATUS,
    /** The ledger accepts the commands that it advises, and advises no declaration for data that is reachable. */
    TRUE_ADVICE,
    /** Restarts, patches, a power loss and the retirement of one dead node need no declaration of loss. */
    UNATTENDED,
    /** Once the faults stop, the cluster converges and serves every request. */
    LIVENESS,
    /** While faults last and nodes have space, a blob gets its second copy at once, and its third after {@code repair_delay}. */
    REPAIR,
    /** While faults last, an operation finishes or names a blocker. */
    OPERATION_PROGRESS,
    /** A node's synced epoch is true. */
    SYNCED_EPOCH,
    /**
     * R2, R3: an acknowledgment is for the claim of the open generation, and never for one that a fence has closed. R9: no
     * forgotten cutoff ends an open generation.
     */
    OPEN_GENERATION,
    /** R2: only a write adds a blob to a namespace. */
    CHECK_ONLY_RENEWS,
    /** R5, R8: a node keeps no claim that its map ends, and no copy without a claim, and neither stores nor serves a purged blob. */
    ENDED_CLAIM,
    /** R7, R9: a blob stays for the retention that the operator has last set, even if a recovery has forgotten that. */
    RETENTION_PERIOD,
    /** A listing has every blob that was retained throughout, once and in order. */
    COMPLETE_LISTING,
    /** A request is refused for its namespace or a purge only if that was true during the request. */
    TRUE_REFUSAL,
    /** No production code throws, and no process ends by itself. */
    NO_CRASH;

    /** Throws a {@link Violation} unless {@code condition} holds. */
    public void require(boolean condition, Supplier<String> message) {
        if (!condition) {
            throw new Violation(this, message.get());
        }
    }
}
