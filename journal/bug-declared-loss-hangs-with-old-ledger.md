# A declaration hangs with upgraded nodes and a ledger of 0.2.0 (open)

An independent model-run test of the store found it before release 0.3.0.

**Symptom.** While a drained node is stopped, the `declare-loss` that `status` advises stays `running` without a blocker, and misses stay 503.

**Cause.** Since the fix of `declared-loss-skips-drained-holder`, nodes wait for every former holder that is not declared lost. A leader of 0.2.0 does not know that.

**Not fixed.** That leader cannot be changed, and applying the rule only from version 3 would bring back a false "not found" until the commit. The upgrade
steps put the ledger first. Upgrading it, or starting the drained node, should end the wait; neither was tried.

**Test.** It is expected to fail: `bin/reproduce declared-loss-hangs-with-old-ledger` shows it on real processes.
