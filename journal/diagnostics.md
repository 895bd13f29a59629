# Slow nodes, hot blobs and heavy clients

A host that was paused 80% of the time had health `OK` and a read p99 under 1 ms: a node times a request from when it reads it, so it
never sees its own pauses. Nothing counted requests by blob or by client. The rejected options below were weighed by reasoning, not built.
All measurements are from one shared 32-core AMD EPYC machine with a load average near 30.

## Slow nodes

| Evidence | Verdict |
|---|---|
| The node times its own timer | Rejected: it misses a slow network, and a fixed timer locks onto a periodic pause. |
| Clients send their latencies | Rejected: old and HTTP clients would not, and 10,000 unauthenticated observers would decide the health. |
| The age of a request, which admission already derives from the client's timestamp | Shown as the clients' p99. It is no evidence: it includes the client's own delay, and clients avoid a slow node. |
| The round trips of gossip's periodic probes | Chosen. They exist already, and each node gets 5 a second from random peers at any cluster size. |
| The median service time of small requests | Chosen too, since a slow disk delays no probe. |

An observer's delay inflates all of its round trips, so it counts against a node only if most of its probes of the others were prompt,
and two must agree. Probes count only between a process's start and its last heartbeat, or every crash would also be "slow". The threshold is
relative to the median node, so a cluster that is slow as a whole, or spans two sites, names nobody.

Six node processes under light HTTP load, one of them stopped and continued with signals for 25 s; one run each, polled 4 times a second:

| Cycle | Paused | First named | Named afterwards | Peers' p75 | Clients' p99 |
|---|---|---|---|---|---|
| 100 ms | 80% | 6.8 s | 68 of 68 polls | 45 ms | 86 ms |
| 1 s | 80% | 7.0 s | 68 of 68 | 611 ms | 819 ms |
| 5 s | 80% | 9.1 s | 60 of 60 | 2.2 s | 3.9 s |
| 20 ms | 80% | 7.4 s | 35 of 67 | 10 ms | 20 ms |
| 100 ms | 50% | 6.2 s | 70 of 70 | 20 ms | 59 ms |
| 1 s | 30% | 14.0 s | 37 of 41 | 12 ms | 311 ms |

No other node was named, and the check cleared within 5 s. The fourth and sixth rows are at the thresholds of 10 ms and a quarter of the probes.

With 240 nodes in 20 JVMs, one of them paused for 400 ms of every 500, exactly its 12 nodes were named, after 6.8 s in both runs. 1,000 nodes and
slow disks have run on modelled reports only (`DiagnosticsReportTest`).

With 3 nodes, gossip's fixed period of 200 ms failed: an observer met the same phase of the pause each time. A cycle of 100 ms was first named after
21 s, and one of 200 ms in only 68 of 121 polls. With a random period of 150 to 250 ms, both were named within 8 s, and then in every poll.
The runs above predate that change.

## Load

| Option | Verdict |
|---|---|
| Space-Saving or Count-Min on every request | Rejected: a hash and a cache miss for each request, and a lock or one sketch for each thread. |
| A fixed sampling rate | Rejected: 20 requests from `curl` would be estimated as 0 or 64. |
| A rate that halves after each 256 samples of a 2 s window | Chosen: exact at low load, and logarithmic in time and memory. |
| Each node reports its heaviest entries | Rejected: a client that is spread over 1,000 nodes is cut from most reports, and undercounted by an unknown amount. |
| Each node reports a priority sample, with variances | Chosen: sums are unbiased, and the error decides what is listed. |
| The member asks all nodes for each admin request | Rejected: 1,000 requests for each poll, and the slow node delays the answer. |

CPU time of `RpcMeter` and `LoadMeter` in a loop on one thread, with distinct blobs and 8,192 clients, including the closing of windows; three runs:

| Requests a second | ns per request | Allocated bytes per request | Share of a core |
|---|---|---|---|
| 100 | 415 to 470 | 338 | 0.005% |
| 700 | 213 to 315 | 132 | 0.02% |
| 10,000 | 50 to 65 | 22 | 0.06% |
| 100,000 | 13 to 25 | 3 | 0.25% |

Only a sampled request allocates. An operation costs a busy server about 13 µs, so a comparison of whole servers would not resolve this.
One HTTP client that counted 4,999, 4,388 and 6,139 reads a second was estimated at 4,966, 4,474 and 5,849, with a stated error of 1.7%; its
window and the ledger's differed by up to 2 s.
At 240 nodes, with 1,200 reads a second spread over the gateways and 10,000 user agents, a client and a blob with a tenth of the reads each ranked
first. In three windows the client had 115, 124 and 124 a second, estimated as 116, 124 and 123; the blob 110, 122 and 123, as 111, 122 and 119.

A full report has 6.9 KB up to 64 nodes, 1.9 KB at 240 and 1.0 KB at 1,000, so a member receives under 0.5 MB/s. Reports are separate from
heartbeats, which keeps them out of failure detection. At 1,000 nodes, a snapshot takes the member's loop under 1 ms, and the evaluation takes another
thread 45 to 120 ms, of which the health check is under half. Each request first paid that; now all requests of a second share it.

## Growth

The slope of the free space is wrong during any move, since copies are added long before the old ones are reclaimed. Each node therefore
counts its new copies and subtracts what it fetched for backfill and repair. The window is on the nodes, so it survives a member's restart.

## Thresholds and costs in release 0.2.0

`epochstore diagnostics` and `GET /v1/diagnostics` combine the reports that each node sends to every member every 2 s.

**Slow nodes** fail the check `NODE_SLOW`. Slow means over 4 times the median node's value, and over the minimum, for 8 s:

| Cause | Evidence | Minimum |
|---|---|---|
| `probes` | The round trip of a quarter of the peers' gossip probes. Two peers must agree, each of which reaches most other nodes promptly | 10 ms |
| `reads`, `writes` | The node's median service time for small blobs, at 2 requests a second or more | 50 ms |

The clients' p99 includes the wait in the node's socket. It is shown but names no node, since it also includes a slow client's own delay.
A node that is paused 80% of the time is named after 7 to 9 s (3 to 240 nodes on one machine, cycles of 0.1 to 5 s).

**Hot blobs and heavy clients** are estimated from samples of the last 10 s, and ranked by requests plus one per 16 KiB. At most 10 are listed,
and none with a standard error above a third, so even traffic may list none.

| Protocol | A client is an IP address and | One request is |
|---|---|---|
| `rpc` | Its process ID | An admitted message: a write counts at each replica, and a large blob for each chunk |
| `http` | Its `User-Agent`; behind a proxy, the address is the proxy's | A response. Only `/cas/` paths count for a blob |
| `grpc` | Its user agent | A call, or each blob of a batch |

Names are not authenticated. Sampling costs 13 to 25 ns of CPU per RPC at 100,000 requests a second, and under 0.03% of a core at 700
(a microbenchmark on AMD EPYC).
