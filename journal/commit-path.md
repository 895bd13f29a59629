# What delays a commit

## Problem

With all nodes on one disk, `churn.json` missed its PUT p99 of 25 ms at 315,000 ops/s (58 to 156 ms) and at 450,000 (about 550 ms).

All figures here are from one guest with 8 AMD EPYC vCPUs, and ext4 without a journal, mounted with `discard`. It returns freed memory to its host,
which withheld 0.3 to 1.9 CPUs. It cannot run `churn.json` at those rates, so the cluster runs are smaller. Variants alternated, and every run was correct.

## The disk alone

`bench disk` made the writes of 450,000 ops/s for 28 s, after a preload of 100,000 blobs. Its worst window had a PUT p99 of **100 ms**, and of
**161 ms** with `--moved 3GiB`, in one run each. The first 19 and 12 seconds met the limit, so a short run proves nothing.

A C program with 12 threads wrote and synced 128 KiB every 4 ms, which is 393 MB/s. One run each, and two of the first row:

| File | CPU per commit (µs) | Worst second's p99 (ms) |
|---|---|---|
| Appended | 628; 593 | 11.0; 11.1 |
| `fallocate` | 563 | 10.8 |
| Overwritten in cached pages | 164 | 5.0 |
| With `O_DIRECT`: appended; `fallocate`; overwritten | 240; 187; 177 | 9.7; 9.0; 4.5 |

The guess was that growing the file is the cost. **It is growing the page cache**, whose new pages the host must back (small-writes.md).

## Other ways to write a segment

One thread, 36 KiB a commit, on ext4 with a journal on a loop device, three runs:

| File | Flushes | Device KiB | p50 (ms) | CPU (µs) |
|---|---|---|---|---|
| Appended | 2 | 59 | 1.3 to 1.5 | 291; 274; 215 |
| `fallocate` | 2 | 51 | 1.2 to 2.2 | 409; 229; 199 |
| Overwritten | 1 | 39 | 0.5 | 161; 171; 153 |
| Overwritten with `O_DIRECT` | 1 | 37 | 0.4 to 0.5 | 132; 164; 139 |

In the product: 3 nodes on 6 CPUs, the churn mix at 40,000 ops/s for 8 s, without events or an ahead-of-time cache, on the disk without a journal.

| Segment | Server CPU (s) | Commit threads (s) | Device reads | MiB written | GET p99 (ms) | PUT p99 (ms) |
|---|---|---|---|---|---|---|
| **Appended** | 12.3; 12.6; 12.1 | 1.8; 2.1; 1.8 | Under 40 | 292 to 312 | 4.6; 6.7; 4.9 | 9.0; 14.5; 9.1 |
| `fallocate` by 16 MiB | 13.1; 11.7; 11.7 | 2.1; 1.8; 1.7 | Under 40 | 309 to 317 | 7.0; 4.5; 4.0 | 13.4; 9.2; 8.4 |
| Zeros written 1 MiB ahead | 13.0; 11.9; 12.3 | 1.8; 1.7; 1.7 | Under 40 | 519 to 524 | 8.6; 5.5; 6.2 | 17.7; 10.1; 11.3 |
| Reused, with `O_DIRECT` | 14.1; 15.3; 15.3 | 1.3; 1.5; 1.4 | 25,000 | 290 | 5.6; 8.4; 7.7 | 9.7; 15.6; 13.6 |

Segments stay appended and buffered. Direct I/O saves a quarter of the commit threads' time and costs the servers a fifth more in all: reads of recent
blobs and the verification of duplicates go to the device. Duplicates are uniform over all blobs, so a cache of recent writes, which was not built, would
not serve them. The reused files were zero-filled before the run; a store that only grows has none. Writing zeros ahead needs none, but nearly doubles the
bytes, which are what this disk lacks. It may pay at low rates on a file system with a journal, where the product was not timed.

The commit "Prototype preallocated, zero-filled, reused and direct segments" has these variants, for timing only and without crash tests. Real reuse would
also need segment IDs that never repeat: a header's checksum includes the ID, and recovery derives the next ID from the existing files.

## Repair on a saturated disk

The floor of `RepairThrottle` rose whatever the latency was, so it pushed the disk past its rate. `DiskBackoff` now halves the floor in each 100 ms in which
small writes take longer on average than `repair_latency_target` and twice their recent minimum, down to an eighth. That minimum rises by 3% a window,
so a backoff that does not help ends within seconds, and repair still ends under any load.

Six nodes took 2,000 PUT/s of up to 64 KiB for 24 s, with two additions, a drain and a retire, under a cgroup limit on the written bytes:

| Limit | Floor | Worst window's PUT p99 (ms) | The run's PUT p99; p50 (ms) | Settled after (s) |
|---|---|---|---|---|
| 100 MiB/s | Fixed | 181; 161; 167 | 136, 115, 128; 8.3, 9.0, 10.6 | 7.0; 4.4; 4.8 |
| | **Yielding** | 87; 109; 89 | 55, 62, 67; 6.5, 4.8, 4.7 | 8.1; 6.7; 6.5 |
| 120 MiB/s | Fixed | 51; 104; 61 | 35, 56, 47; 7.7, 4.8, 4.5 | 4.4; 4.0; 4.4 |
| | **Yielding** | 47; 45; 58 | 34, 36, 40; 4.8, 2.9, 4.3 | 3.9; 6.5; 6.5 |

It halves the tail on a saturated disk, and the moves end 2 s later. It reacts only once a queue exists, so it does not reach 25 ms.

## Reclamation and verification

A hole is a synchronous discard of 0.3 ms. With pauses of three times a step's duration, four stores can occupy one device. A store that takes 200 new blobs
a second, and has more free than used space, now pauses 30 times as long as the step took, and so frees space up to 8 times more slowly.
`StoreBenchmark append:12:2000:20` has 12 stores that append while each reclaims a fifth of its partitions:

| Pause factor | Append p99 (ms) | Slowest (ms) |
|---|---|---|
| 3 | 17.7; 22.3; 46.4 | 42; 49; 75 |
| **30** | 13.9; 18.0; 15.8 | 34; 37; 34 |

The verification of a release read from the page cache: in two traced runs the device had at most 15 reads a second during the retire. It is unchanged, and was
not timed with more data than memory.

## A corrupted record that looks torn

After a power loss, an acknowledged record of the last second that is also corrupted may be dropped silently. That alone gives no false "not found".
A checkpoint whose cursor has passed the blob also has its sequence, and then the damage is reported. Otherwise the store equals an old copy of itself, which P1
assumes of every start, so no cover rests on that node alone. `CorruptTailTest` checks the cursor and the log positions. A wrong answer needs a second faulty
copy, as docs/guarantees.md states.
