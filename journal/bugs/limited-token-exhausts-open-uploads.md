# A limited token took all open uploads of a node

**Found by** an independent model-run test of the fixes to the gateway.

**Symptom.** One staged blob, opened under 20,000 upload IDs, gave the large writes of other namespaces 503 for a minute.

**Cause.** All callers shared one limit, and an upload that joins a staging takes no space.

**Fix.** A namespace with a quota may have 1,536 open uploads on a node, and so may the uploads that state no namespace.

**Remaining.** Any token that may write can use up the share of the forwarded uploads, since those of 0.4.0 state no namespace.

**Test.** `ClaimTest.namespaceWithAQuotaLeavesOpenUploadsToOthers`, and the case of this name.
