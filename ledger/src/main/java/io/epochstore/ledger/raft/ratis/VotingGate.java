package io.epochstore.ledger.raft.ratis;

import io.epochstore.ledger.raft.rpc.EntryId;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member whose disk may be old from undoing what it acknowledged before its start.
 *
 * <p>A member cannot tell an old disk from an intact one, so the gate is closed at every start: no vote is granted or
 * requested, and no entry is accepted. {@code Admission} then learns from the other members an upper bound of what the
 * disk may have forgotten. From then on the member behaves as if its term and log had reached that bound.
 */
public final class VotingGate {
    /** The member may have been in {@code term}, voted in it, and acknowledged the entries up to {@code lastEntry}. */
    public record Bound(long term, EntryId lastEntry) {}

    private volatile @Nullable Bound bound;

    public void setBound(Bound newBound) {
        bound = newBound;
    }

    void checkLeader(long leaderTerm) throws IOException {
        Bound current = getBound();
        if (leaderTerm < current.term) {
            throw new IOException("leaderTerm=%d is below the admitted term=%d".formatted(leaderTerm, current.term));
        }
    }

    /** Applies to this member's own candidacy too. A pre-vote carries the term before the election's. */
    void checkCandidate(RequestVoteRequestProto request) throws IOException {
        Bound current = getBound();
        EntryId lastEntry = RatisTypes.toEntryId(TermIndex.valueOf(request.getCandidateLastEntry()));
        if (lastEntry.compareTo(current.lastEntry) < 0
                || (!request.getPreVote() && request.getCandidateTerm() <= current.term)) {
            throw new IOException("candidate with term=%d and lastEntry=%s is behind the admitted %s"
                    .formatted(request.getCandidateTerm(), lastEntry, current));
        }
    }

    private Bound getBound() throws IOException {
        Bound current = bound;
        if (current == null) {
            throw new IOException("the member is starting and not yet admitted");
        }
        return current;
    }
}
