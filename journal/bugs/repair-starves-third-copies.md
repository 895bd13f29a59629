# A repairing node fetched no missed third copy

**Found by** an independent model-run test of release 0.4.0.

**Symptom.** A node that repaired a dead node's partitions missed 21 writes of 100 bytes. 75 s later it still lacked them.

**Cause.** Transfers and slots went strictly by their partitions' live copies, and the repair kept both queues from emptying.

**Fix.** Third copies have their own queue and slots, and an equal share of the rate. See [sync-under-steady-writes](../sync-under-steady-writes.md), also for the cost.

**Test.** `SteadyWritesTest.backlogOfThirdCopiesDoesNotWaitForARepair`, `TransferSchedulerTest`, and `bin/reproduce repair-starves-third-copies`.
