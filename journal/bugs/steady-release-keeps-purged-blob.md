# A node that released partitions kept a purged blob

**Found by** an independent model-run test of the fixes to the store.

**Symptom.** On a retiring node with fsyncs of 100 ms, the blob was whole 70 s after the purge.

**Cause.** A cleanup gives up if a record has left the segment since the last accounting, and one always had.

**Fix.** It then runs `PurgeErasure`, which needs no exact account, unless the segment has no summary.

**Left,** by reading. Such a node frees no space in that segment until its release pauses.

**Test.** The case of this name, which CI runs.
