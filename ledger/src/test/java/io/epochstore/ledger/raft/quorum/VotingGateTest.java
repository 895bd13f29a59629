package io.epochstore.ledger.raft.quorum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.epochstore.ledger.raft.rpc.EntryId;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class VotingGateTest {
    private final VotingGate gate = new VotingGate();

    @Test
    void refusesEverythingUntilItHasABound() {
        assertThatIOException().isThrownBy(() -> gate.checkLeader(9));
        assertThatIOException().isThrownBy(() -> gate.checkCandidate(9, new EntryId(8, 100), false));
    }

    @Test
    void refusesWhatTheForgottenStateWouldHaveRefused() {
        gate.addBound(new VotingGate.Bound(5, new EntryId(4, 100)));

        assertThatIOException().as("a deposed leader").isThrownBy(() -> gate.checkLeader(4));
        assertThatIOException()
                .as("a second vote in a term")
                .isThrownBy(() -> gate.checkCandidate(5, new EntryId(4, 100), false));
        assertThatIOException().as("a shorter log").isThrownBy(() -> gate.checkCandidate(6, new EntryId(4, 99), false));
        assertThatIOException().as("an older log").isThrownBy(() -> gate.checkCandidate(6, new EntryId(3, 200), false));
        assertThatCode(() -> {
                    gate.checkLeader(5);
                    gate.checkCandidate(6, new EntryId(4, 100), false);
                })
                .doesNotThrowAnyException();
    }

    @Test
    void keepsTheLowestBound() throws IOException {
        gate.addBound(new VotingGate.Bound(5, new EntryId(4, 100)));
        gate.addBound(new VotingGate.Bound(6, new EntryId(4, 90)));

        assertThat(gate.getBound()).isEqualTo(new VotingGate.Bound(5, new EntryId(4, 90)));
    }
}
