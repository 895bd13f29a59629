# Placement changes: switch the write set, or write to both

## Problem

While a partition moves from {A, B, C} to {D, B, C}, writes and reads continue, some with the old map. A write must stay
findable by every later read, and the ledger must learn when A's copy is no longer needed.

## Options

These were compared by reasoning, not built side by side. The counts follow from the quorum sizes.

| | Joint write quorums | Switch the write set, settle later |
|---|---|---|
| Used by | Cassandra's cluster metadata, Garage | Vertical Paxos, Ceph's past intervals |
| Copies sent per write during a move | 4 | 3 |
| Acknowledgments | 2 of the old set and 2 of the new | 2 of the current set |
| A and B both dead | Writes stop: the old set has no quorum, and needs one to finish the move | Writes resume once substitutes are in |
| Cost of "not found" | One quorum | A cover of every unsettled set |
| Epochs per move | 3 (widen, switch reads, narrow) | 1, and up to 3 shared by batched reports |

The first promise says "2 of its 3 current-epoch replicas", which is the second column. The workload decides too: 11% of
operations are writes and 3% are misses, and a miss sends no content. The joint requirement belongs on the miss.

The price is that an old set must be closed for certain before its contents can be copied "to the end". That is the fence
(P2), and the reason why a sync report is only valid for sources that answered at the report's epoch or later.

The ledger's own membership does change by joint consensus. There the replicated state is mutable and ordered, and changes
are rare, so none of the above applies.

## Representation

**An incarnation is the epoch of the registration.** The first sketch gave each node a counter, and each replica set three
(node, incarnation) pairs. But a registration supersedes every current set of that node in the same epoch, so "still in the
incarnation that the set names" is exactly `incarnation <= set.startEpoch`, and "came back with another store" is
`storeIncarnation > set.startEpoch`. A set is then three integers and two epochs, a restart rewrites no previous set, and
log positions stay unique after the ledger is recovered from a backup, because epochs only rise.

**The epoch of the last settle is in the map.** The ledger drops reports older than it. If it were private to the ledger, a
node could not tell a dropped report from a delayed one, and would need an acknowledgment protocol. With it in the map, a
node repeats a report in its heartbeats until `ReportRule`, the same function that the ledger uses, says that it is void.

**One epoch for the whole map.** Comparing a write's epoch only with its partition's set would spare most `STALE_EPOCH`
refusals. It was left out: the promise is that replicas refuse a stale epoch, and a refusal delays only the writes in
flight at an epoch change. That failed on 240 machines, and [partition-epochs](partition-epochs.md) replaces it.
