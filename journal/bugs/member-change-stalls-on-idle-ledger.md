# A change of members stalled until the next entry

**Found by** the [recorded check](../recorded-check.md), whose script rarely catches it.

**Symptom.** With one member cut off and an idle ledger, a replacement waited for 31 s, until an admin read appended an entry.

**Cause.** Ratis marks a new member as caught up only after it has appended the joint configuration. An append in between was acknowledged only up to 32 entries beyond the member's applied index,
and heartbeats count only committed entries. A test that forces this order stalls for good; that it was the cause of the recorded stall is an inference.

An exception in a voter's appender had a similar effect. Ratis restarts it as that of a joining member, so its acknowledgments were limited too, and no addition of that term could complete while this voter was down.
A first guess, that Ratis keeps reading the former appender's match index, was wrong: its test passed without the fix.

**Fix.** `FollowerAppender` remembers what the follower's process has acknowledged, and reports it again with each heartbeat. It logs any exception and retries, for voters too.

**Tests.** `FollowerAppenderTest`: `completesAnAdditionOnAnIdleLogAfterALimitedAcknowledgment` and `addsAMemberWhileAVoterIsDownWhoseAppenderHasFailed`. The latter extends a test that expected the restart.
