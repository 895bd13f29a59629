# With one of three machines down, one member's restart stopped all writes

- **Found by** an independent model-run test of the store.
- **Symptom.** Machine 3 was down, and `ledger-2` restarted with an intact disk. Writes and changes got 503 until machine 3 returned.
- **Cause.** Of 3 nodes, 2 store a mark. One may have an old disk, so an admission needed all 3.
- **Fix.** A node's answer names its incarnation. A process that the best log has registered started before any decision beyond that log, and
  has forgotten no mark. So while one of 3 nodes is `DOWN`, the registered processes of the other two are a read quorum (`WitnessSet`).
- **A wrong first design** changed only the reader. A copy of node 2 could then store a mark together with node 3, while the original told the
  reader that it had none. So the writer changes too: with the `DOWN` node, only a registered process counts.
- **Rejected.** A read quorum of 2 forks the history when one machine is restored from a snapshot. Dropping a `DOWN` node from the witnesses
  stops a bare majority whenever that node returns after another has failed.
- **What no fix can remove.** If node 2 restarts as well, as in a reboot of its machine, the survivors see exactly what they would see after a
  restore of that machine, with decisions that only machine 3 still has. They wait for it, unless node 3 was `FAILED` before. They also wait
  if the member stopped before node 3 became `DOWN`, which [version 4 has ended](../ledger-read-groups.md).
- **Cost.** Needs cluster version 3. If a member and a node are away, another node was `DOWN` and has returned, and the third has just
  restarted, the ledger now waits for the absent member or node.
- **The split of 4 nodes into 2 and 2** still decides nothing with a bare majority. A write quorum of 2 would need a read quorum of all 4 after
  a power loss, so 4 nodes would no longer restart unattended with one machine dead. `even_split_serves_through_wiped_gateway` covers that split.
- **Test.** `WitnessSetTest` checks all pairs of quorums, and `MemberQuorumTest.readmitsAMemberWithOneOfThreeMachinesDownUnlessANodeHasRestartedToo`
  the members. `QuorumSimulation` does not model node processes. With the writer's rule reverted in `WitnessSet.isWriteQuorum`,
  `WitnessSetTest` fails at its count of the write quorums.
