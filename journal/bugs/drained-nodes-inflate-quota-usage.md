# Drained nodes made a namespace exceed a quota that it had not reached

**Found by** an independent model-run test of quotas.

**Symptom.** After a drain of two of six nodes, writes to `default` raised an idle namespace from 1,000 to 1,267 blobs, and it was flagged.

**Cause.** Drained nodes hold a fourth copy of the old blobs only, and [one divisor served all namespaces](stopped-node-exceeds-quota.md).

**Fix.** A node's copies outside its sets have [the weight 0](../usage-weights.md). So a sweep's dry run no longer counts the claims that a drained node has not renewed either.

**Test.** `UsageTest.blobsOfDrainedNodesCountOnce`.
