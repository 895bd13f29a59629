package io.epochstore.ledger.raft;

import io.epochstore.core.runtime.Lane;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberRequest;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.Voter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The last known version of each member, for display. A member may have restarted since, so no decision may rest on it.
 * Thread-safe.
 */
final class MemberVersions {
    private static final Duration ANNOUNCEMENT_TIMEOUT = Duration.ofSeconds(10);

    private final MemberClient client;
    private final Map<MemberAddress, ProcessVersion> versionsByAddress = new ConcurrentHashMap<>();

    MemberVersions(MemberClient client) {
        this.client = client;
    }

    /** Exchanges versions with {@code voters} after a start, as a storage node reports its version when it registers. Does not block. */
    @SuppressWarnings("FutureReturnValueIgnored") // A stopped member makes the exchange at its own start.
    void announceVersion(MemberAddress ownAddress, List<Voter> voters) {
        MemberRequest request = new MemberRequest.AnnounceVersion(ownAddress, ProcessVersion.CURRENT);
        for (Voter voter : voters) {
            client.startCall(voter.address(), Lane.INTERACTIVE, request, MemberStatus.class, ANNOUNCEMENT_TIMEOUT)
                    .thenAccept(this::recordStatus);
        }
    }

    void recordStatus(MemberStatus status) {
        recordVersion(status.voter().address(), status.version());
    }

    void recordVersion(MemberAddress address, ProcessVersion version) {
        versionsByAddress.put(address, version);
    }

    Map<MemberAddress, ProcessVersion> copyVersions() {
        return Map.copyOf(versionsByAddress);
    }
}
