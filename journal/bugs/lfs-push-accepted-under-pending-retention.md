# Git LFS accepted a push while a retention was pending

**Found by** an independent model-run test of the fixes to the gateway.

**Symptom.** A push during the `undo_period` of a first retention succeeded without a warning, and its objects then expired.

**Cause.** Only the ledger knew of the pending retention.

**Fix.** From cluster version 5, each epoch sets `Namespace.hasPendingRetention` from the active operations, and the batch API refuses new objects under it.

**Test.** `NamespaceOperationTest.mapShowsARetentionWhileItIsPending`, and the case of this name.
