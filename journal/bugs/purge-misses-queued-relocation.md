# A purged blob stayed on disk if a compaction was moving it

**Found by** an independent model-run test of the store.

**Symptom.** 70 s after a purge during a stall of the disks, the active segments had up to 15 purged keys.

**Cause.** The purge searched the segments that had the blob then. Its queued relocation wrote it to a later one, and was discarded without a trace.

**Fix.** A discarded relocation of a purged blob marks its segment, which is then sealed and compacted.

**Test.** `PurgeTest.erasesABlobWhoseRelocationIsQueued`, and `bin/reproduce purge-misses-queued-relocation`.
