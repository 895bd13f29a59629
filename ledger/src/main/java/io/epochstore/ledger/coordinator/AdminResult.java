package io.epochstore.ledger.coordinator;

import io.epochstore.ledger.state.RejectionCode;

/** The answer to an administrative request. */
public sealed interface AdminResult<T> {
    /** The request was answered. */
    record Success<T>(T value) implements AdminResult<T> {}

    /** The request had no effect, unless {@code code} is {@code OUTCOME_UNKNOWN}. */
    record Failure<T>(RejectionCode code, String message) implements AdminResult<T> {}
}
