# With three nodes on a machine, one that returns empty stops the ledger

- **Found by** an independent model-run test of the store, in the fix of [`replaced-machine-blocks-three-machines`](replaced-machine-blocks-three-machines.md).
- **Symptom.** Each of three machines has a member and 3 nodes. One returns with empty disks while another member restarts. The ledger then has no leader: 6 of 9
  marks answer, and it expects 8.
- **Cause.** `WitnessSet.isReadQuorumWithEmptyNode` lowers the read quorum by one, however many nodes are empty.
- **Fix.** All 3 nodes that stored a mark could be on that machine, so lowering the quorum alone could lose a confirmed decision. From version 4 each mark is also stored outside it, and the other machines' nodes
  suffice: [ledger-read-groups](../ledger-read-groups.md).
- **Test.** `ReadGroupTest`, and `bin/reproduce replaced-machine-with-three-disks-blocks-ledger`.
