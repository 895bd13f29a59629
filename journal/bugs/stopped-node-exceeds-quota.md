# One stopped node made a namespace refuse writes at 80% of its quota

**Found by** an independent model-run test of quotas.

**Symptom.** With one of four nodes down, 8 MB were counted as 10.4 MB, and the namespace was flagged.

**Cause.** The ledger divided every namespace's sum by one mean number of copies. New blobs had 3 reported copies, with the substitutes', and old ones 2.25. The quota's flag followed that estimate.

**Fix.** Nodes [weigh their partitions](../usage-weights.md), so that each blob counts once. A flag is set only by a lower bound, and cleared only by an upper one.

**Cost.** While some of a node's partitions are not healthy, its report lists its generations twice, and building it visits those partitions' generations. A node also reports after a new epoch, at most every 2 s.
Before `upgrade commit 5` there are no weights, and a quota can be exceeded by a third while nodes are absent or drained.

**Test.** `UsageTest.blobsOfSubstitutesCountOnce`.
