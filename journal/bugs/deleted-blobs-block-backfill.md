# Deleted blobs kept a substitute from being backfilled

**Found by** the simulator, as a violation of `REPAIR` (seed 12801671, on a commit that was later rebased).

**Symptom.** A home was `FAILED`, and its substitute had 1,034,948 bytes free. It lacked 6,343 bytes of the partition, but was never backfilled, so those blobs kept 2 copies.

**Cause.** The leader keeps the highest size that any node has reported for a partition, until it settles. That included an expired blob of 1,049,576 bytes, and the partition could not settle without the backfill.

**Wrong guess.** That `RepairAudit` demanded a backfill that does not fit. With the audit narrowed, the seed still failed, so that change was dropped.

**Fix.** Whether a backfill fits is judged by the largest size that a live node reports, if a live node that has synced reports one.

**Test.** `FullMemberRepairTest.substituteIsBackfilledOnceDeletionsHaveMadeThePartitionFit`.
