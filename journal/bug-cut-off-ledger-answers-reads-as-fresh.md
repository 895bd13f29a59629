# A replaced ledger that reaches no node answers reads as fresh (open)

This is what the fix of [cut-off-ledger-decides-after-recovery](bug-cut-off-ledger-decides-after-recovery.md) left. It was found by a model's reading of that fix.

**Symptom.** Three members were paused during a recovery, and resumed while the nodes were paused. `GET /v1/cluster` answered epoch 5 with `"stale": false`, after
the recovered ledger had answered epoch 100,005.

**Cause.** Only the nodes' marks record a recovery, and only an operator's change waits for two of them.

**Why it stays.** That ledger sees the same as one whose nodes are down, where `status` is needed most. That entry compares the options.

**Test.** It is expected to fail: `bin/reproduce cut-off-ledger-answers-reads-as-fresh`.
