# Small requests beside bulk transfers

## Problem

Beside transfers at full speed, small requests missed their p99 target (twice the baseline, or 5 ms), and PUTs reached 387 ms. They wait
for the disk and for a CPU.

All figures are from KVM guests with 8 AMD EPYC vCPUs and one virtio disk. Unless stated, 3 nodes with TLS shared 2 CPUs. The hosts
withheld CPU time, up to 55% of what the servers used. The cluster runs in the tables below lost at most 4%, unless stated.

## The disk

A C program ran three threads that append and sync 4 KiB every 4 ms, beside direct writers. One run of 3 s each:

| Writers | Write | Sync every | MB/s | p99 of the small write (ms) |
|---|---|---|---|---|
| 0 | | | | 3.7 |
| 12, as three nodes had | 2 MiB | 32 MiB | 1,520; 1,367 | 76; 84 |
| 12 | 2 MiB | 6 MiB | 1,390 | 72 |
| 3 | 2 MiB | 6 MiB | 2,160 | 9.7 |
| 3 | 1 MiB | 32 MiB | 1,794 | 8.6 |
| **3** | **1 MiB** | **1 MiB** | 1,297 | 4.9 |
| 3 | 256 KiB | 256 KiB | 794 | 4.0 |
| 3, idle half of the time | 1 MiB | 1 MiB | 598 | 4.6 |

The queue depth matters far more than the rate. So `UploadScheduler` gives a store the row in bold while it has small writes.
`UploadPacer` stays for a disk that is slow even then.

In a cluster the gain is small and uncertain, probably because the CPUs limited the uploads first. The 387 ms did not recur in the old version either.
This is `bench overload bulk --protocol native --server-cpus 0-3 --warmup 6 --window 3`, alternating, with 3 to 11% withheld. "Before" also lacks
other changes of the same day, so the scheduler was not timed alone.

| Beside uploads | Before | After | Before, second guest | After |
|---|---|---|---|---|
| Small PUT p99 (ms) | 25; 22; 28 | 22; 20; 21 | 22; 33; 24 | 31; 16; 80 |
| Uploads completed | 55; 80; 67 | 88; 92; 84 | 40; 67; 111 | 46; 103; 105 |

## The CPUs

The first guess was that shorter slices or lower priorities would do. The policies were switched every 3 s within one cluster. GET/PUT p99
in ms beside native downloads:

| Policy | Each server in its own session | All in one session, on another guest |
|---|---|---|
| Bulk threads at nice 10 (default) | 7.0/22; 6.5/20; 6.3/15; 9.8/25 | 4.9/13; 4.9/11 |
| And a slice of 300 µs for the other threads | 9.5/21; 7.3/16; 7.4/17; 7.3/16 | 5.3/13; 5.0/9.7 |
| That slice, and `SCHED_BATCH` (at nice 19 on the right) | 7.6/20; 8.3/18; 10/19; 8.8/19 | 5.8/12; 5.2/9.8 |
| That slice, and `SCHED_IDLE` | 6.1/15; 6.5/15; 8.0/19; 14/35 | 4.7/8.3; 4.7/8.0 |

Linux shares the CPUs equally among sessions, and a priority counts only within one. The nodes' units now share a systemd slice, which was not
measured, and a benchmark's servers share a session. A repetition of the right column with 6% withheld varied too much to show anything.

`bench overload bulk --protocol http`, alternating. "Before" also lacks other changes of the same day:

| | Before | One group, and the scheduler (default) | And `SCHED_IDLE` |
|---|---|---|---|
| Baseline | 1.4/3.6; 2.8/6.2; 3.2/7.2 | 2.2/5.5; 2.2/6.3; 1.3/4.2 | 3.6/7.9; 1.4/3.7; 2.4/5.8 |
| Beside downloads | 6.7/14; 10/18; 9.3/17 | 10/17; 6.6/16; 8.9/18 | **3.6/6.8; 3.0/6.6; 3.6/8.5** |
| Beside uploads | 13/26; 16/30; 12/23 | 9.4/21; 10/22; 15/28 | 7.2/16; 9.9/18; 6.0/15 |
| Downloads completed | 208; 170; 178 | 190; 199; 179 | 188; 188; 172 |
| Uploads completed | 31; 29; 33 | 33; 34; 35 | 27; 24; 29 |

One group alone gains nothing measurable here. In the native series 21 to 39% was withheld: the baselines were 8/21 to 15/38, and the variants overlapped.

Only `SCHED_IDLE` meets the target, and only beside downloads. **It is not the default**, but the switch `-Depochstore.bulk.idle=true`: with one busy
loop on each CPU, 1 MiB PUTs fell from 52, 62 and 53 a second to 0.6, 2.3 and 4.0, and some timed out.

Pacing the responses to large reads by the loop's delay was not built. A host that withholds CPU time would look like contention, and throttle an idle node.

## What remains

These are profiles of the nodes before the changes above, in % of their CPU time. No remedy was tried for them.

