# One partition without a cover stopped the backup of all later ones

**Found by** an independent model-run test of the backup tools.

**Symptom.** With 2 of 6 nodes down, `mirror` ended after 0 to 27 of 1,000 readable blobs.

**Cause.** A page of the listing can only continue at the range that has failed.

**Fix.** After a failed page, `NamespaceListing` lists each remaining partition by itself, 32 at once, and reports the ranges that fail. The reproduction's run now copies 715 blobs and exits with 1.

**Rejected.** Skipping one failed partition at a time. By calculation, 800 such partitions of 4,096 would take over 3 hours of timeouts.

**Cost.** That run took 56 s on saturated CPUs, mostly timeouts.

**Tests.** `BulkCommandTest.mirrorCopiesThePartitionAfterOneThatCannotBeListed`, and the reproduction.
