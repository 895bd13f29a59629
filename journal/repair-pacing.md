# Pacing repair under load

## Problem

The first second of the drain in `churn.json` had a GET p99 of 160 to 180 ms at any rate from 180,000 to 270,000 ops/s.
One epoch changed half of the partitions, and ten nodes began to fetch at full speed, in code that was not compiled yet.

The throttle did not react. It measured service times, which leave out the wait in the socket, and its slow start needed a
second without any fetch, which third copies never left.

## Options

One run each, on an otherwise idle 32-vCPU guest. Figures are the p99 of the drain's first second.

| Step | Ops/s | GET | PUT |
|---|---|---|---|
| Waves of 4 GiB; the rate starts at the budget | 270,000 | 166 ms | 287 ms |
| Waves of 24 MiB, a floor of 26 MiB/s, loop delay as a signal, compilers at low priority | 270,000 | 31 to 46 ms | 65 to 111 ms |
| The floor starts at 3 MiB/s and rises | 225,000 | 26 ms | 53 ms |
| Waves of 8 MiB | 270,000 | 16 ms | 41 ms |

## Choice

A wave is 16 MiB for each receiver, and at least 4 partitions. In a full cluster the second limit is the one that applies,
as it was before. Small waves also give a new, cold node its share of the requests gradually.

The floor rises by 2.5 MiB/s for each second of backlog, up to 96 MiB/s. A fixed floor cannot be both: an added node must
average 40 MB/s to finish in time at 450,000 ops/s, and ten nodes that start at that rate break the latency limit.
Pulls that follow a new map wait a random time of up to 100 ms. own-gains.md has the floor, this delay and the adaptive waves alone.

The cost is time. The drain took 6.5 s with large waves and takes about 40 s now, partly because it is still running when a
node is killed and then waits for that node. A second copy is restored at the full budget, and so is everything on a node
without clients.

## Waves on an idle cluster

Reports are committed twice a second, so waves of 16 MiB or 4 partitions left the disks of an idle cluster waiting.

A wave that follows the measured fetch rate was rejected without a run. It would grow under load too, as the floor rises, and its
2 s window is longer than a small drain. A switch between idle and busy would have a cliff. So the size is 4 s of the node's repair
budget, divided by 1 + r/2 for r requests a second on a node. From r = 510 it is `wave_size`, so the waves of `churn.json` do not change. A low
budget also keeps waves small, and a cancellation prompt.

Ten nodes with 1 MiB blobs, and two drains of 1.2 to 1.4 GB with each version: 261 and 240 MB/s before, and 948 and 1,126 after.
The newer version also had the pooled buffers of large-blobs.md. Bytes moved were 1.00 times the minimum in all four.

## The rules as built

Drains, restores and rebalancing run in waves: a node is ordered to fetch `wave_size` of data at a time, and at least 4
partitions. With few clients a wave is larger: 4 s of the node's repair budget, divided by 1 + r/2, where r is the mean
number of requests a second on a node. By default that is 4 GiB when idle, and `wave_size` from 510 requests a second.
Repair is ordered at once. So is the refill of an empty disk: above 256 times `wave_size`, the node keeps only as many partitions as each other node gets,
and the rest return in waves once they have three copies.

Each epoch costs the writes in progress a retry. The leader therefore commits sync reports at most twice a second. The report
of a release waits up to 5 s for such a commit, unless its node holds no blob anymore.

A node that serves clients starts to fetch at 3 MiB/s. It speeds up while its requests meet `repair_latency_target` and its
event loop runs on time. Otherwise it falls back to a floor, which rises by 2.5 MiB/s for each second of backlog, up to 96
MiB/s. While small writes miss that target and take twice as long as usual, the floor is lowered to as little as an eighth.
While pings to its sources take half of that target longer than usual, it fetches 70% of what arrives, and at least 3 MiB/s.
A node without clients, or one that restores a second copy, uses its whole budget.

After a plan's epoch the leader pauses for 0.5 ms per node, because every node pays for each epoch.
Decisions about health are spaced likewise. Sync reports make at most two epochs a second. While nodes refuse a write's retry
as stale too, the leader pauses after each of those epochs for twice the retry's time, and at most 3 s.

## Why added nodes filled at a third of the floor

In `churn.json` the new nodes copied 30 MB/s in memory and 16 MB/s on disk, and the drain missed the settle timeout. The guess was the cost of small blobs. **That was wrong**: an idle cluster on 4 CPUs drains 4 KiB blobs at 256 MB/s.
A log of the throttle's state showed four limits, each of which hid the next.

