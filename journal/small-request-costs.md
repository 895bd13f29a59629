# The costs of small requests with TLS

## Problem

`churn.json` with TLS in memory saturated the servers' 16 cores at 450,000 ops/s, and used 11 at 135,000. The guess was that wake-ups and packets cost most.

## Where the time goes

`bench/scripts/profile-cpu` on an otherwise idle 32-vCPU guest (AMD EPYC, Zen 3), with the servers on 16 and the generator on the others. Commit `027a5e2b`, one run for each
column, in cores. The steady runs have no events.

| Threads, and parts of the loops | 135,000 steady | 450,000 steady | 450,000 with events |
|---|---|---|---|
| Replica loops | 7.4 | 9.8 | 8.7 |
| ... sending TCP, with the receiver's wake-up | 1.75 | 2.07 | 1.43 |
| ... TLS | 1.07 | 1.27 | 1.06 |
| ... receiving TCP, Netty and `epoll` | 1.5 | 1.2 | 1.2 |
| ... index | 0.32 | 0.83 | 0.95 |
| ... encoding, decoding and dispatch | 0.67 | 1.21 | 1.07 |
| ... majority probes | 0.86 | 0.67 | 0.56 |
| ... reads, with the cache and the files | 0.34 | 0.87 | 0.75 |
| ... writes, with SHA-256 | 0.37 | 0.87 | 0.81 |
| ... hand-offs and results of verifications | 0.37 | 0.45 | 0.33 |
| Read pool, which verifies duplicates | 1.1 | 1.6 | 1.8 |
| Commit threads | 0.4 | 2.0, or 0.5 in memory that the guest has used before | 1.8 |
| Ledger's loops | 0.9 | 0.6 | 0.5 |
| Compilers | 0.6 | 0.5 | 1.3 |
| Socket threads | 0.2 | 0.4 | 0.6 |
| Generator's loops | 4.7 | 9.1 | 9.3 |
| GET p99 of the windows (ms) | 3 | 8 to 13 | 24 to 114 |

A packet and its answer cost a node about 45 µs, by the run at 135,000. No Java method has over 3% of a loop's samples. All copies of the content together have 7%, and lending
the buffers of reads would remove a fifth of those, so it was not built. A young collection takes 2.5 ms, mostly cache misses on dirty cards and survivors.

## Attempts

| Attempt | Its own result |
|---|---|
| `poll_interval=1ms` | No change at 450,000: the loops took 10.5 cores, and already read several sockets in each iteration |
| A busy client holds its first requests for up to 1.5 ms after a connection's last packet, and a node its acknowledgments for 2.5 ms. In the commit "Let a busy loop's small frames wait for others" | 3 nodes at 37,500 ops/s: 19,300 TCP segments a second instead of 29,200, and 19% less time in the client's loops. At 450,000: the replica loops took about 9 cores instead of 10, half of that by the batched verification of duplicates in the same build. But the steady GET p99 was 11 ms instead of 8 to 10. Removed for requests, since latency is the limit that is missed |
| A busy node's acknowledgments wait for up to 1.5 ms after a connection's last packet (`FlushScheduler`). It answers each connection before it reads the next. Misses [share their ledger reads](shared-epoch-reads.md) | Kept. Timed only together, below |

`OpenLoopDetector` keeps the acknowledgments from waiting while callers wait for them, and a loop with under 24,000 requests a second delays nothing.

Three nodes and three members on 3 CPUs of a busy guest, with TLS, alternating. Latencies are the median second's.

| | Before | After |
|---|---|---|
| The churn mix at 37,500 ops/s: GET p99 (ms) | 9.3; 9.6; 6.6 | 8.7; 8.8; 7.2 |
| Its nodes' CPU time (µs/op) | 47; 49; 45 | 48; 46; 48 |
| 20,000 misses a second: nodes' CPU time (µs/op) | 70; 69 | 60; 57 |
| The ledger's (µs/op) | 45; 41 | 30; 34 |

Misses cost a sixth less. The mix shows no difference beyond the noise there, where six JVMs share three CPUs.

## With the events

Commit `b55bff23`, which also has batched verification of duplicates, faster fills, partition epochs and new training. The 32-vCPU guest, one run each. CPU figures are cores.

