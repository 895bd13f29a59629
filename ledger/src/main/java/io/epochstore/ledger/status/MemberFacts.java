package io.epochstore.ledger.status;

import io.epochstore.ledger.log.LogStatus;

/**
 * What a status report needs from the member that makes it.
 *
 * @param highestRefusedEpoch the stored epoch of a node whose registration was lately refused as too high, or 0
 * @param movedBytes the recorded total, and the backfill that heartbeats have reported since
 */
public record MemberFacts(LogStatus status, long highestRefusedEpoch, long movedBytes) {}
