package io.epochstore.ledger.raft.ratis;

import java.io.IOException;
import java.time.Duration;

/**
 * Keeps a member from competing with a candidate that it supports, whose election may outlast the member's own election
 * timeout. Each term has one delay at most, so a candidate that cannot win does not exclude the others. Thread-safe.
 */
final class CandidacyDelay {
    private static final Duration DELAY = Duration.ofSeconds(3);

    private long supportedTerm = -1;
    private long endNanos;

    /** The member has granted a vote or pre-vote, and is now in {@code term}. */
    synchronized void recordVote(long term) {
        if (term != supportedTerm) {
            supportedTerm = term;
            endNanos = System.nanoTime() + DELAY.toNanos();
        }
    }

    /** The member has heard from a leader, so the election is over. */
    synchronized void recordLeader() {
        supportedTerm = -1;
    }

    /** Throws {@link IOException} if the member, which is in {@code term}, must not start an election yet. */
    synchronized void checkCandidacy(long term) throws IOException {
        if (term == supportedTerm && System.nanoTime() - endNanos < 0) {
            throw new IOException("the member is waiting for the candidate that it supported in term=" + term);
        }
    }
}
