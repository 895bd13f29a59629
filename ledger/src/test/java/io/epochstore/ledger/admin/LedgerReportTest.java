package io.epochstore.ledger.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.LedgerStatus;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LedgerReportTest {
    private static final List<Voter> VOTERS = Stream.of("a=host-a:7400", "b=host-b:7400", "c=host-c:7400")
            .map(address -> Voter.createFounder(MemberAddress.parse(address)))
            .toList();

    @Test
    void followerThatStopsApplyingFailsACheckAndOneThatTrailsDoesNot() {
        List<MemberStatus> statuses =
                List.of(createStatus(0, 30, 20), createStatus(1, 25, 15), createStatus(2, 10, 10));

        LedgerStatus ledger = LedgerReport.createStatus(statuses.getFirst(), statuses, Map.of(), false);

        assertThat(ledger.members())
                .extracting(LedgerStatus.Member::roleName)
                .containsExactly("leader", "follower", "stalled");
        assertThat(LedgerReport.listHealthChecks(ledger.members()))
                .singleElement()
                .satisfies(check -> {
                    assertThat(check.code()).isEqualTo("LEDGER_MEMBER_STALLED");
                    assertThat(check.nodes()).containsExactly("c");
                });
    }

    private static MemberStatus createStatus(int index, long appliedIndex, long earlierAppliedIndex) {
        return new MemberStatus(
                VOTERS.get(index),
                new UUID(0, index),
                ProcessVersion.CURRENT,
                new VoterSet(1, VOTERS, List.of()),
                1,
                new EntryId(1, 30),
                appliedIndex,
                earlierAppliedIndex,
                index == 0,
                "a",
                true,
                null);
    }
}
