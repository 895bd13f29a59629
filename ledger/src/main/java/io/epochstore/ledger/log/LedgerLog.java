package io.epochstore.ledger.log;

import io.epochstore.ledger.state.Command;
import java.util.function.Consumer;

/** One member's access to the replicated command log. Called on the member's event loop; no method blocks. */
public interface LedgerLog {
    /**
     * Appends {@code command} if this member is the leader, and never forwards or repeats it. Calls {@code callback}
     * exactly once, on the loop, after this method has returned and within a few seconds. A committed command reaches
     * the {@link LogListener} before its callback. Barriers may share one entry, which is appended after all of their calls began.
     */
    void submitCommand(Command command, Consumer<SubmitResult> callback);

    /** Returns the present status. Called for every majority probe, so it must be cheap. */
    LogStatus getStatus();

    /** Ends this member's leadership, if it leads, and lets the other members stand for election first. */
    void yieldLeadership();
}
