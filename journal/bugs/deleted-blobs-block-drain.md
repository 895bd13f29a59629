# An accepted drain was blocked by the size of deleted blobs

**Found by** an independent model-run test of operations.

**Symptom.** During a maintenance, 40 MB shrank to 0.2 MB. A drain then moved nothing to two empty nodes of 16 MiB, and advised adding nodes.

**Cause.** An unsettled partition's size is its highest since the last settle. Only backfills [corrected that](deleted-blobs-block-backfill.md), and not for a partition that had become empty.

**Fix.** `ClusterObservation.estimateUsage` takes the size from the live holders, for every move of the planner, for the capacity check and for an operation's remaining bytes.

**Test.** `DeletedBlobsTest.drainMovesWhatRemains`.
