# On a full cluster, a batch of writes missed its deadline

**Found by** an independent model-run test of the gateway.

**Symptom.** `BatchUpdateBlobs` of 2,000 blobs took 5 s for each 128, and returned no status within 60 s.

**Cause.** A write repeated `NO_SPACE` until its deadline, in the hope of a substitute.

**Fix.** It ends at once if all three members lack space and the map has fewer than two active nodes that are not full.

**Test.** `NamespaceTest.fullClusterRefusesAWriteAtOnce`, and `bin/reproduce full-cluster-stalls-batch-writes`.
