# A cut-off node reported a quota that had been removed

**Found by** an independent model-run record of client requests.

**Symptom.** A node that had lost TCP to the other servers answered 507 for as long as the cut lasted.

**Cause.** Its replica refused by a map that it knew to be old, and the client ranked that one refusal above two timeouts. One full replica hid an outage in the same way.

**Fix.** A replica asks its fence before it refuses for a quota. The client reports `QUOTA_EXCEEDED` or `NO_SPACE` only if at least two members have refused.

**Test.** `NamespaceTest.reportsNoQuotaWhileAMemberThatMayHaveTheBlobIsUnreachable` and `oneFullMemberDoesNotHideAnOutage`, and `bin/reproduce cut-off-node-reports-lifted-quota`.
