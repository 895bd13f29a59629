package io.epochstore.node.membership;

import io.epochstore.core.message.LedgerMembership;
import io.epochstore.core.message.Response.ProbeAck;
import io.epochstore.core.runtime.Endpoint;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The latest probe of each ledger member and its answer, and what a majority of those answers proves. */
final class ProbedMembers {
    /** The probes of one member. */
    static final class Member {
        long sentSequence;
        long ackedSequence;
        boolean isBusy;

        @Nullable
        ProbeAck lastAck;
    }

    private final LedgerDirectory directory;
    private final Map<Endpoint, Member> members = new LinkedHashMap<>();

    ProbedMembers(LedgerDirectory directory) {
        this.directory = directory;
    }

    Member getMember(Endpoint endpoint) {
        return members.computeIfAbsent(endpoint, _ -> new Member());
    }

    boolean isMajority(Predicate<Member> condition) {
        return directory.getMembership().isMajority(endpoint -> {
            Member member = members.get(endpoint);
            return member != null && condition.test(member);
        });
    }

    /** Whether a majority has answered the probe {@code sequence} or a later one. */
    boolean isAnswered(long sequence) {
        return isMajority(member -> member.ackedSequence >= sequence);
    }

    /**
     * Returns an index that no entry exceeds which was committed before the probe {@code sequence}, or {@link
     * Long#MAX_VALUE}. Each such entry is in the log of some member of any majority.
     */
    long findCommitBound(long sequence) {
        long bound = Long.MAX_VALUE;
        for (Member candidate : members.values()) {
            long index = candidate.lastAck == null ? Long.MAX_VALUE : candidate.lastAck.lastLogIndex();
            if (index < bound
                    && isMajority(member -> member.ackedSequence >= sequence
                            && member.lastAck != null
                            && member.lastAck.epoch() > 0
                            && member.lastAck.lastLogIndex() <= index)) {
                bound = index;
            }
        }
        return bound;
    }

    /** Returns the epoch of a member that has applied the entry {@code index}, or 0. */
    long findAppliedEpoch(long index) {
        for (Member member : members.values()) {
            ProbeAck ack = member.lastAck;
            if (ack != null && ack.epoch() > 0 && ack.appliedIndex() >= index) {
                return ack.epoch();
            }
        }
        return 0;
    }

    /**
     * Follows the newest membership among the latest answers, and returns whether it changed. A version can fall, because a
     * configuration counts before it is committed. An outdated membership is safe: any majority of it includes a member
     * that knows the next.
     */
    boolean updateMembership() {
        LedgerMembership newest = LedgerDirectory.UNKNOWN_MEMBERSHIP;
        for (Member member : members.values()) {
            if (member.lastAck != null && member.lastAck.membership().version() >= newest.version()) {
                newest = member.lastAck.membership();
            }
        }
        if (newest.voters().isEmpty() || newest.equals(directory.getMembership())) {
            return false;
        }
        directory.setMembership(newest);
        members.keySet().retainAll(directory.listMembers());
        return true;
    }
}
