# A full disk kept a purged blob

**Found by** an independent model-run test of the fixes to the store.

**Symptom.** 90 s after the purge was done, its 1.7 KB were whole in a segment.

**Cause.** The compaction had no space, and the holes spare shared pages. `PurgeErasure` ran only beside a damaged record.

**Fix.** It runs whenever a compaction leaves the segment.

**Test.** `PurgeTest.erasesABlobOnAFullDisk`, and the case of this name.
