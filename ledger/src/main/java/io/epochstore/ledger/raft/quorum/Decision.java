package io.epochstore.ledger.raft.quorum;

import io.epochstore.core.message.HighWaterMark;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import java.util.Map;
import java.util.UUID;

/**
 * An election or a commit that a majority of {@code voterSet} has stored durably.
 *
 * @param startIds the processes that have stored it
 */
public record Decision(HighWaterMark mark, VoterSet voterSet, Map<Voter, UUID> startIds) {
    public static HighWaterMark createElectionMark(long term) {
        return new HighWaterMark(term, HighWaterMark.NONE.entryTerm(), HighWaterMark.NONE.entryIndex());
    }
}
