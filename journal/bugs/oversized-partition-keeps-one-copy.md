# Blobs kept one copy because their partition fitted on no node

**Found by** an independent model-run test of release 0.4.0. It had been a stated limit.

**Symptom.** One of three nodes was full and had refused 10 blobs of 200 KB. Another died. A new node of 8 MiB stayed empty, since each partition had 13 MB, and those blobs kept one live copy.

**Cause.** The planner orders only backfills of whole partitions. The substitute's tail began after the blobs, since the dead node had held them. A full node forwarded its refused writes only once it had been replaced, and only from the members of its own sets.

**Fix.** The full node knows exactly which blobs it lacks. While any node of the partition is not live, it forwards from the logs of all assigned nodes. If it is still a member, it forwards to another member's substitute.

**Rejected.** A backfill that starts with the newest blobs. It cannot tell which have one copy, and would fill the substitute, which must take the new writes.

**Cost.** The substitute fetches or verifies those blobs once for each replica set and source. `status` still counts one copy, and shows `REPAIR_NEEDS_SPACE`: no report tells it of these. No format changes.

**Test.** `ForwardingTest.fullMemberHasTheSubstituteOfAFailedOneFetchOnlyTheBlobsWithOneLiveCopy`, and `bin/reproduce oversized-partition-keeps-one-copy`.
