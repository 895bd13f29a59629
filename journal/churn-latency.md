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

Three more changes were measured only by their share of a profile, in runs that had the other two:

| Change | Share before; after (cores) |
|---|---|
| A generated class for each record's codec | Decoding 0.35; 0.29. It also ends the compiling of method handles on the loop at the first drain |
| Index tables grow by 512 entries a step, not 16 | Appending to the index 0.34; 0.21 |
| At most 1,024 third copies for a silent node; histograms without exceptions | No gain (own-gains.md) |

## Runs at 450,000 ops/s

The whole workload, one run each, with 9 client instances unless stated. "Pinned" gives each node's loop a CPU. "One group" puts all
servers in one scheduling group, so that a compiler's low priority counts across processes. "Eager" is `-XX:+AOTCompileEagerly`.

| Options | Host | Worst GET; PUT p99 (ms) | Second of the drain: GET; PUT |
|---|---|---|---|
| None | 4.8 CPUs withheld; new memory | Fell behind | 28; 72 |
| One group | 2.1 withheld | 43; 83 | 66; 114 |
| Eager | 5.9 withheld | 67; 109 | 23; 51 |
| One group, compilers at `SCHED_IDLE` | 3.0 withheld | 127; 342 | 16; 42 |
| None | Undisturbed | 10.05; 27.5 | 10; 31 |
| Pinned, one group, eager | Undisturbed | **6.2; 16.3: passes** | 8; 18 |
| The same, 12 instances | Slow disk; new memory | Fell behind | 12; 26 |
| Pinned, one group | Slow disk | 56; 934 | 8; 18 |
| Pinned, one group, eager | Slow disk | 11; 520 | 8; 18 |
| One group, eager | Slow disk | Fell behind | 8; 26 |
| Pinned, eager | Slow disk | 58; 987 | 8; 20 |
| Pinned, one group, 12 instances | Slow disk | 22; 836 | 10; 21 |

The disk was still fast at the drain, so the last column compares the options. Eager compiling gained nothing, and is experimental, so
it is off. Pinning took the drain's PUT p99 from 26 to 18 ms, and the benchmark now does it. One group was expected to matter when a server
restarts. Timed alone it did not, and it is removed (own-gains.md).

## Result

At `dd3fe61`, 315,000 ops/s passed in two of three runs, in alternation with `baseline`, which collapsed in all three. The third run
was correct, with a PUT p99 of 203 ms and a slower disk. One run at 450,000 ops/s, while the host withheld about 2 CPUs, was correct with
26 and 65 ms.

At `0ddd084`, the guest's memory was touched first (small-writes.md), and the runs recorded the disk. 315,000 ops/s passed in two of three, and the
host withheld 3.4 CPUs in the other. 382,500 passed once, and 450,000 never: each of its runs had seconds in which a disk write took 8 to 44 ms
instead of 0.3. In two runs without stolen time, at 382,500 and 450,000, the slow seconds were between 29 and 34, around the kill of the ledger's leader.
The disk was slower then too, and the two causes were not separated.
These are the runs at `0ddd084` and the next commits:

| Ops/s | Verdict | Worst window GET p99 (ms) | PUT p99 (ms) | Slowest (ms) | Failed operations | Worst 5 s of disk writes (ms each) |
|---|---|---|---|---|---|---|
| 315,000 | Passes; too slow†; passes | 5.8; 10.7; 5.1 | 17.9; 31.5; 16.1 | 72; 231; 43 | 0 | 0.8; 0.9; 0.6 |
| 382,500 | Too slow†; passes; too slow | 22.3; 9.7; 5.6 | 307; 22.7; 311 | 367; 150; 440 | 0 | 1.4; 0.6; 1.4 |
| 450,000 | Too slow; too slow; fails | 14.8; 64.8; 86 | 549; 975; 3,834 | 639; 1,294; 5,000 | 0; 0; 457 | 35; 7.7; 44 |
| 315,000 at `17b5068`, which lowers the compilers' priority later | Passes†; too slow | 7.6; 5.8 | 20.1; 116 | 50; 266 | 0 | 1.3; 3.0 |
| 315,000 at `52911cb` | Too slow; passes; too slow | 32.8; 6.0; 21.4 | 54.8; 17.9; 44.3 | 104; 62; 101 | 0 | Not recorded |
| 315,000, alternating with that row | Too slow in each | 7.9; 29.1; 5.8 | 210; 54.5; 230 | 274; 164; 336 | 0 | Not recorded |
| 315,000, tag `baseline` | Collapses (the second†) | 5,000 | 5,000 | Timeouts | 8.4; 21.3; 14.5 million | 4.0; 1.6; 1.5 |

In the three runs with a GET p99 over 20 ms at 315,000 ops/s, the host withheld 0.5 to 1.2 CPUs; a † marks more than 1.5.

At `0b64f0c`, 315,000 ops/s passed in none of three runs, and neither did 225,000, the one lower rate that had been chosen beforehand. Five of these six
runs had no stolen time, and missed only the PUT limit, mostly from second 20 or 29 on, while disk writes were ten times slower than before the repairs. 135,000 was
chosen after that, and passed three times on another guest, so it is not known to pass on the first. docs/performance.md has these runs. No earlier
commit ran on the same guest, so a regression is not ruled out; two earlier runs above were as slow.

