# A refused upload lifted the limit on unfinished uploads

**Found by** an independent model-run test of the fixes to the gateway.

**Symptom.** On disks two thirds full, 27 requests without content reserved 297 of 300 free MiB, and other namespaces got 507.

**Cause.** An upload above the reported free space skipped `UnsavedSpace`, and the store reports none after it has refused a blob.

**Fix.** Every upload is charged.

**Test.** `ClaimTest.uploadsWithoutANamespaceLeaveHalfOfTheSpaceAndBlockNoOthers`, and the case of this name.