| Ops/s | Worst GET; PUT p99 (ms) | Quiet second | Correct | Drain (s) | Loops; their wait for a CPU | Compilers | Ledger | Commit threads | Others |
|---|---|---|---|---|---|---|---|---|---|
| 450,000 | 32; 57 | 7; 13 | No: the retire of the drained nodes was unfinished | 61 | 10.4; 3.2 | 0.4 to 2.4 | 1.4 | 0.6, or 2.1 in new memory | 1.5 to 2.5 |
| 315,000 | 25; 47 | 4; 9 | Yes | 57 | 9.5; 3.8 | 0.6 to 2.6 | 1.5 | 0.5, or 1.7 | 1.2 to 2.9 |
| 315,000 without events, for 20 s | 8.1; 15.2 | | Yes | | 10.0; 1.6 | 0.7 | 1.3 | 1.6 in new memory | 1.4 |
| 225,000 | 11.6; 26.0 | 4; 9 | Yes | 24 | 9.6; 1.0 to 3.9 | 0.5 to 2.5 | 1.6 | 0.5 | 1.1 to 3.2 |

| Event, at 315,000 ops/s | That second's GET p99 (ms), against 4 | Cause |
|---|---|---|
| Pause | 4 | |
| Drain | 18 | The first placement change: compilers take 2 cores, and the loops run interpreted code. It was 106 ms at 450,000 before partition epochs and the new training, and is now 33 |
| Add, until the nodes are full | 9 to 15 | The three new loops, their compilers and the transfers fill the 16 cores |
| 4 s after the first retire; kill of the leader; maintenance | 39; 15 to 20; 22 | Not profiled apart |

**The loops take 10 cores at all three rates.** A loop with less to do wakes more often and sends smaller packets, so a lower cost for each request frees no CPU for the events.
Once the cores are full, a young collection takes 8 ms at p90 and 25 to 33 at p99, instead of 3 and 5.

## Attempts to free CPUs for the events

Three more runs at 315,000 ops/s, of `d4159971` with the paced probes of [majority-check](majority-check.md), and with each node's collector on its loop's CPU (`LoopPinner`). The host
was busy, so they decide nothing about latency. No answer was wrong.

| Variant | CPUs withheld | Worst GET; PUT p99 (ms) | Loops; ledger (cores), seconds 0 to 6 | Collections: p90; p99 (ms) |
|---|---|---|---|---|
| No other change | 3.1 | 186; 235. A retire was unfinished | 9.3; 1.0 | 9.4; 32 |
| Clients hold their requests | 4.4 | Overloaded from second 17, with 2.8 million shed or failed operations | 9.7; 1.1 | 15; 46 |
| `poll_interval=1ms` | 0.5 | 31; 53 | 9.5; 1.0 | 6.5; 13 |

Neither kind of batching lowered the loops' time, which contradicts the 45 µs for each packet. Why is not known. Paced probes saved the ledger 0.3 cores before the first drain, and nothing
after it, so they stay reverted. The collector keeps its loop's CPU, as on a machine of its own; only the last run suggests a gain.

A closed loop of the 4 KiB mix with 64 callers on 3 CPUs lost nothing by the kept changes: the last run of each cluster had 60,700 and 57,700 ops/s before, and 61,600 and 62,600 after.

## Why the loops take 10 cores at any rate

**The number of packets does not depend on the rate.** Each client instance sends to each node on every tick of 1 ms. The whole benchmark has 201,000 TCP segments a second at 135,000 ops/s, 202,000 at 225,000 and 230,000 at 315,000,
and its loops take 8.2, 8.8 and 9.6 cores. That is 8 µs for each further operation, on top of 7 cores, or 70 µs for each packet and its answer, with the wake-ups and the refilling of the CPU's caches.
Nothing spins. Once a loop waits for a CPU, it reads several packets at once and becomes cheaper, which is why pacing showed no gain in saturated runs. The guests have no cycle or instruction counters.

The rig for the next table is 5 nodes, one more that is added, and 3 members on 6 CPUs of a shared guest, with 4 client instances on 4 more. Each node has its load of 225,000 ops/s.
Whole runs there differ by a factor of two, so the variants alternated every 3 s within one steady run. Each row includes the second.

