# A replaced ledger decides while it reaches no node (open)

This is what the fix of `superseded-recovery-keeps-deciding` leaves. It was found by reading that fix.

**Symptom.** Three members were paused during a recovery, and resumed while the nodes were paused. They accepted a change.

**Cause.** Only the nodes' marks record a recovery, and a ledger whose members all answer does not wait for those.

**Not fixed yet.** Reading the marks before each decision would close it, but a complete ledger would then decide nothing without 2 nodes. That is untried.

**Test.** It is expected to fail: `bin/reproduce cut-off-ledger-decides-after-recovery` shows it on real processes.
