# What small writes ask of the device

## Problem

`churn.json` on one shared disk missed its PUT p99 of 25 ms even at 45,000 ops/s, with 166 to 496 ms and a disk that was "98% busy" ([where-time-goes](where-time-goes.md)).
The guess was that the commit needs too many device operations. **It does not: the reads of verification were the cause.**

The machines are AMD EPYC guests with one virtio queue, and ext4 without a journal. "Idle" is one with 32 cores and no other work. "Shared" is 4 cores of a guest whose disk had other users.

## What reaches the device

`perf record -e block:block_bio_queue` around a whole scaled-down run (6 nodes, 18,000 ops/s, with the events and the preload), before the changes below:

| Source | Requests | For each commit | MiB |
|---|---|---|---|
| Commit: data. The last partial page is a request of its own, which the block layer merges | 115,000 | 1.8 | 4,459 |
| Commit: the extent tree's leaf, and the inode | 103,000 | 1.6 | 401 |
| Commit: flushes | 64,000 | 1 | |
| The commit range | 0: it is never synced | | |
| Checkpoints with the cursors, maps and summaries | 19,000, and 7,900 flushes | 0.4 | 168 |
| The ledger's log | 8,900, and 4,500 flushes | 0.2 | 36 |
| Large uploads | 830, and 190 flushes | | 171 |
| **Reads that verify duplicates, releases and the maintenance** | **515,000** | 8 | 3,646 |
| **Reads of the scrub** | **367,000** | 6 | 2,594 |

The benchmark's existence checks do not verify, and so read nothing. A commit is four round trips in a row: data, leaf, inode and flush.

## Roofline

A C program made the same calls with 12 threads on the idle machine. The device serves its queue serially, so the shares add up, and "busy" says nothing about saturation.

| Limit | Rate | Needed at 135,000 ops/s | At 225,000 |
|---|---|---|---|
| Commits, back to back | 7,700 a second | 3,000, whatever the load: 39% | 39% |
| Direct reads of 8 KiB | 100,000 a second | Duplicates 11,000 and the scrub 5,000: 16% | 24% |
| Bytes | 600 MB/s for 3 s had a p99 of 6 ms | 114 MB/s, and 150 with partial pages and metadata | 190; 225 |

With commits and duplicates alone, the program's p99 was 5.4 ms at the lower load and 5.6 at the higher. `bench disk --rate-scale 0.5 --moved 3GiB` had at most 9 ms in 52 of 60 seconds, but a worst
window of **35 ms**, from stalls of the host. So the disk alone can fail a run at 225,000 ops/s.

## The worst window

1. Duplicates waited in one queue with the verifications of releases and maintenances. A quarter of the PUTs are duplicates, so any such wait reached the p99. They now have separate queues; that change was not timed alone.
2. After that, two idle runs at 135,000 ops/s had a steady PUT p99 of 8 to 14 ms. In the run whose retire overlapped the load, it was 19 to 70 ms in those 22 seconds. The device then served 43,000 to 60,000 reads
   a second, and only 700 to 1,600 flushes instead of 2,600. Each node had 8 tasks in flight, and each of a commit's round trips waited behind those of 12 nodes.

The throttle cannot prevent that: it limits bytes, and backs off at a mean latency of 10 ms. What a commit waits for is the **depth** of the queue. So while a store has small writes, its bulk verification runs one task with
4 reads in flight. With 12 such readers at full speed, 90,000 to 110,000 reads a second, the C program's p99 was 7.9 to 11.2 ms on the shared machine.
That was not enough for a maintenance, whose reads have 256 KiB. One of those in flight for each of 12 nodes gave a p99 of 77, 87 and 33 ms, though a fixed 1.1 GB/s gave 11.
So a task also starts only between two commits of its store, and at the latest when one ends. Slow commits then slow the reads at once, without a threshold. The p99 fell to **8.9, 9.0 and 13.7 ms**,
and the reads from 2.2, 2.0 and 2.7 GB/s to 1.4, 2.2 and 1.9.

A depth that adapts to the commit's duration was not built: 4 is what 0.3.0 had on any device, and an idle store still uses 32.

## Duplicates

