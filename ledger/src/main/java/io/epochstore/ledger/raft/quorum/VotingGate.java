package io.epochstore.ledger.raft.quorum;

import io.epochstore.ledger.raft.rpc.EntryId;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member whose disk may be old from undoing what it acknowledged before its start. Thread-safe.
 *
 * <p>A member cannot tell an old disk from an intact one, so the gate is closed at every start: no vote is granted or
 * requested, and no entry is accepted. Its admission then yields an upper bound of the confirmed decisions that the disk
 * may have forgotten. From then on the member behaves as if its term and log had reached that bound.
 */
public final class VotingGate {
    /** The member may have been in {@code term}, voted in it, and acknowledged the entries up to {@code lastEntry}. */
    public record Bound(long term, EntryId lastEntry) {}

    private volatile @Nullable Bound bound;

    /** Opens the gate, or lowers its bound. A bound that rose with every attempt would obstruct each election. */
    public synchronized void addBound(Bound newBound) {
        Bound current = bound;
        bound = current == null
                ? newBound
                : new Bound(
                        Math.min(current.term, newBound.term),
                        Collections.min(List.of(current.lastEntry, newBound.lastEntry)));
    }

    public boolean isOpen() {
        return bound != null;
    }

    /** Throws {@link IOException} while the gate is closed. */
    public Bound getBound() throws IOException {
        Bound current = bound;
        if (current == null) {
            throw new IOException("the member is starting and not yet admitted");
        }
        return current;
    }

    public void checkLeader(long leaderTerm) throws IOException {
        Bound current = getBound();
        if (leaderTerm < current.term) {
            throw new IOException("leaderTerm=%d is below the admitted term=%d".formatted(leaderTerm, current.term));
        }
    }

    /** Applies to this member's own candidacy too. A pre-vote carries the term before the election's. */
    public void checkCandidate(long term, EntryId lastEntry, boolean isPreVote) throws IOException {
        Bound current = getBound();
        if (lastEntry.compareTo(current.lastEntry) < 0 || (!isPreVote && term <= current.term)) {
            throw new IOException("candidate with term=%d and lastEntry=%s is behind the admitted %s"
                    .formatted(term, lastEntry, current));
        }
    }
}
