# Under steady writes, a restarted slow node never caught up

**Found by** an independent model-run test of release 0.4.0.

**Symptom.** A node returned after 25 s with an `fdatasync` of 100 ms. 120 s later, over 500 of 615 partitions remained, and its peers' maintenance was refused.

**Cause.** That of [steady-writes-stall-add](steady-writes-stall-add.md). Each partition that had synced then lagged, by that of [repair-starves-third-copies](repair-starves-third-copies.md).

**Fix.** See [sync-under-steady-writes](../sync-under-steady-writes.md), also for the cost.

**Test.** `SteadyWritesTest`, and `bin/reproduce steady-writes-stall-catch-up`.
