package io.epochstore.ledger.raft.storage;

import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.Voter;
import java.util.List;
import java.util.UUID;

/**
 * What a data directory is, fixed when it is first used.
 *
 * @param founders the first voters of the ledger; empty if this directory joined a running one
 * @param partitionBits with {@code initialSettings}, what a founder proposes for epoch 1
 */
public record MemberIdentity(
        UUID clusterId, Voter voter, List<Voter> founders, int partitionBits, Settings initialSettings) {
    /** A joining member is admitted only by an initialized ledger's leader, so it never proposes epoch 1. */
    public static MemberIdentity createJoining(UUID clusterId, MemberAddress address) {
        return new MemberIdentity(clusterId, Voter.createUnique(address), List.of(), 1, Settings.DEFAULTS);
    }
}
