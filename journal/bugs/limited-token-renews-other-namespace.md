# A Git LFS download renewed the blobs of another namespace

**Found by** an independent model-run test of the fixes to the gateway.

**Symptom.** A token for `team-a` kept a blob of `scratch` past its retention. No release had this.

**Cause.** The [fix for prunes](lfs-prune-trusts-other-namespace.md) made a download batch an existence check, which renews.

**Fix.** `CheckDigests.isLookup` (version 5) renews and acknowledges nothing. A replica of 0.4.0 still renews, during an upgrade.

**Test.** `ClaimTest.lookupRenewsNothingAndAnswersInAClosedNamespace`, and the case of this name.
