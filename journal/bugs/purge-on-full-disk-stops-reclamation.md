# After a large purge, a full disk freed nothing

**Found by** an independent model-run test of the store.

**Symptom.** With a full file system, a purge of 1,024 digests never finished, and a deleted namespace kept its space.

**Cause.** The checkpoint lists the purges, and had outgrown its padding. Nothing is freed without a saved checkpoint.

**Fix.** The checkpoint and the stored map have 256 KiB more padding, which holds the 4,096 purges of a cluster.

**Cost.** 1 MiB for each node.

**Test.** `PurgeTest.fullDiskSavesAllPossiblePurges`, and `bin/reproduce purge-on-full-disk-stops-reclamation`.
