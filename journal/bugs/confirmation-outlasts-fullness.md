# A drain was accepted with one live copy, on the word of a node that had been full

**Found by** a search of random seeds: seed 16027101 violated `SAFE_REMOVAL`.

**Symptom.** A and C saved a blob that B, which was full, had refused. C lost its disk. A drain of A was accepted, although only A had the blob.

**Cause.** A full node outside the current set confirms the admission's probe for its substitute, without the writes itself. `CopyRule` allows for that only while the map shows it as full. B confirmed, had space
again 0.5 s later, and then counted as a copy by itself. A new substitute would likewise have counted for the writes that the earlier one had fetched.

**Fix.** The leader records which confirmations are of that kind, discards them when the node stops being full or the current set changes, and asks again. From version 4 the command lists them, so that the state machine
also sees a change that commits just before it. The leader tells the kind from the map of its probe, so a node with a newer map gives no such confirmation.

**Cost.** A request that rests on a full node may be refused if an epoch overtakes its probe.

**Before `upgrade commit 4`** the state machine must decide as 0.3.0 does. So the leader submits a removal only after a barrier, with no other command pending and in the epoch that it evaluated, and otherwise evaluates again. That also covers
a set that absorbs another in between. If 9 s bring no such moment, the request is refused. The command's own `expected_epoch` was not used, since it is a part of the idempotency key.

**Test.** The two `LiveCopyTest.confirmationOfAFullHome` tests, and `SyncProbeTest.fullHomeConfirmsForItsSubstituteOnlyInTheEpochOfTheRequest`.
