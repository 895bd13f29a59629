# A recovery forgot the cutoff of a closed namespace

**Found by** an independent model-run test of the fixes to quotas.

**Symptom.** After the runbook's reopening of a namespace whose deletion some stores had applied, its counts were wrong, and `REDUCED_REDUNDANCY` stayed.

**Cause.** The [first fix](forgotten-sweep-reduces-redundancy.md) skipped closed namespaces.

**Fix.** They get the stores' cutoff too, and stay closed.

**Test.** `NamespaceOperationTest.recoveryGivesAClosedNamespaceTheCutoffOfTheStores`, and the case of this name.
