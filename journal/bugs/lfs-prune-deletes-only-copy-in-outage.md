# In an outage, `git lfs prune --verify-remote` deleted an object that the cluster never had

**Found by** an independent model-run test of the connectors.

**Symptom.** Without the ledger, the prune reported the object as verified, and deleted its only copy.

**Cause.** The prune takes a download action as proof. An undecided lookup got one, so that a clone would retry the transfer.

**Fix.** An object gets a download action only if a replica has its claim. An undecided one gets an error, and a batch without any decided object gets 429, which Git LFS retries.

**Test.** `LfsBatchHandlerTest.withoutTheLedgerOnlyAStoredObjectGetsADownloadAction`, and `bin/reproduce lfs-prune-deletes-only-copy-in-outage`.
