package io.epochstore.ledger.raft.rpc;

import io.epochstore.core.codec.Tag;
import org.jspecify.annotations.Nullable;

/**
 * What a member says about itself.
 *
 * @param leaderName null if it knows no leader
 * @param isCaughtUp whether it is a voter that has applied an entry committed after its start
 */
@Tag(4)
public record MemberStatus(
        Voter voter,
        VoterSet voterSet,
        long term,
        EntryId lastEntry,
        long appliedIndex,
        boolean isLeader,
        @Nullable String leaderName,
        boolean isCaughtUp)
        implements MemberReply {}
