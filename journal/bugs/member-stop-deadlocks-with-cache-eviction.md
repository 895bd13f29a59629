# A member's stop could deadlock with the eviction of its log cache

**Found by** seed 1708 of the [campaign](../raft-campaign.md). Seed 713 of a later run had the same symptom, without a thread dump.

**Symptom.** The Raft server did not close within its timeout of 15 s, in about one of 1,500 seeds. Nothing was lost.

**Cause.** Ratis joins the eviction thread while it holds the log's write lock, for which that thread may be waiting.

**Fix.** `RatisReplica` ends the thread before it closes the server.

**Test.** `MemberLifeCycleTest.closesWhileTheEvictionOfItsLogCacheNeedsTheLogsLock`.
