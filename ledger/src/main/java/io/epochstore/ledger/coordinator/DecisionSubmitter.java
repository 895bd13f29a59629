package io.epochstore.ledger.coordinator;

import io.epochstore.core.runtime.EventLoop;
import io.epochstore.ledger.state.Command;

/** Spaces the epochs of a detector. It drops a command while one is in progress, since each tick decides again. */
final class DecisionSubmitter {
    private final EventLoop loop;
    private final LocalLedger ledger;
    private boolean isSubmitting;

    DecisionSubmitter(EventLoop loop, LocalLedger ledger) {
        this.loop = loop;
        this.ledger = ledger;
    }

    void submitDecision(Command command) {
        if (!isSubmitting && ledger.isLeader()) {
            isSubmitting = true;
            ledger.submitCommand(
                    command, _ -> loop.schedule(ledger.getEpochSpacingNanos(), () -> isSubmitting = false));
        }
    }
}
