package io.epochstore.ledger.admin;

import io.epochstore.admin.api.CommittedVersion;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.coordinator.AdminResult;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import io.epochstore.ledger.state.RejectionCode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Serves {@link Change.CommitVersion} on the leader. */
final class VersionChange {
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(3);

    private VersionChange() {}

    static CommittedVersion commitVersion(AdminContext context, Change.CommitVersion change) throws IOException {
        Map<String, ProcessVersion> memberVersions = collectMemberVersions(context);
        AdminResult<ClusterMap> result = context.askCoordinator((admin, callback) ->
                admin.commitVersion(change.version(), memberVersions, change.operator(), callback));
        ClusterMap map = AdminErrors.unwrapResult(result);
        return new CommittedVersion(map.clusterVersion(), map.epoch());
    }

    /** A silent member may run an older release, and would stop as soon as it applied the commit. */
    private static Map<String, ProcessVersion> collectMemberVersions(AdminContext context) {
        VoterSet voterSet = context.member().getStatus().voterSet();
        if (!voterSet.oldVoters().isEmpty()) {
            throw AdminErrors.createRejection(
                    RejectionCode.INVALID_STATE, "cannot commit a version while the ledger's members change");
        }
        List<MemberAddress> addresses =
                voterSet.voters().stream().map(Voter::address).toList();
        Map<String, ProcessVersion> versionsByName = new TreeMap<>();
        for (MemberStatus status : context.client().collectStatuses(addresses, ANSWER_TIMEOUT)) {
            versionsByName.put(status.voter().name(), status.version());
        }
        List<String> silentNames = addresses.stream()
                .map(MemberAddress::name)
                .filter(name -> !versionsByName.containsKey(name))
                .toList();
        if (!silentNames.isEmpty()) {
            throw AdminErrors.createRejection(
                    RejectionCode.INVALID_STATE,
                    "cannot commit a version while the ledger members %s do not answer; start or replace them"
                            .formatted(silentNames));
        }
        return versionsByName;
    }
}
