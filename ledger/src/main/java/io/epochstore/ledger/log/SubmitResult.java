package io.epochstore.ledger.log;

import io.epochstore.ledger.state.Outcome;

/** What became of a submitted command. */
public sealed interface SubmitResult {
    /** The command is committed, and this member has applied it. */
    record Committed(Outcome outcome) implements SubmitResult {}

    /** The command was not appended, and never will be. */
    record NotLeader() implements SubmitResult {}

    /** The command may be committed, now or later. */
    record Unknown(String cause) implements SubmitResult {}
}
