# Epochs that cost only the partitions that they change

## Problem

On 240 machines the ledger made 2 epochs a second, most of which touched at most 5 of 16,384 partitions. Each refused every write in flight, made writes wait at every replica that
lagged, and restarted every miss and existence check ([where-time-goes](where-time-goes.md)). Clients retried 91 million times for 9.4 million PUTs.

## Why it had been rejected

Neither [placement-changes](placement-changes.md) nor [restart-overload](restart-overload.md) had a counterexample. The first took the cost for small. The second called the rule "probably safe", but
replicas must refuse a stale epoch, and the checks assumed equality. The first reason failed at scale. The second is met by keeping the exact form: a write that names only an epoch, as
`Epochstore-Epoch` does, is refused in every other.

## The safety argument

**Writes.** A replica still decides by its own map, in the step that appends. So each acknowledgment is one that it could have given before, to a client of its own epoch, and no fence, sync report or
settle can tell the difference. New is only that the two acknowledgments may have different epochs, r1 < r2. That equals both at r2, if the first replica would have accepted at r2 and keeps its copy while
it adopts the epochs between. So all of these must raise the partition epoch:

| Change | Why | Raised by |
|---|---|---|
| A member is replaced, restarts, or stops being live | Covers and settles speak of sets | Each of them ends the current set |
| A generation opens, a namespace closes, a purge | The claims would differ, or one has ended. Cutoffs end only closed generations, so they need not | R3's fence epoch |
| A digest is declared lost | The first replica discards its copy at the declaration | The last declaration's epoch |
| `ledger recover` | Two histories could share a set's start | R9 opens a generation. Version 3 has no such step, so the rule needs version 4 |

A member that becomes live raises nothing: it can only acknowledge at an epoch at which it is live. P9's minimum epoch is therefore compared with the replica's epoch, since a node's loss epoch can exceed its set's start.
A quota is soft, but a replica that lags could refuse after the client has seen it lifted. So it catches up before any refusal.

The partition epoch falls once, at the commit of version 4, from the map's epoch to the set's start. A write that had been refused as stale waited for a higher one, and so failed at its deadline: the first write of
every client with a map of version 3. The simulator commits no version; a review found it (`UnrelatedEpochTest.writeIsRepeatedAfterTheCommitOfVersion4`).

**Absence.** The proof is still evaluated on the map that the reader had when it asked, since a report in a later map may follow the answer. A lagging node's "absent" is a fact about its store: it would give
the same after adopting the reader's map, if it stays registered. So it needs only the partition epoch and its incarnation. A node that is ahead may have released the partition or restarted, so its answer waits until
the reader has that map, and counts if everything that the proof reads is equal. Sets, reports and incarnations only rise, so equal ends imply that no map between differs in them. The ledger read may return any epoch
from the reader's map to the newest equal one, but none below: that keeps a false map with a high epoch from proving anything by itself. By reading, one that the reader adopts
in mid-operation can still extend an older map's range. That is no more than a false map of the ledger's own epoch can do.

**The obvious wider rule is wrong.** It compares only the current set, and an earlier version of the model of P1 to P10 had passed it. With second processes and declared losses, 4 million random walks gave two counterexamples:

| Wider rule | Counterexample |
|---|---|
| An answer from any older map counts | C runs twice. B and the new C save `x`. A and the old C, at its old epoch, answer "absent" |
| A map is fresh while its current set is | A and B are declared lost, so C alone is a cover. Both return within the same set and save `x`. A reader with the old map asks only C |

The rule above excludes both. With it, the model had no violation in the same 4 million walks, or in 2 million mutations of its counterexamples. It has one partition, and no claims, former holders or declared digests.
The simulator has all of those, and derives by itself which acknowledgments save a blob together. It finds each of six new seeded defects within 73 seeds. The declared digest has a directed test instead.

## Options

| Option | Verdict |
|---|---|
| One "last change" epoch for each partition, stored in the map | Sync reports and settles would refuse writes too: 3 to 4 times for each move. It also changes the map's format |
| The same, tracked by each process from the deltas | A client that starts from a snapshot knows nothing, and a gateway gets no deltas |
| **Derived from the map for writes, and a comparison of two maps for lookups** | Chosen. No state, and one field in `Put` and `Commit` |
| Let a node that is ahead vouch for its own answer | Saves the wait for the map, which a miss needs anyway. It is not checked for former holders |
| Listings too | Not done. They are rare, and repeat one partition's range |

## Returning late

A home got its slot back at its first heartbeat. A slow node then fell silent again: 2 s without writes in those partitions, and an epoch each for the substitute, the return and the reports.
`ReturnHold` keeps the substitute for 10 to 20 s after the home's last silence. Holds end at multiples of 10 s, so returns share an epoch. It filters the plan, so the planner stays without memory, and a new leader merely returns early.
A return is not held if the substitute is silent, or if an operation, damage, a restart or an absent or full node concerns the partition. The cost: such a partition stays unsettled, and is not rebalanced, for that long.

## Figures

Simulated: 80 nodes, 1,024 partitions, 1 to 20 ms for each message, and 20 clients with 100 PUTs, 10 misses and 10 checks of 20 digests a second, for 40 s. Eight nodes pause for 1.5 to 3.5 s, and
run for 0.3 to 2.5 s in between. One seed for each row; latencies are p50; p90; p99 in ms.

| | Epochs | Writes refused as stale | Check requests | Read requests of misses | PUT | Check |
|---|---|---|---|---|---|---|
| No pauses | 0 | 0 | 16,618 | 1,166 | 47; 56; 63 | 62; 73; 83 |
| Before | 103 | 3,216 | 22,375 | 1,689 | 50; 87; 190 | 88; 1,062; 2,133 |
| Partition epochs alone | 135 | 16 | 15,935 | 1,250 | 48; 58; 502 | 77; 937; 1,874 |
| With late returns | 55 | 0 | 15,700 | 1,134 | 48; 58; 69 | 68; 92; 1,573 |

Alone, partition epochs raise the number of epochs, since `ReportBatcher` no longer pauses for slow retries. The PUT's p99 is that of the writes whose set has two paused members, about 1% of them, so it is unstable in
the first three rows. A check's tail is the same wait, for any of its 20 digests.

Real processes, with partition epochs alone: 6 nodes and 3 members on 3 CPUs of a busy machine, the mix of `churn.json` at 8,000 ops/s, and one drain. In two alternating pairs, 22,000 PUTs took 4,519 and 2,056
retries before, and 397 and 426 after. Epochs rose from 12 and 19 to 30 and 28. The latencies (PUT p99 of 541 and 157 ms, then 432 and 338) are those of cold, saturated JVMs, and show nothing.

## Existence checks

Besides the restart at each epoch, a check had these waits and wastes. `ExistenceCheckTest` and `NamespaceTest` show each; they were not timed separately.

| Before | Now |
|---|---|
| With two members avoided, overloaded or late, it read and wrote the blob, to those same members | It asks them, again if need be, and writes only if a member lacks the blob |
| An answer was discarded after 1 s | It counts for 3 s |
| The ledger's epoch was read after the first "absent", a second round trip | From 4 digests on, it is read from the start. Without pauses, the check above takes 60; 66; 74 ms |
| R10 awaited a slow third member for as long as that was working | It verifies two copies once the third has taken twice their time, within the budget for hedges, and takes whichever evidence comes first |

Asking only two members would save a third of the requests, but wait for the slowest of about 40 nodes. It was not built.
