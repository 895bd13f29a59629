# A registration that waits for a third node is blamed on a missing leader (open)

- **Found by** an independent model-run test of the store, in f698b489.
- **Symptom.** With 3 of 5 nodes dead, a fourth restarts. It logs "the ledger has no leader", and `status` no longer advises the `declare-loss` that ends the wait.
  Only the leader's log has the cause.
- **Cause.** The ledger's `Registrar` answers every failed commit with `NOT_LEADER`, and the advice takes the node for one with a fault of its own.
- **Why it is open.** No fix was tried yet.
- **Test.** It is expected to fail: `bin/reproduce blocked-registration-names-wrong-cause`.
