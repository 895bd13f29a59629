package io.epochstore.ledger.log;

import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Transition;

/**
 * Receives what a member applies, in log order and on the member's event loop. A log that applies commands on another
 * thread passes each result through {@link EventLoop#execute}; states and transitions are immutable.
 */
public interface LogListener {
    /** The command at {@code logIndex} was applied. */
    void acceptTransition(long logIndex, Transition transition);

    /** The state after {@code logIndex} came from a snapshot, or is unchanged because that entry is not a command. */
    void acceptState(long logIndex, LedgerState state);
}
