# An empty tail admitted a maintenance that left one copy

**Found by** the simulator, as a violation of `SAFE_REMOVAL`: `bin/simulate --trace --seed 11015367` at commit 773cfb31.

**Symptom.** A maintenance of C was accepted while a blob was on C and E only. D, the third member, had a full disk and had refused the write.

**Cause.** D was still joining when the leader asked it to sync, so it pulled its peers' tails, and failed to store the blob every 100 ms. Then the ledger
recorded D's backfill as complete. The peers forgot where D's tail started, and answered its next pull with an empty page from the end of their logs.
D took that for "nothing is missing".

Reading the code showed a second case of this kind. A node that is being backfilled keeps no tail for a substitute, and starts one when its backfill ends.
Both of those tails omit writes that it has acknowledged.

**Wrong guess.** That the blob's namespace mattered, since D had fetched the blob and was no holder. Its store had refused it for lack of space.

**Fix.** The source states the first epoch whose writes a tail lists (`LogPages.tailEpochs`), and the tail counts only for sets that began then or later.
A member whose backfill has ended continues from its cursors. A node of 0.3.0 states no epoch, so its tail proves nothing.

That first fix left a substitute without any way to confirm beside a late tail, so `status` advised a retire that was always refused (seed 12202979 at commit 353fb487).
Now a member pulls whole logs if its tails have given no cover after 500 ms.

**Rejected.**

- Comparing the puller's map with the source's. A map does not show when a source began to keep a tail.
- Keeping a tail during a backfill. The substitute would copy the whole partition from it.

**Test.** `SyncProbeTest.joiningMemberDoesNotConfirmWhenItsBackfillEndsDuringTheProbe` and the two `substituteReadsTheWholeLog` cases.
