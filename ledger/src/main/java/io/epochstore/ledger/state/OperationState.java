package io.epochstore.ledger.state;

/** Encoded by ordinal. {@code BLOCKED} is derived from heartbeats and never stored. */
public enum OperationState {
    RUNNING,
    BLOCKED,
    DONE,
    REFUSED,
    CANCELLED
}
