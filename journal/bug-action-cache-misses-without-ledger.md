# Without the ledger's majority, action lookups wait and miss (open)

An independent model-run test of the store found it in the fix of `existence-check-counts-corrupt-copy`, before any release.

**Symptom.** With two of three members stopped, a lookup takes 3 s and misses, although its outputs are readable. Release 0.2.0 gave a hit.

**Cause.** A verifying check needs the epoch lease, and verifies a large copy by a commit, which needs the majority.

**Not fixed yet.** Falling back to the indexes would bring back hits on corrupt outputs. A fix needs a request that verifies a copy of any size without a write.

**Test.** It is expected to fail: `bin/reproduce action-cache-misses-without-ledger` shows it on real processes.
