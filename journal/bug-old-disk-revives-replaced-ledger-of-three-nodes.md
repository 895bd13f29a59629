# With 3 or 4 nodes, an old disk revives a replaced ledger (open)

- **Symptom.** With 3 or 4 nodes, a ledger that still runs after `ledger recover` serves again if it reaches a node that the recovery missed and one on an older disk.
- **Who found it, its cause, and why it is open** are in [bug-old-disk-revives-replaced-ledger.md](bug-old-disk-revives-replaced-ledger.md).
- **Test.** It is expected to fail: `bin/reproduce old-disk-revives-replaced-ledger-of-three-nodes`.
