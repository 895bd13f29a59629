package io.epochstore.ledger.admin;

import io.epochstore.admin.api.HealthCheck;
import io.epochstore.admin.api.LedgerStatus;
import io.epochstore.admin.api.LedgerStatus.Member;
import io.epochstore.admin.api.LedgerStatus.Role;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Describes the ledger's members from their statuses, and checks their health. */
final class LedgerReport {
    private LedgerReport() {}

    static LedgerStatus collectStatus(AdminContext context) {
        return createStatus(context, context.member().collectStatuses());
    }

    static LedgerStatus createStatus(AdminContext context, List<MemberStatus> statuses) {
        return createStatus(
                context.member().getStatus(), statuses, context.member().getLastKnownVersions(), context.usesTls());
    }

    static LedgerStatus createStatus(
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
                    status.map(answer -> describeRole(answer, statuses))
                            .orElse(Role.UNREACHABLE)
                            .getKey(),
                    version.map(ProcessVersion::release).orElse(null),
                    version.map(ProcessVersion::minVersion).orElse(null),
                    version.map(ProcessVersion::maxVersion).orElse(null),
                    status.map(MemberStatus::appliedIndex).orElse(null),
                    status.map(MemberStatus::bootId).orElse(null)));
        }
        VoterSet voterSet = own.voterSet();
        return new LedgerStatus(
                own.leaderName(),
                own.term(),
                voterSet.version(),
                !voterSet.oldVoters().isEmpty(),
                members);
    }

    /** Returns the failing checks that the coordinator does not know: those of the members and of the credentials. */
    static List<HealthCheck> collectChecks(
            AdminContext context, List<MemberStatus> statuses, CredentialReport credentials, boolean isStale) {
        List<HealthCheck> checks =
                new ArrayList<>(listHealthChecks(createStatus(context, statuses).members()));
        checks.addAll(credentials.listHealthChecks());
        String obstacle = context.member().findObstacle();
        if (obstacle == null && isStale) {
            obstacle = context.member().findReadObstacle();
        }
        if (obstacle != null) {
            String advice = "Start and reconnect all ledger members and storage nodes.";
            checks.add(new HealthCheck("LEDGER_NOT_READY", HealthCheck.Severity.CRITICAL, obstacle, advice, List.of()));
        }
        return checks;
    }

    static List<HealthCheck> listHealthChecks(List<Member> members) {
        return Stream.of(
                        checkMemberCount(members),
                        checkMemberRoles(
                                members,
                                "LEDGER_MEMBER_DOWN",
                                Set.of(Role.UNREACHABLE, Role.STARTING),
                                "are unreachable or have not caught up",
                                "Stop no other member: writes need a majority. Start or replace them; see `epochstore ledger members`."),
                        checkMemberRoles(
                                members,
                                "LEDGER_MEMBER_STALLED",
                                Set.of(Role.STALLED),
                                "have stopped applying the log",
                                "Stop no other member. Check their logs, disks and connections to the leader."))
                .flatMap(Optional::stream)
                .toList();
    }

    /** Returns {@code LEDGER_NOT_REDUNDANT} if the majority needs every member. A joining member knows no members yet. */
    private static Optional<HealthCheck> checkMemberCount(List<Member> members) {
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
    private static Optional<HealthCheck> checkMemberRoles(
            List<Member> members, String code, Set<Role> roles, String condition, String advice) {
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

    private static Role describeRole(MemberStatus status, List<MemberStatus> allStatuses) {
        if (!status.isCaughtUp()) {
            return Role.STARTING;
        }
        if (status.isLagging(allStatuses)) {
            return Role.STALLED;
        }
        return status.isLeader() ? Role.LEADER : Role.FOLLOWER;
    }
}
