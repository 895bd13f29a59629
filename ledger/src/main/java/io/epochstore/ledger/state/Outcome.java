package io.epochstore.ledger.state;

import io.epochstore.core.message.Response;
import java.util.List;

/** The answer to a command's submitter. */
public sealed interface Outcome {
    Outcome APPLIED = new Applied();

    /** The command has no result other than the next state. */
    record Applied() implements Outcome {}

    /** The command changed nothing. */
    record Rejected(RejectionCode code, String message) implements Outcome {}

    /** The operation that the command created, refused, cancelled or repeated. */
    record Decided(Operation operation) implements Outcome {}

    /** One response for each registration of the command, in order. */
    record Registrations(List<Response> responses) implements Outcome {}
}
