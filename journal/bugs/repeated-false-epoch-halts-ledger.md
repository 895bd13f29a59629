# A node that keeps answering with a slightly too high epoch halts the ledger (a limit)

This is what the fix of [false-epoch-halts-ledger](false-epoch-halts-ledger.md) left. It was found by a model's reading of that fix.

**Symptom.** A heartbeat claimed epoch 55 at epoch 5, and a mock of one of three nodes confirmed it. Changes got 503 `NO_QUORUM`. `LEDGER_NOT_READY` named no node,
since the heartbeat had an unknown node ID.

**Cause.** `EpochEvidence` outvotes a sole node only if it is 100,000 epochs ahead.

**Why it stays.** If all members have old disks, one honest node may be the only one with the lost epochs, and it gives the same answers.

**No rule ends it for good.** The false node can stay silent while the members start, and then answer exactly as that honest node does. A leader could ignore a node that
has already reported a lower epoch to it while all others refute the claim. That would pass the script, but hold only until the members restart, so it was not built.
The choice is between a halt that a revocation ends and epochs that are used twice.

**What was done.** If one node alone confirms the epoch, its mark is within the log and a majority refutes it, `status` names it. The advice is conditional, since only the operator knows whether a member's directory
was restored: stop the node, and restart the members, which forget the claim. No cluster size avoids the halt.
The first run showed `health OK` from a follower, since only the leader knew the obstacle. A stale status now has `LEDGER_NOT_READY` with the cause for which the leader refused its barrier.

**Test.** `bin/reproduce repeated-false-epoch-halts-ledger` asserts that advice and follows it.
