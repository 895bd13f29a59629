# Changes that were timed alone afterwards

## Problem

Several changes for speed had been measured only in groups, or not at all. Here each is taken out of the finished code by itself, on
32-vCPU guests without other work. Each cell has three runs, in alternation with the other rows.

## Under a short churn

The mix of `churn.json` at 315,000 ops/s for 13 s, on 16 cores, with a pause, a drain, three additions, a kill and a restart. No operation
failed. The runs ended without waiting for the drain. Rows that change nothing show the noise: about 2% of the CPU, 1 ms for GET and 4 ms for PUT.

| Variant | Node CPU (s) | Worst GET p99 (ms) | Worst PUT p99 (ms) | The change's own gain |
|---|---|---|---|---|
| Unchanged | 142.0\*; 141.6; 142.5 | 16.9\*; 5.4; 5.6 | 33.3\*; 14.8; 15.4 | |
| No pacing of syncs | 151.4; 152.7; 154.6 | 5.6; 51.2; 17.4 | 16.6; 57.3; 22.7 | 7% of the CPU, 8% of the disk's bytes, and two spikes during the pause |
| No pacing of probes | 146.7; 148.5; 148.5 | 5.7; 6.2; 5.9 | 16.1; 18.7; 20.7 | 4% of the CPU, and 22% of the ledger's |
| No ahead-of-time cache | 156.9; 155.7; 155.4 | 8.9; 8.8; 7.3 | 26.6; 25.7; 20.9 | 9% of the CPU, 3 ms and 10 ms |
| Compilers at normal priority | 140.1; 136.4; 143.9 | 8.0; 10.0; 10.6 | 24.2; 32.5; 29.2 | 4 ms and 14 ms |
| The repair floor starts at 40 MiB/s | 145.7; 149.7; 153.1 | 7.9; 8.8; 9.9 | 20.7; 21.4; 23.0 | 3 ms and 6 ms, for a slower repair |
| No random delay of pulls | 143.1; 146.1; 144.6 | 6.0; 6.6; 6.3 | 17.0; 18.4; 17.4 | Small. At the drain, GET p99 was 10 to 12 ms instead of 7 to 9 |
| Codecs from method handles | 149.2; 145.1; 145.3 | 6.6; 6.9; 6.3 | 17.2; 18.3; 17.9 | 2% of the CPU and 1 ms: at the edge of the noise, in all three runs |
| A rehash step of 16 | 148.9; 146.0; 144.8 | 6.5; 6.1; 6.0 | 17.7; 19.7; 15.2 | 2% of the CPU: the same |
| Packed histograms | 148.6\*; 142.3; 144.1 | 7.8\*; 5.8; 5.5 | 21.2\*; 15.7; 14.8 | None. The plain class is no more code, and stays |
| 4,096 third copies for a silent node | 143.6; 141.6; 144.7 | 5.8; 5.2; 5.9 | 18.8; 14.4; 20.2 | None. The limit is needed anyway, and the lower one holds less memory |
| 256 malloc arenas | 148.5; 143.0; 142.4 | 6.6; 5.9; 5.9 | 17.7; 15.9; 18.0 | No gain and no cost. It bounds memory (soak.md) |
| A scheduling group for each server | 143.4; 145.8; 146.8 | 5.3; 5.5; 5.6 | 15.7; 16.6; 19.2 | None. **The single group is removed** |
| An inlining depth of 15 | 148.1\*; 142.1; 139.3 | 6.9\*; 5.9; 5.5 | 18.9\*; 15.9; 16.5 | None. **The depth of 6 is removed**; see below |

\* The host withheld 0.9 to 2.7 CPUs. In the other runs it was 0.3 or less.

## In microbenchmarks

| Change | Measure | With it | Without |
|---|---|---|---|
| The client's hashing queue | 2 GiB download from memory (MB/s) | 1,344; 1,276; 1,299 | 1,010; 993; 967 |
| Adaptive waves | Idle drain among 10 nodes (MB/s) | 838; 805; 807 | 230; 219; 240 |
| Not fetching an expected blob | 1 MiB PUT/s | 700; 647; 731 | 663; 648; 684 |
| The same, on another guest | | 801; 829; 795 | 737; 761; 742 |
| 4 malloc arenas | 1 MiB PUT/s | 700; 647; 731 | 539; 605; 725 |
| The same, on another guest | | 801; 829; 795 | 688; 786; 676 |

On the second guest the variants always ran in the same order, so a filling write cache may account for some of the difference.

## Existence checks

They had fallen from 7.2 to 4.9 million digests a second. The first suspect, the generator's new collector, was innocent: a commit from before
it was as slow (5.0, 5.7 and 5.1 million). The six nodes' loops were saturated, and three quarters of their samples were in the index. The compiler's log showed why:
a depth of 6 ends inside the JDK's accessors of a memory segment, so each word of the index cost several calls.

| Servers' options | Million digests/s |
|---|---|
| Less inlining, as before | 4.9; 5.8; 5.5 |
| Commands to inline those accessors | 6.0; 5.8; 5.5 |
| The default depth, with the smaller size limits (chosen) | 6.5; 7.4; 6.4 |
| All defaults, which compile for longer (churn-latency.md) | 7.2; 6.6; 7.4 |

Reading the index's first slabs as plain arrays, so that a segment access sees only one kind of memory, gained nothing in a test of lookups alone.

