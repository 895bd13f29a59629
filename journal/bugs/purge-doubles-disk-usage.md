# One purge doubled the disk usage

**Found by** an independent model-run test of the store.

**Symptom.** A purge of 4 digests took nodes with 1,024 MiB to 2,052 MiB, and writes got 507.

**Cause.** A segment that its compaction had emptied waited behind all others with a purged blob.

**Fix.** An empty segment goes first in that queue too.

**Test.** `PurgeTest.deletesEachCompactedSegmentBeforeItCopiesTheNext`, and `bin/reproduce purge-doubles-disk-usage`.
