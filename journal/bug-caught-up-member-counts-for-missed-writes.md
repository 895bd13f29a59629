# Status counted a member for missed writes as soon as it had caught up

**Found by** seed 90 of the random schedules in `MissedWriteCountTest`, after the fix of [an earlier bug](bug-returning-member-counts-for-missed-writes.md).

**Symptom.** A member missed writes during its backfill. When the backfill ended, status showed 3 copies and `OK`, although those writes had 2.

**Cause.** A member that is catching up detects its lag through its peers' tails, and drops those sources when it has caught up. Its full logs then
start a new deadline of 15 s, however long the writes have been missing.

**Open.** `MissedWriteCountTest.expectedFailureStatusOvercountsWhenAMemberFinishesCatchingUp` asserts the violation.
