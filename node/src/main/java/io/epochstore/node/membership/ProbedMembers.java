package io.epochstore.node.membership;

import io.epochstore.core.message.LedgerMembership;
import io.epochstore.core.message.ProbeKey;
import io.epochstore.core.probe.ProbeMessage.LogProgress;
import io.epochstore.core.probe.ProbeSigner;
import io.epochstore.core.runtime.Endpoint;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The latest answer of each ledger member, over RPC or as a datagram, and what a majority of those answers proves. */
final class ProbedMembers {
    /** The probes of one member. */
    static final class Member {
        /** The highest sequence that the member has answered, on either path. */
        private long ackedSequence;

        /** From the answer to {@link #ackedSequence}. */
        private @Nullable LogProgress progress;

        long datagramSequence;
        long rpcSentSequence;
        long rpcAckedSequence;
        boolean isBusy;

        /** Whether an RPC probe has been unanswered since {@link #firstUnansweredNanos}. */
        boolean isUnanswered;

        long firstUnansweredNanos;
        LedgerMembership membership = LedgerDirectory.UNKNOWN_MEMBERSHIP;

        /** Has the key that came with {@link #membership}. */
        @Nullable
        ProbeSigner signer;

        void setKey(@Nullable ProbeKey key) {
            if (signer == null || !signer.getKey().equals(key)) {
                signer = key == null ? null : new ProbeSigner(key);
            }
        }
    }

    private final LedgerDirectory directory;
    private final MapWatcher mapWatcher;
    private final Map<Endpoint, Member> members = new LinkedHashMap<>();
    private final WriteFence fence;

    ProbedMembers(LedgerDirectory directory, MapWatcher mapWatcher, WriteFence fence) {
        this.directory = directory;
        this.mapWatcher = mapWatcher;
        this.fence = fence;
    }

    /** Records the authentic answer of a member that has caught up. Answers may arrive in any order. */
    void recordAnswer(Endpoint endpoint, long sequence, LogProgress progress, long answeredMinWriteEpoch) {
        Member member = members.get(endpoint);
        if (member != null && sequence > member.ackedSequence) {
            member.ackedSequence = sequence;
            member.progress = progress;
        }
        fence.recordAnswer(progress.epoch(), answeredMinWriteEpoch);
        mapWatcher.observeMemberEpoch(progress.epoch(), endpoint);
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
            long index = candidate.progress == null ? Long.MAX_VALUE : candidate.progress.lastLogIndex();
            if (index < bound
                    && isMajority(member -> member.ackedSequence >= sequence
                            && member.progress != null
                            && member.progress.lastLogIndex() <= index)) {
                bound = index;
            }
        }
        return bound;
    }

    /** Returns the epoch of a member that has applied the entry {@code index}, or 0. */
    long findAppliedEpoch(long index) {
        for (Member member : members.values()) {
            if (member.progress != null && member.progress.appliedIndex() >= index) {
                return member.progress.epoch();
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
            if (!member.membership.voters().isEmpty() && member.membership.version() >= newest.version()) {
                newest = member.membership;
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
