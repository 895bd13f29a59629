# Retention in the ledger

## Problem

Only the ledger ends claims, by raising a cutoff. It must never do so early, whatever elections, outages, clock jumps and recoveries occur.
It also has to say what each namespace uses, and what a deletion would end, although nodes report only totals.

## What is in the map

Nodes need each namespace's open generation, cutoff and flags, and the purged digests. Those are in the map, with the retention and quota,
so that a recovery from the nodes' map keeps them. The ledger time and the generations' ages are in `RetentionState`, so a tick that only
counts makes no epoch. A cluster in which nothing can expire proposes no tick at all.

The fence (R3) is derived: a closure is stored as a generation that no claim has, so the fence is the highest open generation or purge.
No field can disagree with it. Validation does not require that cutoffs rise from one map to the next, since a recovery may forget one.

## Decisions that the rules left open

| Question | Choice | Why |
|---|---|---|
| A purge beyond 4,096 digests | Refused | Evicting the oldest would let a node with an old disk, or any writer, bring it back |
| Expiry in a closed namespace | None, and a cancellation restarts its periods | Nothing can renew while it is closed. With a retention of a day, a cancellation on the sixth day would restore an empty namespace |
| The generation after a cancellation | A new one | A lost ledger may have raised a store's cutoff above the old one |
| `undo_period` changes while an operation waits | The new value applies | The operator of a full cluster deletes first, and then finds that the space returns in 7 days. The price is that it hastens all waiting operations |
| A sweep's generation | Must be one of that namespace, and fenced. In `default`, not below the first that every node has applied | A mistyped or foreign number would end marked blobs. A recovery opens a generation in `default` without waiting for all nodes |
| Limits with `create --id` | Refused | A retention would apply to stored blobs without an undo period |
| `--retention 0`, `--quota 0` | Refused; `none` removes a limit | 0 could mean no limit, or the strictest |
| Generations without a sweep, or during a pause | At most 256 | Each is in every usage report. Not opening one only retains longer |

A recovery opens a generation in `default` too, since it cannot know that the lost ledger had not swept it. So from the first recovery on, checks
with `verify: false` need the majority there.

## Ticks

The first version polled the tick's timer with the coordinator's 100 ms loop. Each interval was then up to 100 ms too long, and with 3 s ticks and
a retention of 100 of them, a claim outlived 9/8 of the retention plus 4 ticks. A timer from the previous tick's application leaves only the commit's latency.

`RetentionScheduleTest` runs the coordinator under random events, and checks the promises against the simulated uptime. Each weakened rule was
patched in, and run with its 20 seeds:

| Weakening | Failing seeds |
|---|---|
| Ticks read the wall clock | 17 |
| A repeated tick counts | 6 |
| A generation's age counts from the tick before its opening | 12 |
| The undo period counts from before its request | 9 |
| The tick's timer runs on while the member does not lead | 2 |
| A sweep ends all but the open generation | 3 |
| A recovery opens no generation | 16 |
| A recovery does not pause deletion | 3 |
| A recovery keeps the generations' ages | 0 |

The last breaks no promise in that test, whose backups have true ages; `NamespaceOperationTest` checks the rule itself. Without the fence in
`ProbeResponder`, `NamespaceStatusTest` fails. One of 300 seeds failed by a fault of the test: it expected a longer retention from the
start of its request, and a tick was committed in the milliseconds before it.

## Usage

A node reports each generation's total over all its partitions. Totals by partition would be exact in every state, but multiply the report by
the partition count. Three divisors were considered:

| Divisor | Result |
|---|---|
| 3 | Too high by the drained nodes' copies, and too low by the silent nodes' |
| The nodes' blob counts over the highest count of each partition | Nodes report at different times. Beside a namespace that is filling, an idle one would show up to three times its size, and could be flagged as over its quota. Not built |
| 3 for each settled partition that exactly its members report, and that ratio only for the others | Chosen. Exact in a settled cluster, and within 1% with a drained node or two silent ones of 8, for evenly spread blobs |

That divisor failed for namespaces of different ages, and [weights](usage-weights.md) have replaced it. The API says which case applies, and gives no count if no holder of some partition has reported. Reports trail by up to 2.5 s, so a dry run directly after a
write would have promised to end too few blobs. One that ends blobs therefore waits 3 s before it counts.

## What deletion broke elsewhere

- Copy counts compared each node's blob count with a peer's of 7 s earlier, since counts only rose. After a cutoff, the first node to report seemed
  to lack blobs, and `status` showed 2 copies. An old report is now no baseline while it may count ended blobs. In a cluster that raises cutoffs every few
  seconds, the status therefore rests on the map and on reported lag and damage alone.
- The planner took the digests of every active operation for declared losses, so a purge that waited for a stopped node ordered backfills.
