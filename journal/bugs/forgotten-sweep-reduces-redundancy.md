# A recovery forgot a cutoff that the stores had applied

**Found by** an independent model-run test of the tools.

**Symptom.** A sweep was applied while one node was down, and all processes died before they stored that map. After a recovery from a backup, `status` counted the swept blobs and reported `REDUCED_REDUNDANCY` for good.

**Cause.** The recovery took the cutoffs from the newest stored map. A store makes its cutoffs durable sooner, so the returned node never got them.

**Fix.** From cluster version 5, a node's inventory has its store's cutoffs, and each namespace gets the highest.

**Rejected.** Restoring purges in the same way: the blob may have been written again after an earlier recovery. The runbook repeats purges.

**Test.** `LedgerRecoveryTest.keepsACutoffThatOnlyAStoreKnows`, and the case of this name. Its setup required the recovered cutoff to be 0, which the fix prevents; its verdict is unchanged.