1. **Waves.** 16 MiB for each round of reports, 0.5 to 1 s, is those 30 and 16 MB/s. A wave now holds 3 s of its receiver's measured rate. That is the option rejected above, but it grows only after the throttle has let the rate grow.
   A fixed wave of 1 GiB instead raised the first window's GET p99 from 35 ms to 145 and 183.
2. **Pings that waited for a CPU** were taken for a full network. One late ping in a window cut the rate to 70% of what had arrived: 7 MB/s at a floor of 20, and 19 at 60. A queue now needs three late pings in a row.
   That alone still left 15 MB/s at a floor of 101, so the threshold also allows for twice the local loop's delay. The kernel's round-trip time would be exact, but includes the peer's delayed acknowledgments, and was not tried.
3. **The floor's slow rise**, 37 s to its end, and a tail criterion that a node's writes always miss on a busy disk. A node with a share s of an average node's reads (at least 0.25) now tolerates 1/s times the slow reads and loop delay, and
   its floor rises 1/s times as fast. Below s = 0.9 only its writes' mean counts, since two other members acknowledge them.
4. **Releases.** As partitions settled, their former holders had all three members read them again, at a floor that rose as fast as the fill's. Their floor now stays at 3 MiB/s on a node that fills, or verifies for a retire or a maintenance.

One node added to four, at 6,000 ops/s of the churn mix with TLS, 0.5 GB to copy, all on 4 CPUs of a busy guest. One run each, so only the large differences count:

| Variant | Data | Add (s) | Worst window's p99 (ms): GET; PUT |
|---|---|---|---|
| Before | Memory | 29.1 | 36; 54 |
| `wave_size=1GiB` | Memory | 41.2 (profiled); 28.9 | 183, 145; 379, 277 |
| Before | Disk | 40.9 | 43; 73 |
| 1, 3 and 4, and three pings | Disk | 21.4 | 27; 53 |
| Also the loop's delay | Disk | 19.4 | 35; 48 |

`churn.json` with TLS on an idle 32-core AMD EPYC guest, with all of that, one run each:

| Load | Drain; its retire; maintenance (s) | Worst window's p99 (ms): GET; PUT | Correct |
|---|---|---|---|
| 135,000 ops/s on disk | 29; 27; 14 | 16; 59 | Yes |
| 450,000 in memory (a busy host) | 65; unfinished; 19 | 84; 154 | **No** |

In memory, a new node's throttle was the limit in nearly every window, at 3 to 40 MB/s with a floor of 100. The waves no longer were: up to 65 partitions waited. So the backoffs for the disk and the network
had acted on a cluster that has neither limit. Both measure latencies that include the wait for a CPU. While the event loop runs late, they now leave three quarters of the floor.
**That last rule has a unit test, but has not been timed in `churn.json`.** By calculation the drain then takes about 30 s. Its price is that a node which lacks both CPU time and bandwidth fetches 72 MiB/s.

### The CPU time of a copied blob

An idle drain of 4 KiB blobs with TLS took 46 µs of the servers' CPU time for each blob on that guest, without the compilers. Loopback TCP, the cipher, one hash and one write would take about a third of that (estimated).

| Part | Share |
|---|---|
| Socket threads: TCP and TLS | 29% |
| Commit thread | 9% |
| Hash | 8% |
| The loops: listing, encoding and comparing the pages of all sources | 10% |
| The loops: the source's reads, one system call each | 5% |
| The loops: indexing, callbacks and the rest, none above 5% | 35% |

No part dominates, and three nodes at the floor cost about a tenth of the benchmark's cores, so nothing was changed. Pulling one source's log first would save two thirds of the pages.

## A full network

Service times and the loop's delay do not show a queue in the network, so the rate grew until 16 chunks stood in it. A node now pings its source
up to every 20 ms while it repairs under load. If most pings of a window are 5 ms above that source's shortest, the rate becomes a share of what arrived.
A share of the previous rate would compound for as long as the queue drains.

`SharedLinkTest` is a model: one first-in, first-out link, of which clients use a constant half.

| Share; growth for each window | 1 Gbit/s: use of the rest; clients' p99 delay | 10 Gbit/s |
|---|---|---|
| No backoff | 100%; 268 ms | 100%; 27 ms |
| 0.8; 1.05 | 93%; 18 ms | 94%; 15 ms |
| 0.7; 1.03 (chosen) | 88%; 15 ms | 89%; 9 ms |
| 0.6; 1.02 | 81%; 13 ms | 82%; 8 ms |

One chunk takes 8 ms at 1 Gbit/s, which bounds the gain. The use of a disk's or a processor's spare capacity was not measured.
