# A retire never ended, and had no blocker, beside a node with an empty disk

**Found by** a search of random seeds: seed 53000435 violated `OPERATION_PROGRESS`.

**Symptom.** Of five nodes, one was absent, and one had returned with an empty disk. The substitute of the first was retired, and stayed a member of one partition for good.

**Cause.** The empty node was to get its slot back once the partition had settled, and the planner reserved it for that. It was also the only node that could replace the substitute, without which the partition could not settle.

**Fix.** The slot returns as soon as its present home has synced, if only a substitute keeps the partition from settling. That frees the home for the other slot.

**Test.** `ReplacedDiskTest.substituteIsDrainedWhileAnEmptyDiskWaitsForItsSlot`.
