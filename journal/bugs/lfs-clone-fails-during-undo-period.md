# A clone failed while its namespace was being deleted

**Found by** an independent model-run test of the fixes to the gateway.

**Symptom.** `git clone` exited with 128 during `undo_period`, while the blobs were readable. No release had this.

**Cause.** The [fix for prunes](lfs-prune-trusts-other-namespace.md) made a download batch an existence check, which a closed namespace refuses.

**Fix.** A [lookup](limited-token-renews-other-namespace.md) answers until the namespace is deleted.

**Test.** `ClaimTest.lookupRenewsNothingAndAnswersInAClosedNamespace`, and the case of this name.
