# A dead node's retire was refused for the space of deleted blobs

**Found by** an independent model-run test of operations.

**Symptom.** A node died with 41 MB, of which 40 MB were then deleted. Its retire got `NO_SPACE` beside an empty node of 20 MB.

**Cause.** The capacity check took the node's size from its last heartbeat, which was a lower bound only while blobs never ended.

**Fix.** The leader subtracts, for each partition of a silent node, what its live peers no longer have. The copies that are already ordered count at [their present size](deleted-blobs-block-drain.md) too.

**Test.** `DeletedBlobsTest.retireOfADeadNodeNeedsSpaceOnlyForWhatRemains`.
