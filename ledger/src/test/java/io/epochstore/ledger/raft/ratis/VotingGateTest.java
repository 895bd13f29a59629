package io.epochstore.ledger.raft.ratis;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.epochstore.ledger.raft.rpc.EntryId;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class VotingGateTest {
    private final VotingGate gate = new VotingGate();

    @Test
    void refusesEverythingUntilItHasABound() {
        assertThatIOException().isThrownBy(() -> gate.checkLeader(9));
        assertThatIOException().isThrownBy(() -> gate.checkCandidate(createRequest(9, 8, 100)));
    }

    @Test
    void refusesWhatTheForgottenStateWouldHaveRefused() {
        gate.setBound(new VotingGate.Bound(5, new EntryId(4, 100)));

        assertThatIOException().as("a deposed leader").isThrownBy(() -> gate.checkLeader(4));
        assertThatIOException()
                .as("a second vote in a term")
                .isThrownBy(() -> gate.checkCandidate(createRequest(5, 4, 100)));
        assertThatIOException().as("a shorter log").isThrownBy(() -> gate.checkCandidate(createRequest(6, 4, 99)));
        assertThatIOException().as("an older log").isThrownBy(() -> gate.checkCandidate(createRequest(6, 3, 200)));
        assertThatCode(() -> {
                    gate.checkLeader(5);
                    gate.checkCandidate(createRequest(6, 4, 100));
                })
                .doesNotThrowAnyException();
    }

    private static RequestVoteRequestProto createRequest(long term, long lastTerm, long lastIndex) {
        return RequestVoteRequestProto.newBuilder()
                .setCandidateTerm(term)
                .setCandidateLastEntry(TermIndex.valueOf(lastTerm, lastIndex).toProto())
                .build();
    }
}
