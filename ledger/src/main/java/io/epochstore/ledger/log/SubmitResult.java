package io.epochstore.ledger.log;

import io.epochstore.ledger.state.Outcome;

/** What became of a submitted command. */
public sealed interface SubmitResult {
    /** The command is committed, and this member has applied it. */
    record Committed(Outcome outcome) implements SubmitResult {}

    /** The command was not appended, and never will be. {@code cause} may be an obstacle of a member that still leads. */
    record NotLeader(String cause) implements SubmitResult {
        public NotLeader() {
            this("the member is not the leader");
        }
    }

    /** The command may be committed, now or later. */
    record Unknown(String cause) implements SubmitResult {}
}
