# From 135,000 ops/s toward 450,000 through churn

## Problem

`churn.json` passed at 135,000 ops/s. On a machine without other work, 450,000 turned out to be correct, and a steady load at
that rate even met the limits (GET p99 7 ms, PUT p99 14 ms). With the events, every window missed them: the 16 server cores were
saturated, and the first drain added a spike of 83 ms.

Unless a line says otherwise, figures are single runs on a 32-vCPU guest with the servers on 16 CPUs and 8 client instances on 10.
Its host took 2% to 6% of the CPU time, in pieces of up to 10 ms, so it shows CPU costs well and latencies badly. Latencies come
from a second guest with priority on its host.

## The roofline of this machine

A pointer chase takes 10 to 21 ns within 1 MB, and **190 to 490 ns** beyond it: the guest gets almost nothing from the shared
last-level cache, and a miss of the TLB walks two page tables. A node moves about 600 KB through its 1 MB cache each millisecond,
so whatever it has not touched in the last 2 ms is a miss, code included. A probe of the ledger, which does nearly nothing, costs
its member 110 µs. The unit of cost is therefore the cache miss, and the 11 µs that hashing and copying suggest is out of reach.

Cores at a steady 450,000 ops/s, before the changes:

| Part | Cores |
|---|---|
| Sockets: send, receive, wake-ups | 2.7 |
| Small reads: `preadv2`, checksum, allocation, their index lookups | 2.4 |
| Encoding and decoding, with their copies | 1.0 |
| Other index work: inserts, existence checks, sync | 0.9 |
| SHA-256 of three copies | 0.4 |
| The rest of the nodes' loops | 2.2 |
| Commit threads | 1.2 |
| Ledger | 0.7 |
| Compilers | 0.5, and 1.4 with the events |

The first write to a page that the host has not backed costs 12 µs. The page cache grows by 500 MB/s, so when a run outgrows the
memory of the runs before it, the commit threads go from 1.4 to 3.1 cores within a second.

## What did not help

| Option | Result |
|---|---|
| Generator ticks of 2 ms instead of 1 | Nodes 25.6 µs/op, as before. Only 40% of the 270,000 packets a second come from the ticks |
| Every loop flushes its connections at most each 1 ms; 2 ms | 24.4; 24.2 µs/op. GET p99 8.7; 11.4 ms instead of 7 |
| Huge pages for all of `malloc`, the index included | 25.0 µs/op instead of 25.6 |
| The JVM's default inlining | 32.0 µs/op, since compiling was not finished after 25 s |
| Each node's loop pinned to a CPU | 6% less CPU and a quarter of the time in run queues, but the same p99 |
| A scheduler slice of 200 µs for the loops | No change of the time in run queues |
| A young generation of 256 MiB | A third of the collections, but of 3.8 ms instead of 2.2, and up to 38 |
| No type profiles (`-XX:-UseTypeProfile`) | 6% more CPU, and the drain's spike was 30 ms instead of 11 |

The guess behind the first two was that packets dominate. They do not: three quarters of a loop's cost is per operation.

## What helped

| Change | Its own gain |
|---|---|
| `HotBlobCache`, with the client's shared reads of hot blobs | Small reads 2.9 to 2.1 cores; `preadv2` 1.1 to 0.55 |
| Training under a dense load | Deoptimizations for an untaken branch during the events: 163 to 66 on all servers, and 44 to 16 in the generator |
| Initializing a node's classes at its start | Deoptimizations for an uninitialized class: 76 to 0 |
| A full collection after the start, and a heap with room for the cache | No more first collections of 26 to 38 ms on added nodes |
| Shenandoah in the generator | Its pauses: from 5.5 ms (median; up to 21) once a second, to 0.7 ms (up to 3) |

The ahead-of-time cache keeps the training's branch counts, so the compiler leaves out only what the training never did. The
earlier training was too sparse for a client to be ahead of a node. The denser one then only changed the reason of the same
deoptimization, since the class on that branch was not initialized yet. Receiver types are not kept, and their traps remain.

The cache's records are in a ring of arrays that never die. Caching the responses' own arrays would save a copy, but each
eviction would leave garbage in the old generation, and a full collection takes 40 to 90 ms.
