# Shared and early reads of the ledger's epoch

## Problem

3% of the reads of `churn.json` are misses, so the GET p99 is about the misses' p67. A miss took a round trip to its first replica, and then a second one
that included a majority probe: the wait for the probe's spacing, a round trip to the ledger, and two more passes of the replica's loop. At 450,000 ops/s the
p99 was three times the median. Each miss also sent its own `GetFreshEpoch`, in a packet of its own.

## Options

| Option | Result |
|---|---|
| Send `GetFreshEpoch` to a node that is asked next, instead of the one that has answered | Kept. It saves one of a miss's three packets in the second round. Not timed alone |
| A replica starts the probe when it answers "absent" | Not built. The client's later request would have to name that probe, which is a new message and a new rule |
| All clients ask the replica with the lowest ID, so that the others probe only for writes | Not built. By calculation it spares 4 of 12 nodes, or 0.2 of 16 cores, and makes a hot spot |
| **One read for all operations that began before it was sent, and sent early if a miss is expected** | Chosen |

P6 asks only that the read began after the operation did. Each operation therefore keeps a reference to the client's next unsent read, which costs no allocation.
If that has been sent by the time of the first "absent", the operation uses it.

The read is sent early if the lookups of one loop iteration contain at least half a miss, by the share of the last 512 to 1,024 lookups. That is at most two reads for each
miss, and at most one for each iteration. It goes to the node that answered the last one. If it fails or is late, the miss asks its own nodes as before.

A read cannot be kept open until its packet leaves, although that would cover more operations: the client does not know when the transport writes.

The measurements are in [small-request-costs](small-request-costs.md).