Each one cost a task, two opens, a blocking read and two wake-ups. At 930 a second for each node, a `BatchPacer` of their own would never batch: its interval needs 2,000 items a second to sustain itself.
They therefore start when the next commit is due, open each file once with `O_DIRECT`, and share one `io_submit`. A range that fails is read again by the general path, which alone judges I/O errors.

| C program, 11,000 reads a second, shared; two runs | CPU for a read (µs) | A batch's median (ms) |
|---|---|---|
| One at a time | 48; 61 | 0.15; 0.12 |
| Batches of 4: blocking, and AIO | 46, 41; **26, 25** | 0.5; **0.2** |
| Batches of 12: blocking, and AIO | 33, 34; **14, 14** | 1.8; **0.4** |

| 3 nodes, shared, one run each | Read threads (cores) | Their wake-ups a second | Scrub and checkpoints (cores) |
|---|---|---|---|
| On disk, each with its load of 135,000 ops/s: before; after | 0.41; 0.21 | 6,100; 1,400 | 0.09; 0.04 |
| In memory, each with its PUTs of 450,000 ops/s | 0.59; 0.22 | 8,300; 950 | 0.02; 0.03 |

A duplicate now waits as long as a new blob, up to 4 ms, if the store has other writes. These runs' latencies were too disturbed to compare.

## Rejected

| Attempt | Result |
|---|---|
| `fallocate` with and without the size, or `ftruncate` ahead | The leaf's write goes only while the file has at most 4 extents: 0.9 metadata writes a commit, and 0.53 cores instead of 0.60. With more extents, all variants had 1.8 writes and the same latency. Nothing keeps a 256 MiB file that contiguous |
| Overwriting blocks that exist | Still 0.7 metadata writes a commit, for the modification time |
| A write-ahead log in a reused file (on paper) | Saves those writes, but doubles the bytes, which a sustained run lacks first |
| Commits every 8 ms | Half the requests, and 0.76 cores instead of 0.97 in the C program. Its p99 rose from 5.6 to 9.3 ms, and a closed loop of few writers would lose half its rate |
| Writing a small duplicate again instead of reading it (on paper) | No request at all, but a cache that only repeats its uploads would produce garbage for ever |

## The index and the tail sync

With 3 nodes that each had their PUTs of 450,000 ops/s, pulls took 7% of the loops' time, and the hash table 8%. Variants alternated in one JVM, on indexes that exceed the CPU's caches; three runs.

| Attempt | Own gain | Kept |
|---|---|---|
| Search a log's last 64 entries first | A page of 11 entries: 3.0, 2.5, 2.2 µs to 2.4, 2.0, 1.9 | Yes |
| Slabs in huge pages | A cold lookup: 1.9, 1.8, 1.8 µs to 1.6, 1.5, 1.5, which is under 1% of a node | No: the loop would wait for the compaction and zeroing of 2 MiB |
| Loading a page's slots before its lookups | 284, 268, 265 ns an entry to 302, 216, 283 | No |
| Two objects fewer on the way to a slot | 6%, of which half was the order of the variants | No |
| `O_NOATIME` | `touch_atime` was 0.3% of the loops' time. With a journal it can block the loop; not timed | Yes |

Claims add 0.2 µs to an append ([claim-storage](claim-storage.md)). An operation of `churn.json` has 0.25 appends, so that is 0.05 of its 35 µs (computed).

## What stands in the way

**No run at 135,000 ops/s on disk has passed, and none was made after bulk verification began to yield.** The last two, on the idle machine and with the duplicates' changes, had these results:

| Run | Worst window's GET; PUT p99 (ms) | Correct | Drain; its retire (s) | Server CPU (cores of 16) |
|---|---|---|---|---|
| First, on a new guest | 181; 549 | No: the retire was unfinished | 56; over 12 | 14.8 |
| Second | 13; 63 | Yes | 26; 23 | 14.4 |

The GET p99 also exceeded its limit in seconds without extra reads, when an operation was accepted or a node was killed. That points to the CPUs, but these runs were not profiled.
Yielding may lengthen a retire, which must end within 15 s of the load. A run at 225,000 ops/s lost 10 CPUs to the host, and shows nothing.
