# A member that was catching up lifted a quota

**Found by** an independent model-run test of the fixes to quotas.

**Symptom.** 60 MB were counted as 40 MB, as `complete`, and the quota of 50 MB took new blobs again.

**Cause.** A member that has missed writes keeps its [weight](../usage-weights.md).

**Fix.** `MissedWrites` compares the weighted reporters of each partition. What they lack raises the bound by which a flag is cleared, and above 2% the usage is `estimated`.

**Remaining.** The estimate itself, also that of a dry run, stays up to a third too low until the node [reports its lag](catching-up-node-hides-exceeded-quota.md), which took about 14 s. No report says which namespace the missed writes belong to.

**Test.** `MissedWritesTest`, and the case of this name, which CI runs.
