# A quota was not enforced while a member caught up

**Found by** an independent model-run test of the last fixes.

**Symptom.** 72 MB were counted as 58 MB, and the quota of 60 MB took new blobs.

**Cause.** The [first fix](paused-node-lifts-quota.md) corrected only the bound that clears a flag.

**Fix.** A node that reports lag in over a quarter of a mean node's partitions counts as silent, if complete members report all of its partitions.

**Test.** `NamespaceStatusTest.usageOmitsTheReportOfANodeThatIsCatchingUp`, and the case of this name.
