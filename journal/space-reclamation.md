# Space reclamation

## Problem

Segments mix all partitions. Adding 20 nodes to 240 makes each node release 8% of its partitions, which leaves 8% of garbage
in every segment. Compaction alone either ignores that or rewrites the whole disk.

## Options

`ReclaimPolicy` selects any of these. The benchmark is `reclaim:MEAN_BYTES:PERCENT:ALIGNMENT:THRESHOLD` of `StoreBenchmark`:
512 MiB of log-normal blobs in 32 MiB segments on ext4, with 500 appends/s meanwhile. "Freed" is a share of the released
content, by `du`; freed headers can take it above 100%. "Written" is a share of the stored content. One run each, on a
machine with a load average of 60 to 90.

| Mean blob, released | Policy | Freed | Written | Seconds | Append p99 (ms) |
|---|---|---|---|---|---|
| 200 KB, 8% | Holes | 98% | 0.0% | 1.3 | 19 |
| | Compaction above 4% | 99% | 92.5% | 14.7 | 14 |
| | Compaction above 30% | 0% | 0.0% | | 13 |
| | **Holes, compaction above 30%** | 97% | 0.0% | 1.4 | 42 |
| 3 KB, 8% | Holes | 32% | 1.5% | 8.5 | 84 |
| | Compaction above 4% | 100% | 93.8% | 21.7 | 41 |
| | Compaction above 30% | 1% | 1.5% | | 16 |
| | **Holes, compaction above 30%** | 35% | 1.5% | 4.3 | 18 |
| 200 KB, 50% | Holes | 97% | 0.0% | 2.5 | 24 |
| | Compaction above 30% | 97% | 49.9% | 10.1 | 18 |
| | **Holes, compaction above 30%** | 99% | 0.0% | 1.8 | 12 |
| 3 KB, 50% | Holes | 54% | 0.9% | 17.7 | 13 |
| | Compaction above 30% | 102% | 51.3% | 21.2 | 37 |
| | **Holes, compaction above 30%** | 101% | 49.7% | 16.5 | 17 |

The 1.5% is the rewritten summaries. The latencies mostly show the machine's noise: at 8%, "holes" and the default do the same
work, and differ by 2 to 5 times in either direction. The rows that reclaim nothing had 13 to 16 ms.

The first run of holes at 3 KB and 50% reported 1% freed. The benchmark stopped after 2 s without progress, and progress
shows only per segment. It now waits 5 s.

Segments grouped by partition were not built. With few groups a release still leaves every segment partly live, and with
many, group commit is lost.

## Choice

Holes first, and compaction where over 30% of a segment would still be garbage. Holes free nearly all the space of
realistic blobs without writing. They fail for blobs smaller than a block, where compaction bounds the garbage at 30% for at
most 2.3 bytes written per byte freed. On a nearly full disk the threshold falls to 4%, since space is then worth the writes.

Compaction without holes (`holeAlignmentBytes` 0) is also what a file system without hole punching gets.
