package io.epochstore.ledger.admin;

import io.epochstore.admin.api.CommittedVersion;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.coordinator.AdminResult;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import io.epochstore.ledger.state.ChangeKey;
import io.epochstore.ledger.state.ChangeResult;
import io.epochstore.ledger.state.RejectionCode;
import io.epochstore.ledger.state.VersionCommit;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Serves {@link Change.CommitVersion} on the leader. */
final class VersionChange {
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(3);

    private VersionChange() {}

    static CommittedVersion commitVersion(AdminContext context, Change.CommitVersion change) throws IOException {
        String error = findMemberError(context, change.version());
        if (error != null) {
            ChangeKey key = ChangeKey.ofVersionCommit(change.idempotencyKey(), change.version());
            if (key == null) {
                throw AdminErrors.createRejection(RejectionCode.INVALID_STATE, error);
            }
            // Throws unless an earlier attempt has succeeded, whose result the command below then repeats.
            AdminErrors.unwrapResult(
                    context.recordResult(key, new ChangeResult.Rejected(RejectionCode.INVALID_STATE, error)));
        }
        AdminResult<ClusterMap> result = context.askCoordinator((admin, callback) ->
                admin.commitVersion(change.version(), change.operator(), change.idempotencyKey(), callback));
        ClusterMap map = AdminErrors.unwrapResult(result);
        return new CommittedVersion(map.clusterVersion(), map.epoch());
    }

    /** A silent member may run an older release, and would stop as soon as it applied the commit. */
    private static @Nullable String findMemberError(AdminContext context, int version) {
        VoterSet voterSet = context.member().getStatus().voterSet();
        if (!voterSet.oldVoters().isEmpty()) {
            return "cannot commit a version while the ledger's members change";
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
            return "cannot commit a version while the ledger members %s do not answer; start or replace them"
                    .formatted(silentNames);
        }
        return VersionCommit.findError(versionsByName, version);
    }
}
