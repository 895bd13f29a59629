package io.epochstore.ledger.log;

import io.epochstore.core.message.LedgerMembership;
import org.jspecify.annotations.Nullable;

/**
 * A member's role and log position.
 *
 * @param leaderName null if the member knows no leader
 * @param isLeader whether the member leads and has applied every entry of earlier terms
 * @param isCaughtUp false from the member's start until it has applied everything that was committed before then
 * @param lastLogIndex at least the index of every entry that this member has acknowledged to a leader
 */
public record LogStatus(
        String memberName,
        @Nullable String leaderName,
        boolean isLeader,
        boolean isCaughtUp,
        long lastLogIndex,
        LedgerMembership membership) {}