| Load | Compilers | Hashing threads | Socket threads | Replica's loop | Disk writers | Gateway |
|---|---|---|---|---|---|---|
| A native burst of 500 uploads | 22 | 18 | 26 | 19 | 12 | |
| A burst of 300 over HTTPS | 18 | 14 | 14 | 11 | 9 | 30, of which the spool is 4 |
| 1 MiB PUTs, 6 nodes on 4 CPUs, no TLS | 30 | 25 | 12 | 16 | 13 | |
| 1,000 slow native clients | 11 | | 13 | 55 | 12 | |

- **A burst runs on cold code**, and its reference afterwards does not. One cluster saved 60 and 101 MB/s before the burst, 148 in it, and 204 after
  it, with the CPUs saturated. So the disk's write cache, which was suspected, does not explain the difference.
- **So do 1 MiB PUTs.** Consecutive runs, partly under the profiler, cost 14.9, 13.8, 10.3 and 9.1 ms each. The copy to an aligned buffer is 4% and the CRC32C 2%. Receiving into
  aligned buffers would need another record format, since a direct write needs the alignment of the record's offset, which is unknown at that time.
- **`large.json` misses its limits while data moves.** With TLS on 5 CPUs, 300 ops/s and half of the preload, the first window had 3.9/11 natively and
  3.8/5.2 over HTTPS. The worst had 28/64 and 249/287, during the drain and the addition. One run each; no operation failed.

## On an idle guest with 32 vCPUs

One run each of `bench overload bulk`, GET/PUT p99 in ms. The host withheld up to 6% of the CPU time.

| Servers | Baseline | Beside downloads | Beside uploads |
|---|---|---|---|
| Native, 4 CPUs | 1.1/2.8 | 4.9/13.7 | 4.9/16.0 |
| ... with `SCHED_IDLE` | 0.7/2.0 | 3.0/6.6 | 3.0/24.3 |
| Native, 16 CPUs | 0.6/2.0 | 2.7/7.9 | 2.4/40.5 |
| HTTPS, 4 CPUs | 1.5/2.7 | 3.3/5.3 | 3.2/7.1 |
| ... with `SCHED_IDLE` | 2.1/4.8 | 3.1/5.0 | 3.2/8.3 |

GETs meet the target. More CPUs make PUTs beside uploads slower, not faster, which points to the one disk, written at about 1.5 GB/s. A lower threshold for
`UploadPacer` was not tried: a node always has small writes, so any jitter of its disk would then hold uploads at the pacer's floor.

A burst of uploads reached 83% of the best rate natively, and 65% over HTTPS. There the spool is a fourth copy on the same disk, which would allow 75% if the disk is
the limit. Leaving the bodies in their sockets until memory is free would avoid it, but lets slow clients delay others again, and is not built.

## Two causes that were missed

The conclusion that the disk is the limit **was wrong**. With the data in memory, small PUTs beside uploads had a p99 of 1.9 ms, so the disk was involved. But the C program
gave 3.2 to 3.6 ms on it at 1.4 GB/s, where the cluster had 16. A trace of a node's system calls then showed four upload writes at once. A starting write
scheduled its successor before `UploadScheduler` had counted it, so the uploads never took turns. The unit test's writes had no successors.

The second cause is the scheduler's tick of 4 ms. A thread that does not preempt a bulk thread when it wakes waits until then. In a C program, a message passed
through six threads while nine at nice 10 saturated 4 CPUs, with one run of 1.2 s each:

| Bulk threads | p99 (ms) | Their CPUs beside four busy loops, roughly |
|---|---|---|
| Nice 10 | 2.8 | 1.5 |
| ... and a slice of 300 µs for the others | 2.3 | 1.1 |
| ... with `SCHED_BATCH` and a slice of 100 µs; of 20 ms | 4.0; 3.3 | 1.3; 1.0 |
| `SCHED_IDLE` | 0.8 | 0.55 |
| **Nice 10, and `sched_yield` every 200 µs** | 0.7 | 0.7 |

`bench overload bulk --protocol native --window 3` with a short warm-up, on 4 of 32 vCPUs. One run each, GET/PUT p99 in ms:

| Servers | Baseline | Beside downloads | Beside uploads | Uploads completed | CPUs withheld |
|---|---|---|---|---|---|
| Before | 0.5/1.9 | 2.3/3.5 | 2.6/15.7 | 118 | 0 |
| Yielding | 1.1/2.5 | 3.0/7.0 | 2.8/17.3 | 110 | 0.24 |
| Yielding, with `--window 2`, and traced during the uploads | 0.7/1.8 | 1.5/2.8 | 3.0/15.7 | | 0.01 |
| **Yielding, and uploads take turns** | 0.5/1.7 | 1.1/2.5 | 1.5/4.6 | 96 | 0.02 |

Yielding gains about 1 ms beside downloads, judged by the undisturbed runs, which is less than a busy host costs. Its price is about half of the transfers' share
of CPUs that other work saturates. The turns gain 11 ms for a fifth of the upload rate, and only while a store has small writes.
Direct writes of 256 KiB with a sync after each MiB gave the C program 2.0 ms at the same rate; the store does not use them yet.

**The 4.6 ms did not repeat.** On another guest, `128b8be` had 12.7, 28.5 and 17.2 ms beside uploads, over 10 s instead of 6. Those runs wrote more than that disk takes at its higher
rate, which is the likely cause. The old scheduler did not run beside them.
