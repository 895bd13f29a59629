# One old disk made every gateway serve a purged blob

**Found by** an independent model-run test of the core.

**Symptom.** After a purge was done, a node started on an earlier snapshot while the ledger was down. All three gateways answered 200.

**Cause.** A read accepted valid content from any node, and did not look at its own map's purges.

**Fix.** It treats such content as a failed answer. A node on an old disk that reaches neither the ledger nor a peer cannot know of the purge.

**Rejected.** Answering "not found" by the map alone: a recovery can forget a purge, and the blob may then be saved again.

**Test.** `NamespaceTest.returnsNoPurgedBlobFromAnOldDisk`, and `bin/reproduce old-disk-serves-purged-blob`.
