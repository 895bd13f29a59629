# Links that fail between running machines

## Problem

Two nodes that could not reach the ledger stalled their partitions' writes for 3.9 s, until one got a substitute. A client that could
not reach two nodes failed its writes and misses in their common partitions for good, since the ledger saw no fault.

## Nodes

Relayed probes ([majority-check.md](majority-check.md)) keep such a node writing. That hid the failure on which it had begun to ask its peers for
maps, so it now asks once its RPC probes have been unanswered for 150 ms. Heartbeats are not relayed: the node is rightly `NODE_SILENT`, and a
relay would need the right to speak for it. Keys come only over RPC, so a node that restarts while it is cut off refuses writes.

## Clients

| Option | Problem |
|---|---|
| Fall back to write forwarding | Covers no miss and no existence check |
| Relay each overdue request | Doubles the load of a slow or paused node, and must retain every payload |
| Report to the ledger, which substitutes | One client's network could move the whole cluster's writes |
| Find a relay by pings, then send all requests through it | Chosen |

It is below the operations, so their rules are unchanged, and a stopped node gets only pings. Once a relay is found, the pending requests fail, and
their operations repeat them. The relay is trusted with the answers, as a forwarder is.

The slowest operation of `PartialPartitionTest`, in simulated time, with no failure:

| Case | Time |
|---|---|
| The client loses two nodes | 153 ms |
| It only gets no responses from them | 301 ms |
| Two nodes lose the ledger | 9 ms |
| They do so just as an epoch begins | 207 ms |
