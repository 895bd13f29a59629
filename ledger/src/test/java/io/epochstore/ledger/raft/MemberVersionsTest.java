package io.epochstore.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberReply;
import io.epochstore.ledger.raft.rpc.MemberRequest;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import io.epochstore.testkit.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MemberVersionsTest {
    private static final MemberAddress OWN_ADDRESS = MemberAddress.parse("a=host-a:7400");
    private static final Voter PEER = Voter.createFounder(MemberAddress.parse("b=host-b:7400"));
    private static final ProcessVersion PEER_VERSION = new ProcessVersion("next", 2, 3);

    private final Scheduler scheduler = new Scheduler(1);
    private final List<MemberRequest> requests = new ArrayList<>();
    private final MemberVersions versions = new MemberVersions(new MemberClient(
            scheduler.createLoop(),
            (_, _, request, _, handler) -> handler.accept(answerCall((Request.MemberCall) request))));
    private boolean isPeerSilent;

    @Test
    void exchangesVersionsAtTheStartAndKeepsThatOfASilentMember() {
        announceVersion();
        assertThat(requests).containsExactly(new MemberRequest.AnnounceVersion(OWN_ADDRESS, ProcessVersion.CURRENT));

        isPeerSilent = true;
        announceVersion();

        assertThat(versions.copyVersions()).isEqualTo(Map.of(PEER.address(), PEER_VERSION));
    }

    private void announceVersion() {
        versions.announceVersion(OWN_ADDRESS, List.of(PEER));
        scheduler.runFor(Duration.ofSeconds(1));
    }

    private Response answerCall(Request.MemberCall call) {
        requests.add(MemberRequest.CODEC.decode(call.payload()));
        if (isPeerSilent) {
            return new Response.Failure(ErrorCode.TIMEOUT, "timeout");
        }
        VoterSet voterSet = new VoterSet(1, List.of(PEER), List.of());
        return new Response.MemberResult(MemberReply.CODEC.encode(new MemberStatus(
                PEER, new UUID(0, 1), PEER_VERSION, voterSet, 1, EntryId.NONE, 0, 0, true, "b", true, null)));
    }
}
