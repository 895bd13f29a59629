package io.epochstore.ledger.admin;

import io.epochstore.ledger.raft.MemberAddress;
import io.epochstore.ledger.raft.MemberStatus;
import io.epochstore.ledger.raft.Voter;
import io.epochstore.ledger.raft.VoterSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's members, as the answering member sees them.
 *
 * @param version rises with each configuration and each election
 * @param changing whether a joint change is in progress, during which {@code members} has the old and the new voters
 */
record LedgerView(@Nullable String leader, long term, long version, boolean changing, List<Member> members) {
    /**
     * One voter.
     *
     * @param role {@code leader}, {@code follower}, {@code starting} or {@code unreachable}
     */
    record Member(
            String name,
            String address,
            String adminUrl,
            String raftId,
            String role,
            @Nullable Long appliedIndex) {}

    /** Asks every member for its status. */
    static LedgerView collectView(AdminContext context) {
        MemberStatus own = context.member().getStatus();
        List<Voter> voters = own.voterSet().listAllVoters();
        List<MemberStatus> statuses = context.client()
                .collectStatuses(voters.stream().map(Voter::address).toList());
        List<Member> members = new ArrayList<>();
        for (Voter voter : voters) {
            MemberAddress address = voter.address();
            Optional<MemberStatus> status = statuses.stream()
                    .filter(candidate -> candidate.voter().address().equals(address))
                    .findFirst();
            members.add(new Member(
                    voter.name(),
                    address.toString(),
                    address.formatAdminUrl(context.usesTls()),
                    voter.raftId(),
                    status.map(LedgerView::describeRole).orElse("unreachable"),
                    status.map(MemberStatus::appliedIndex).orElse(null)));
        }
        VoterSet voterSet = own.voterSet();
        return new LedgerView(
                own.leaderName(),
                own.term(),
                voterSet.version(),
                !voterSet.oldVoters().isEmpty(),
                members);
    }

    private static String describeRole(MemberStatus status) {
        if (!status.isCaughtUp()) {
            return "starting";
        }
        return status.isLeader() ? "leader" : "follower";
    }
}
