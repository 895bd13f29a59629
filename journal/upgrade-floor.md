# The oldest release that a rolling upgrade starts from

## Problem

Five known issues of 0.3.0, and the dependence of "not found" on clocks, existed only beside release 0.2.0 or below cluster version 3.
Released code gave three of those answers, so no fix could reach them. Yet the directories, logs and backups of every format must open, and a log
ends with up to 1,024 entries of the old rules.

## Decisions

The options were compared by reasoning. Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Which minimum rises? | That of handshakes and registrations. Records are still written from version 2 | All of them: old entries carry checksums of states in version 2's encoding, and a refused process would leave a directory that its release cannot read |
| How does a ledger of version 2 rise? | `MigrateState`, before the coordinator decides anything | `CommitVersion`: it is refused while a node is recorded as 0.2.0, and old logs contain that refusal. Invented registrations would update those records, but count as restarts (P1) |
| To which version? | The newest | Version 3: the log would have an entry that 0.3.0 cannot decode, at a version that promises a rollback to it. The cluster would also keep the rules that version 4 corrects |
| When? | Only if no member or node of an older release answers. Otherwise the member exits | Always: 0.3.0 at version 2 completes a handshake, so a rolling upgrade that omitted the commit would stop every old process for good as soon as a new member led |
| How does an old jar learn the step? | The refusal states a range that includes the caller's version | The true range: the caller then discards the server's message for its own, which names only the two releases |

A process of an older release that is stopped or cut off during the migration cannot be seen. It is refused when it returns.

The old rules stay in the state machine, in `CoverRule` and `CopyRule` for the replay, and in `WitnessSet` and `PublicationGate`, which run before the migration.
`FailoverHttpClient` keeps its check of `Epochstore-Final-Result`, since the admin API has no handshake that would refuse an old ledger.

## The fixtures of format 3

A temporary hook in `StateMachine.applyCommand` recorded the commands that 0.3.0's simulator (122 seeds) and its tests applied. The release's unchanged jars
then replayed them, some with added commands, and computed the checksums. None of them depended on the
cover that omits a member that is not live: a search that appended every drain, retire and declaration to their states found no difference under the narrower rule.
The state machine reaches that clause only when it counts the partitions of a former holder's declared loss. Random walks of failures, restarts and reports from those states found the 12 logs named `cover`.

## The floor of 0.5.0

The minimum rose to version 4 in the same way. `MigrateState` now also raises a ledger of version 3, but only if the entry names version 5 or later: 0.4.0 served at
version 3, and left such a state unchanged. Deleted, since only a cluster that served at version 3 reached them: the exact-epoch writes of the Java client, the leader's barrier before
a removal, the translation of `verification_max_age` to its former key, and the lookups without `LocateBlobs`.

The fixtures of format 4 are from the unchanged jars of d51bed7c. `DiskFormatGenerator` gained namespaces, a sweep, a deletion, purges and a mirror directory. The hook described above recorded 10,585 command sequences
from 60 simulator seeds and the state machine's tests. The 236 that each add a new pair of consecutive commands and outcomes were kept: 27,161 entries.

## Checked for 0.4.0

`bin/reproduce upgrades` runs the real releases 0.1.0 to 0.3.0. One run, from a fresh clone on 8 busy CPUs:

| Test | Result |
|---|---|
| A full stop of each release, with a stopped drained node; then a crash of all processes, and a recovery from the old backup | Every blob read back through every node, and the old history was unchanged |
| A crash of all processes of 0.1.0 and of 0.2.0 during a drain and a maintenance, with `lease_time` set; then a recovery from the old backup beside the upgraded nodes (a later run) | The drain continued, and a node, and with 0.2.0 a member, joined after the migration. All 492 blobs read back |
| One member, one node or all members upgraded beside 0.2.0, and beside 0.3.0 at version 2 | Each was refused with the step, and returned to its old release with the version still 2 |
| A node and a client of 0.2.0 against this release | Both printed the step |
| 0.3.0 with TLS and load: an upgrade, a rollback, a second upgrade, the commit, and a recovery from the old backup | No failed operation of either Java client, and no wrong answer. 7,607 blobs and 373 epochs were unchanged |

The first build with the raised minimum failed `EpochstoreClientTest.firstOperationOfAJvmGeneratesNoMessageCodec`: the handshake keeps version 2's layout,
whose codec the client no longer generated in advance.
