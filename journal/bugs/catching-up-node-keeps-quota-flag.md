# A swept namespace stayed over its quota while a member caught up

**Found by** an independent model-run test of the last fixes.

**Symptom.** 30 s after a sweep to 80% of its quota, a namespace still got 507. No release had this.

**Cause.** `MissedWrites` added what the member lacked of any namespace to the bound of each.

**Fix.** The [lagging node's report is omitted](catching-up-node-hides-exceeded-quota.md).

**Remaining.** With more than three nodes, the bounds are then those of a silent node: a flag ends only below two thirds of the quota.

**Test.** `NamespaceStatusTest.usageOmitsTheReportOfANodeThatIsCatchingUp`, and the case of this name.
