# With 16,384 partitions, one slow disk lagged for as long as writes continued

**Found by** an independent model-run test of release 0.4.0.

**Symptom.** One of 4 nodes had an `fdatasync` of 100 ms under 1,800 writes a second. After 120 s it lacked 31,515 blobs, and a peer's maintenance was refused.

**Cause.** Clients leave a slow node's third copies to sync. A transfer held one partition's blobs, here one or two, and only 16 ran, each until its fsync. The probe for the maintenance waited for a commit after each 256 partitions.

**Fix.** A transfer holds blobs of any partitions, only bytes limit those that wait for the disk, and the probe's pulls run at once. See [sync-under-steady-writes](../sync-under-steady-writes.md), also for the cost.

**Test.** `SteadyWritesTest.thirdCopiesArriveWithinSecondsAndTheProbeConfirmsEveryPartition`, and `bin/reproduce slow-disk-delays-third-copies`.
