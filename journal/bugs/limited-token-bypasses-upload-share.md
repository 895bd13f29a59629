# A refused upload lifted the limit on unfinished uploads

**Found by** an independent model-run test of the fixes to the gateway.

**Symptom.** On disks two thirds full, 27 requests without content reserved 297 of 300 free MiB, and other namespaces got 507.

**Cause.** An upload above the reported free space skipped `UnsavedSpace`, and the store reports none after it has refused a blob. Each account also had a half of its own.

**Fix.** Every upload is charged, and all accounts with a quota share one half.

**Test.** `ClaimTest.uploadsWithAndWithoutANamespaceShareOneHalfOfTheSpace`, and the case of this name.
