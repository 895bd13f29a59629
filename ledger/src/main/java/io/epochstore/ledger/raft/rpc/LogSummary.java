package io.epochstore.ledger.raft.rpc;

import io.epochstore.core.codec.Tag;
import io.epochstore.core.runtime.Endpoint;
import java.util.List;
import java.util.UUID;

/**
 * What a member's log amounts to up to {@code lastEntry}, committed or not.
 *
 * @param epoch the epoch after {@code lastEntry}
 * @param witnessSets those of every map from the last one that the member knows to be committed, oldest first. Members
 *     differ in that knowledge, but the ranges of two complete logs share the last map that really is committed.
 * @param witnesses the nodes of those sets, with the live ones first
 */
@Tag(5)
public record LogSummary(
        EntryId lastEntry,
        VoterSet voterSet,
        int clusterVersion,
        long epoch,
        List<WitnessSet> witnessSets,
        List<Witness> witnesses)
        implements MemberReply {
    /** A data directory, and its newest address in the log. */
    public record Witness(UUID storeId, Endpoint endpoint) {}
}
