package io.epochstore.ledger.raft.ratis;

import io.epochstore.ledger.raft.quorum.Decision;
import java.io.IOException;

/** Makes the decision of a bare majority count; see {@link io.epochstore.ledger.raft.quorum.Confirmation}. */
public interface DecisionConfirmer {
    /** Blocks until {@code decision} counts. Throws {@link IOException} if this attempt has failed. */
    void confirmDecision(Decision decision) throws IOException, InterruptedException;
}