## Large blobs

The variants were switched between the runs of one cluster, on an idle guest. The writes went to `/dev/shm`, to keep the disk's two rates out of it.

| Change | Measure | With it | Without | Its own gain |
|---|---|---|---|---|
| No second copy of a one-chunk read | 1 MiB GET/s | 8,750; 9,072; 8,988 | 6,647; 7,183; 6,776 | 33%, and 0.4 ms of the client's CPU |
| The nodes' hashing queue, against tasks of three chunks | Upload (MB/s) | 742; 704; 723 | 749; 775; 785 | None, and perhaps a loss of 7% while the writer was the limit. It stays, since the client needs the same class |
| The three uploads share their chunks | Upload (MB/s) | 742; 704; 723 | 734; 696; 725 | None. **It is removed** in `c0a5552` |
| The same | The client's CPU for a 1 MiB PUT (ms) | 4.0; 4.2; 4.0 | 4.0; 4.1; 3.9 | |
| The same, on 5 CPUs of a busy guest | CPU of `epochstore put` for a 1 GiB file (s) | 11.1; 10.3; 9.4 | 8.6; 9.7; 10.4 | |
| `madvise` of idle buffers, with 3.5 s of idle time before each run | 1 MiB PUT/s | 1,219; 1,156; 1,171 | 1,203; 1,218; 1,138 | No gain and no cost. It bounds memory (soak.md) |
| The same | Server CPU (ms) | 8.6; 8.8; 8.7 | 8.5; 8.4; 8.8 | |

With shared chunks, the profile of a stream still showed the cost of generating the content three times. The likely reason is that the uploads
soon drift apart by more than the 8 chunks that were kept. large-blobs.md has the upload's later changes, each with its own gain.

## Eight reads from a socket instead of one

The change is for overloaded nodes (restart-overload.md), so the question here was its cost. The limit was switched between the runs of one
cluster, with the data in `/dev/shm`. The noise is larger than any difference.

| Measure | Machine | 8 reads | 1 read |
|---|---|---|---|
| 1 MiB PUT/s | An idle guest | 1,266; 1,292; 1,477 | 1,288; 1,423; 1,473 |
| 1 MiB GET/s | The same, while the host withheld 7 to 9 CPUs | 5,954; 6,599; 5,794 | 6,629; 5,494; 6,683 |
| Upload (MB/s) | The same, 2.5 to 4 CPUs | 309; 311; 373 | 326; 367; 480 |
| 4 KiB mix (ops/s) | The same, 14 to 17 CPUs | 97,700; 97,100; 53,500 | 69,400; 53,200; 48,100 |
| 1 MiB PUT/s | 5 CPUs of a busy guest | 440; 367; 274 | 422; 359; 292 |
| 1 MiB GET/s | The same | 1,538; 1,543; 1,712 | 1,441; 1,695; 1,617 |
| Upload (MB/s) | The same | 507; 444; 409 | 475; 456; 449 |
| 4 KiB mix (ops/s) | The same | 39,500; 38,600; 49,800 | 49,100; 34,800; 72,700 |

## The training's load

The short churn again, on another guest, with a cache trained in each way:

| Training | Node CPU (s) | Ledger CPU (s) | Worst GET p99 (ms) | Worst PUT p99 (ms) |
|---|---|---|---|---|
| The open loop and the gateway's load (`552d753`, present) | 144.2; 144.6; 140.0 | 12.6; 12.5; 12.1 | 6.7; 6.7; 6.6 | 22.8; 21.5; 20.6 |
| The open loop and the closed loop (`13e139a`) | 141.5; 137.7; 143.5 | 12.7; 12.5; 12.6 | 7.3; 6.5; 8.4 | 22.4; 22.3; 25.0 |
| Only the sparse closed loop | 142.6; 136.7; 142.3 | 13.9; 12.8; 13.4 | 10.0; 6.1; 6.9 | 27.3; 18.6; 23.6 |

The dense load's fewer deoptimizations (churn-latency.md) show only in the ledger's CPU, by 7%. The rest is within the noise. The present
load stays, since it reuses the generator instead of a second closed loop.

## The backoff of a failed request

`churn.json`'s mix at 40,000 ops/s for 25 s, with all 8 nodes killed at 3 s and restarted at 4 s. The servers had 3 CPUs of a busy guest and no ahead-of-time cache, so
the cluster did not recover within the run in either variant. In the third pair the host also withheld CPU time.

| Failed requests keep their slots for | Read failovers, thousands | Write retries, thousands | Generator CPU (s) | Goodput (ops/s) |
|---|---|---|---|---|
| 50 ms | 65; 47; 27 | 82; 62; 59 | 45; 43; 48 | 8,800; 5,900; 95 |
| No time | 3,788; 1,295; 1,209 | 684; 119; 95 | 50; 50; 49 | 10,100; 1,900; 88 |

It saves 96 to 98% of the failovers. No gain in goodput is shown. restart-overload.md has the gain of accepting all queued connections.

## Not isolated

**The first changes for 1,000 nodes** (scale.md) need that many nodes for each run, and were not repeated.

**Fixes 2 to 4 of restart-overload.md** each remove a timeout, and were judged by that. Fixes 2 and 4 have a test that fails without them, and the cost of fix 3 is above.
