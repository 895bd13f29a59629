# Admitting a ledger member with an old or empty disk

## Problem

Raft assumes that a disk keeps what it acknowledged. Let A and B commit an epoch, and B come back with an older disk.
B and C then elect a leader without that epoch, and the ledger gives its number to another decision. B cannot know that
its disk is old. Yet two of three members restarting, or all of them, must restore service without an operator.

## Options

These were compared by argument, not by measurement.

| Option | Result |
|---|---|
| Trust the disk | Loses the epoch above |
| Rejoin under a new ID at every start | Safe, but a restart of a majority needs an operator |
| Refuse votes until caught up | Not enough: the member can still acknowledge a deposed leader whose successor it has forgotten. It also deadlocks when all restart |
| Refuse votes and appends until a bound on the forgotten state is known | Chosen |

The bound is an entry that the others commit without the member. Failing that, it is the best log of a majority, checked
against the storage nodes, which are the only other witnesses of an epoch. The member then acts as if its log reached the
bound, so it can vote before it has copied anything, and the leader may fail during the catch-up.

A log's epoch is not stored in it. The member with the best log replays its uncommitted tail on a copy of the pure state
machine. Nodes are asked actively, since one that does not happen to send a heartbeat is no evidence.

With all voters present, the nodes are asked but need not answer. Requiring them would deadlock a start that waits for the
ledger before it starts the nodes, and with one old disk the best log is complete anyway.

## Limit

With a voter absent and an old disk among the rest, a decision that no answering node has adopted can be lost. Closing
that gap means waiting for every voter after a restart of two, and so an operator whenever a machine never returns.

That limit was later shown to fork the history; [ledger-high-water-marks.md](ledger-high-water-marks.md) replaces the rule.

## Checked

`MemberRestartTest` has the scenario above. On real processes, 13 rounds of kills of one, two or all members, pauses, old
disks and empty disks ran under three writers and a reader for each member. All 781 acknowledged changes were in the
history and none of the 9 refused ones, no member reported a lower epoch, and the three histories were equal.

## Ready during a joint change

`LedgerMemberTest.readmitsAMemberWithAnEmptyDisk` once left the ledger without a leader. The member with the empty disk reported ready as soon as
the joint configuration was in its log, and the test then killed the leader. The old voters, of which the lost disk was one, had no majority until that
leader returned. A rolling restart that waits for `/readyz` could do the same. A new voter is now ready only once the joint change has ended. The test is unchanged.
