package io.epochstore.ledger.admin;

import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import io.epochstore.ledger.view.HealthCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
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
     * @param role {@code leader}, {@code follower}, {@code stalled}, {@code starting} or {@code unreachable}
     * @param version its last known release, or null
     */
    record Member(
            String name,
            String address,
            String adminUrl,
            String raftId,
            String role,
            @Nullable String version,
            @Nullable Integer minVersion,
            @Nullable Integer maxVersion,
            @Nullable Long appliedIndex) {}

    private static final String STARTING = "starting";
    private static final String STALLED = "stalled";
    private static final String UNREACHABLE = "unreachable";

    static LedgerView collectView(AdminContext context) {
        return createView(context, context.member().collectStatuses());
    }

    static LedgerView createView(AdminContext context, List<MemberStatus> statuses) {
        return createView(
                context.member().getStatus(), statuses, context.member().getLastKnownVersions(), context.usesTls());
    }

    static LedgerView createView(
            MemberStatus own,
            List<MemberStatus> statuses,
            Map<MemberAddress, ProcessVersion> versions,
            boolean usesTls) {
        List<Member> members = new ArrayList<>();
        for (Voter voter : own.voterSet().listAllVoters()) {
            MemberAddress address = voter.address();
            Optional<MemberStatus> status = statuses.stream()
                    .filter(candidate -> candidate.voter().address().equals(address))
                    .findFirst();
            Optional<ProcessVersion> version = Optional.ofNullable(versions.get(address));
            members.add(new Member(
                    voter.name(),
                    address.toString(),
                    address.formatAdminUrl(usesTls),
                    voter.raftId(),
                    status.map(answer -> describeRole(answer, statuses)).orElse(UNREACHABLE),
                    version.map(ProcessVersion::release).orElse(null),
                    version.map(ProcessVersion::minVersion).orElse(null),
                    version.map(ProcessVersion::maxVersion).orElse(null),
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

    List<HealthCheck> listHealthChecks() {
        return Stream.of(
                        checkMemberCount(),
                        checkMemberRoles(
                                "LEDGER_MEMBER_DOWN",
                                Set.of(UNREACHABLE, STARTING),
                                "are unreachable or have not caught up",
                                "Stop no other member: writes need a majority. Start or replace them; see `epochstore ledger members`."),
                        checkMemberRoles(
                                "LEDGER_MEMBER_STALLED",
                                Set.of(STALLED),
                                "have stopped applying the log",
                                "Stop no other member. Check their logs, disks and connections to the leader."))
                .flatMap(Optional::stream)
                .toList();
    }

    /** Returns {@code LEDGER_NOT_REDUNDANT} if the majority needs every member. A joining member knows no members yet. */
    private Optional<HealthCheck> checkMemberCount() {
        long memberCount = members.stream().map(Member::name).distinct().count();
        if (memberCount == 0 || memberCount >= VoterSet.MIN_REDUNDANT_VOTER_COUNT) {
            return Optional.empty();
        }
        return Optional.of(new HealthCheck(
                "LEDGER_NOT_REDUNDANT",
                HealthCheck.Severity.WARNING,
                "the ledger has %d member(s) and tolerates no failure".formatted(memberCount),
                "Start members with empty directories, and add them with `epochstore ledger members --add` until there are %d."
                        .formatted(VoterSet.MIN_REDUNDANT_VOTER_COUNT),
                List.of()));
    }

    /** Returns a warning if a member has one of {@code roles}. */
    private Optional<HealthCheck> checkMemberRoles(String code, Set<String> roles, String condition, String advice) {
        List<String> names = members.stream()
                .filter(member -> roles.contains(member.role()))
                .map(Member::name)
                .distinct()
                .toList();
        if (names.isEmpty()) {
            return Optional.empty();
        }
        String message = "%d ledger member(s) %s".formatted(names.size(), condition);
        return Optional.of(new HealthCheck(code, HealthCheck.Severity.WARNING, message, advice, names));
    }

    private static String describeRole(MemberStatus status, List<MemberStatus> allStatuses) {
        if (!status.isCaughtUp()) {
            return STARTING;
        }
        if (status.isLagging(allStatuses)) {
            return STALLED;
        }
        return status.isLeader() ? "leader" : "follower";
    }
}
