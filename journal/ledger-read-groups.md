# Restarting a member while one machine is down

## Problem

Two outages had one cause: a restarted member of a bare majority needed the marks of all but `k - 2` nodes.

- With 3 nodes and 3 members, a node died, and 2 s later two members, of which one returned. The node was not `DOWN` in the log, so the [read pair](bugs/member-restart-stops-three-machines.md) did not apply, and nothing could mark it.
- With 3 nodes on each of three machines, 6 of 9 marks answered, and 8 were needed. That held [even if the third machine had returned empty](bugs/replaced-machine-with-three-disks-blocks-ledger.md).

## Options

Compared by argument.

| Option | Result |
|---|---|
| Any two running nodes are a read quorum, and the writer is unchanged | **Forks**: a copy of A stores a mark with C, while A and B answer the reader without it. Rejected once before |
| One node less for each empty one | **Loses a confirmed change** if all `k` marks were on the emptied machine and a second member's disk is old |
| The writer needs two registered processes | Safe, but only swaps the outage: the restart of a *node* beside a dead machine then stops the ledger |
| A member trusts its disk if its lock file shows no reboot | **Forks** after a restore in place |
| Mark a silent node in the log sooner | Shortens the window only |
| Read groups, and a writer that accepts proof that the registered process has exited | Chosen |

A *read group* is the registered processes of all nodes outside one failure domain, if all are `UP`. It is a read quorum. A write quorum must intersect each group in two nodes, or in one whose registered process cannot answer a reader
without the mark. Version 3's read pair is the case of three nodes of which one is `DOWN`. A domain with at most `k - 2` nodes needs no group.
The first version took hosts as domains, and failed on real processes whose machines were labelled only as racks. Racks now come first, which also covers the loss of a whole rack. The writer accepts these proofs:

| Proof | Why |
|---|---|
| The sender is that process | It forgets nothing |
| Its lock file names that incarnation | That process has exited, as in P1 |
| Its start ID is that of the registration | It is that process, and the entry that registers it is the one that needs the mark |
| It has a later incarnation | That registration is committed, so the last committed map, which reader and writer share, is a later one |
| Another node answers from an empty directory | That is the one faulty node. Without this, three nodes that all restart beside an emptied one could decide nothing |

## Cost

With a member absent, and a node silent but not yet `DOWN`, the *reboot* of a second of 3 nodes now stops the ledger until the member or the silent node returns. If each machine has a member, that reboot stopped it before too.
It is the mirror image of the fixed case, and no rule permits both: the rebooted node may be a copy. A bare majority that reaches the nodes of only one of three racks also decides nothing, while they could save no blob either.

## Checked

`ReadGroupTest` compares all pairs of write and read quorums, for 3 to 6 nodes with four kinds of sender each. `MemberQuorumTest.readmitsAMemberBeforeTheThirdNodeIsDown` runs the members, and
`bin/reproduce member-restarts-before-node-is-down replaced-machine-with-three-disks-blocks-ledger` real processes. `QuorumSimulation` and the simulator do not model the nodes' processes as witnesses.
