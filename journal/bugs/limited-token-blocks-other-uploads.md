# A limited token took the upload space of other namespaces

**Found by** an independent model-run test of the fixes to quotas.

**Symptom.** 19 uploads without content on each node gave another namespace's second upload 503, with 2 GiB free. No release had this.

**Cause.** An attempt to bound the sum let all namespaces with a quota share one half of the free space.

**Fix.** Each has its own limit again: as much as stays free. A token for one namespace can thus hold three quarters, with the forwarded uploads.

**Test.** `ClaimTest.uploadsWithoutANamespaceLeaveHalfOfTheSpaceAndBlockNoOthers`, and the case of this name.
