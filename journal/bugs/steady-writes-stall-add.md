# Under steady writes, the add of a slow node never finished

**Found by** an independent model-run test of release 0.4.0.

**Symptom.** A node with an `fdatasync` of 100 ms was added under 1,800 writes a second. About 10 of 596 partitions synced, and then none until the writes ended.

**Cause.** A partition kept its backfill slot while any source had something to pull. Each page waited about 10 s behind tiny transfers, so a new announcement always arrived first.

**Fix.** A slot is released once each source has reached the end of its log, and transfers are batched. See [sync-under-steady-writes](../sync-under-steady-writes.md), also for the cost.

**Test.** `SteadyWritesTest.joiningNodeSyncsEveryPartition`, and `bin/reproduce steady-writes-stall-add`.
