# An operation waited without a blocker for a replica that lacked the space for one blob

Found by the simulator, as a violation of `OPERATION_PROGRESS`: `bin/simulate --trace --seed 11012353 --count 1` at commit 773cfb31.

**Symptom.** A `declare-loss` stayed `running` with no blocker, while all replicas of its last partition were `UP` and none was full.

**Cause.** Replica E had to fetch a blob of just over 1 MiB, and had less free. A refused blob above 10% of the usable space
[does not make a node full](one-large-blob-makes-all-nodes-full.md), and the ledger gave the blocker `NO_SPACE` only for full nodes.
Every operation that waits for a sync was affected: a drain, a retire, an add and a resume too.

**Fix.** The heartbeat lists the partitions in which the store has refused a fetched blob for lack of space (`SpaceRefusals`), until the node has the blob,
or for 30 s after the last refusal. The ledger names such a member in `NO_SPACE`. Placement does not use the report.

**Rejected.**

- Making the node full: that is the bug linked above.
- Comparing the node's free space with the bytes by which its partition is smaller than its peers', which needs no new field. A running transfer has reserved
  its space and is not yet counted, so it would look blocked.

**Limit.** The field belongs to cluster version 4. Until that is committed, such an operation has no blocker, as in 0.3.0.

**Test.** `SubstituteTest.reportsPartitionOfBlobThatExceedsItsDiskUntilItFits` and `LiveCopyTest.memberThatIsNotFullButLacksSpaceForABlobBlocksAnOperation`.
