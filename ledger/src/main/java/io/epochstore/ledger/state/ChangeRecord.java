package io.epochstore.ledger.state;

/** The stored result of a change that has an idempotency key. */
public record ChangeRecord(ChangeKey key, ChangeResult result) {}