Second 29 was slow in all three runs at 225,000, and in runs at both higher rates. That is 3 s after the dead node's retirement and before the leader's kill, so
the kill does not explain it. The cause was not found.

## No regression since `0ddd084`

`0ddd084`, which had passed at 315,000 ops/s, alternated with `66147fe` at 225,000 on one guest. The generator had only 8 CPUs, and builds ran on 8 others.

| Commit | Worst GET p99 (ms) | Worst PUT p99 (ms) | Server CPU (s) | CPUs withheld |
|---|---|---|---|---|
| `0ddd084` | 23.6; 18.9; 27.9 | 50; 46; 72 | 802; 739; 805 | 0.8; 0.4; 1.6 |
| `66147fe` | 23.9; 24.2; 29.4 | 58; 49; 71 | 799; 808; 802 | 0.9; 0.8; 1.1 |

All six were correct, and both commits miss the limits alike. So the lower passing rate comes from the guests, although a difference of 10% would not show here. The servers
used 13 of their 16 cores at half the rate for which they had needed as many before. Second 29 was not slower than its neighbors in any run, and the disk kept its high rate.

## The runs at `0b64f0c` and `9def3b5`

| Ops/s | Commit | Verdict | Worst window GET p99 (ms) | PUT p99 (ms) | Slowest (ms) | Failed operations | Worst 5 s of disk writes (ms each) |
|---|---|---|---|---|---|---|---|
| 135,000 | `9def3b5` | Passes† in each | 7.5; 7.9; 7.5 | 19.6; 20.4; 18.8 | 69; 61; 69 | 0 | 0.5; 1.0; 0.9 |
| 225,000 | `0b64f0c` | Too slow in each | 5.5; 5.5; 5.1 | 46; 49; 54 | 70; 76; 102 | 0 | 1.2; 1.0; 1.2 |
| 315,000 | `0b64f0c` | Too slow in each (the first†) | 13.8; 5.9; 6.2 | 449; 154; 165 | 520; 251; 206 | 0 | 13; 1.9; 2.2 |
| 450,000 | `0b64f0c` | Fails†; too slow; too slow | 477; 16.5; 9.2 | 4,719; 514; 492 | 5,000; 750; 557 | 47,143; 0; 0 | 36; 19; 2.1 |
| 315,000 | Tag `baseline` | Collapses in each | 5,000 | 5,000 | Timeouts | 10.5; 10.9; 9.6 million | 0.8; 0.8; 3.1 |

The two rows at 315,000 ops/s alternated. In the runs at 225,000 and 315,000 without a †, a disk write took 1 to 2 ms during the repairs instead of 0.1. The last run at 450,000
was slow from second 29 to 31 while writes took 0.2 ms.

## The headline figures at `6187301`

The guest of these runs was about half as fast as the earlier ones, for SeaweedFS too, and no rate passed on it. At 135,000 ops/s the servers used 12 cores, against 14 at 315,000.
About ten single seconds of each run were over a limit. Some follow an event, such as the drain at second 7, and in some the generator was late; they were not profiled.

Ceph ran last, while the host withheld 5 to 15 CPUs. Its medians were 15,300 GET/s, 10,100 for the mix, 3,440 PUT/s, and at 1 MiB 3,250 GET/s and 156 PUT/s. They would flatter
Epochstore, so the manual keeps the comparison of `0b64f0c`.

The 4 KiB mix then alternated with `0ddd084`, while the host withheld 6 to 13 CPUs: 179,000, 54,000 and 85,000 ops/s for the older commit, and 126,000, 88,000 and 75,000
for the newer. The order follows the withheld time, so this shows nothing about the commits. The client's restructuring into `HotRead` and `WriteSequence` thus has no timing of its own.

## The figures that the manual of release 0.1.0 gave

| Ops/s | Commit | Guest | Verdict | Worst window GET p99 (ms) | PUT p99 (ms) | Slowest (ms) | Failed operations |
|---|---|---|---|---|---|---|---|
| 315,000 | `6187301` | Slow | Too slow in each | 22; 29; 24 | 48; 65; 57 | 242; 750; 214 | 0 |
| 315,000 | Tag `baseline` | Slow | Collapses in each | 5,000 | 5,000 | Timeouts | 6.3; 7.2; 7.4 million |
| 135,000 | `6187301` | Slow | Too slow in each | 19; 15; 20 | 44; 33; 32 | 234; 139; 130 | 0 |
| 135,000 | `9def3b5` | Fast | Passes† in each | 7.5; 7.9; 7.5 | 19.6; 20.4; 18.8 | 69; 61; 69 | 0 |
| 450,000 | `0b64f0c` | Fast | Fails†; too slow; too slow | 477; 16.5; 9.2 | 4,719; 514; 492 | 5,000; 750; 557 | 47,143; 0; 0 |

The first two rows alternated. On the slow guest a soak test ran on 4 other CPUs, and the servers needed 44 µs an operation at 315,000 ops/s, against 28 on a fast one.