| Variant | Segments a second | Loops; clients (cores) | GET p50; p99 (ms) | PUT p99 | Kept |
|---|---|---|---|---|---|
| Before | 60,600 | 3.39; 2.48 | 1.2; 3.8 | 7.6 | |
| Acknowledgments wait from 8,000 requests a second, instead of 24,000 | 55,100 | 3.32; 2.39 | 1.1; 3.4 | 7.3 | Yes |
| A client's requests wait until 0.8 ms after the connection's last packet | 45,300 | 3.21; 2.28 | 1.1; 3.6 | 7.5 | Only for requests that a response has caused |
| The same with 1.6 ms | 32,400 | 2.81; 2.02 | 1.8; 4.9 | 8.8 | No |
| `poll_interval=1ms` | 51,900 | 2.93; 2.30 | 1.5; 4.6 | 8.7 | No |

With ticks, the third row delays only the second round of misses. Callers without ticks would have every request delayed, hence the restriction. The table's runs also halved the frame rate from which a connection waits; that was not kept.
A closed loop of the 4 KiB mix lost nothing by it: 55,800 against 46,900 ops/s with 64 callers, and 124,500 against 123,900 with 512, in the last run of one cluster each.
The last two rows are a real trade of 1.2 ms for an eighth of the loops' time. Beside three busy processes they raised the p99 by 1.8 ms each, and by 3 together. Netty's pooled allocator changed nothing.

**Cold code decides the tail more than the packets do.** After a warm-up of 50 s instead of 10, the rig had a steady p99 of 4; 8 ms at the load of 315,000 ops/s instead of about 10; 18, and its compilers took 0.08 cores instead of 0.9.
See also [probe-costs](probe-costs.md), [thread-priorities](thread-priorities.md) and [misses-during-epochs](misses-during-epochs.md).

## Where the time goes now

The whole benchmark on an idle 32-core guest, with those changes and the compilation policy of the same day. One run each; all were correct, and **none passed**. CPU figures are mean cores.

| Ops/s | Worst GET; PUT p99 (ms) | Loops; their wait | Compilers | Ledger | Commit threads | Read threads | Socket threads | Verification and others | Drain (s) |
|---|---|---|---|---|---|---|---|---|---|
| 135,000 on disk | 23.8; 99.8 | 8.2; 2.7 | 1.7 | 1.1 | 1.3 | 0.8 | 0.4 | 0.8 | 34 |
| 225,000 | 14.5; 27.4 | 8.8; 2.0 | 1.8 | 1.0 | 0.9 | 0.6 | 0.6 | 1.0 | 24 |
| 315,000 | 22.9; 55.8 | 9.6; 2.2 | 1.7 | 1.1 | 0.8 | 0.6 | 0.6 | 0.8 | 33 |

The loops' wait and the ledger's time are a quarter lower, but **the worst windows are no better than before**, within the spread of single runs on different guests.

Two later runs at 225,000 ops/s were on a busy host. With the defaults, the worst window had 14.5; 39.9 ms. With `poll_interval=1ms`, the loops took 8.0 cores instead of 9.0, but the host withheld more CPU time, so its 25; 48 ms decide nothing.
**The slowest operation of each took just over 1 s**, which is a limit too, against 140 ms in the table's run. The cause was [found later](bugs/skipped-copy-delays-write-for-a-second.md).

## What stands in the way

1. **Large epochs decide the worst window.** Most seconds of the run at 225,000 ops/s have a GET p99 of 3 to 10 ms, but those of the drain, the maintenance, the resume and probably the dead node's substitution have 16 to 24.
   In the rig, adopting the maintenance's map took each loop about 20 ms, all at once and in cold code: validation, `PartitionSync.update`, `MaintenanceVerifier` and `EntryPlacement`, none above a fifth. To try: spreading the changed
   partitions over several iterations of the loop. Letting the verification's throttle rise over 3 s changed nothing (115; 334 ms in that second of the rig, against 83; 173), and was removed.
2. **The compilers take 2.5 cores while the new nodes fill**, and 1.7 over the run. A node's optimizing compiler has had 6 s when the timed load begins, and 10 s at its end.
3. **Packets take 7 cores at any rate**, and fewer packets cost latency.
4. **On disk the PUT p99 is 30 to 55 ms from the add to the end of the fill.** The commit threads ran 1.3 cores and waited 2.2 for a CPU; their short time slice came after that run. The device was not sampled.
5. The index takes 0.9 cores at 315,000 ops/s, spread over reads (30%), writes (30%), existence checks and sync, with two misses of the cache and TLB in each lookup. It was not changed.
6. A node collects its young generation every 0.4 to 0.5 s for 4 ms, and 9 at p90. That is 1% of its time, and so at the p99.

The generator's loops are 80% busy at 450,000 ops/s, so 900,000 also needs a client that is twice as cheap.
