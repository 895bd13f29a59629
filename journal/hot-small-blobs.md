# Hot small blobs

## Problem

The most popular blob of `fleet.json` has 14,000 reads/s. Separate clients share no reads and no packets, so its three replicas got over three times the
reads of other nodes. Most early failures of the run with 10,176 clients named one blob (`scale.md`).

## Options

| Option | Verdict |
|---|---|
| A cache of content in each client | Not built. It takes memory in every application, and benchmarks would stop measuring the servers |
| `ReportDownload`, as for large blobs | Not built. A client reads the blob about once a second, so a report a second spares the replica nothing |
| The cache of large blobs' chunks | Not built. It loads on another thread, over bulk connections, and takes a lock for each read |
| A hint in the replica's answer, and a cache in the request relay | Chosen. It reuses the demand meter, the ring of cache nodes, the replicas' kind of cache and `Relay` |

A replica gives the hint only while it serves 200 to 400 reads/s of the blob, so its load settles there, or at one read for each client and
30 s. It cannot see the whole demand, so the number of caches is a constant 64. Each reloads the blob every 5 s. A client accepts only
verified content from a cache, and asks the replicas after any other answer or its hedge delay.

## Measurements

24 machines, 1,000 TLS clients, 45,000 ops/s, of which 28,000 read one blob of 7 KB for 12 s. Three alternating runs; the new build also has the other
changes of the fourth series in `scale.md`. Latencies are those of the median second.

| | Before | After |
|---|---|---|
| Reads a second at the busiest node | 7,990; 8,217; 7,597 | 2,052; 1,953; 2,075 |
| GET p50, ms | 7; 8; 8 | 4; 4; 6 |
| GET p99, ms | 39; 40; 47 | 64; 19; 34 |
| The same in the normal load that followed | 18; 22; 18 | 52; 19; 32 |
| Failed | 0 | 0 |

**The old build did not collapse at twice the fleet's rate for one blob.** So that blob alone does not explain the run at 240 machines, where each replica had ten
times the connections.

`bench micro get` has few, busy instances: 4 KiB, 6 nodes on 6 cores, 256 in flight, 5 s, no ahead-of-time cache. It gave 468,000, 394,000 and 484,000 ops/s before, and
454,000, 403,000 and 374,000 while every client followed hints. That is noisy, but no gain. So a client above 5,000 reads/s now ignores hints, which was not timed again.

Still limited to three replicas: clients that read a blob only once, and Java clients of blobs from 64 KiB to 4 MiB.
