# The vote of a founder without entries did not count

**Found by** seed 160 of the [campaign](../raft-campaign.md).

**Symptom.** One of 3 founders had received no entry when the leader crashed. The other two elected nobody for 120 s.

**Cause.** A Ratis candidate with a committed entry ignores the vote of an empty log, which it takes for a wiped disk.

**Fix.** `RatisRpc` hides the voter's last entry from the candidate. Safety never rested on that rule: a candidate that has restarted without a snapshot does not apply it, and it misses a disk that is old but not empty.
The [admission](../ledger-admission.md) covers both.

**Test.** `MemberLifeCycleTest.countsTheVoteOfAFounderThatHasReceivedNoEntry`.
