# Soak

## Problem

The other tests last a minute or less, and so cannot show a resource that grows with epochs, restarts or releases.
`bin/soak` ([method](../docs/fault-tests.md#soak)) reuses the fault tests' verified load. The benchmark's load was not
tried, since it has no hook for sampling between operations.

A gauge counts as bounded if its median in the last third of the run exceeds that in the second by no more than a fixed
allowance. The allowances were set before the first run: 8 MiB of live heap, 48 MiB of resident memory, 24 descriptors, 16
threads and 128 MiB of reclaimable space. A slower leak would pass, so read the medians too.

## Runs

8 nodes and 3 ledger members with 256 MiB heaps and C1 only, 64 partitions, on a 32-vCPU AMD EPYC virtual machine that other
work kept at a load average of up to 130. Both runs passed at their first attempt.

| | Commit `f1d0e81`, 1 h | Commit `d135c2d`, 14 min |
|---|---|---|
| Rounds of 7 steps; epochs | 76; 3,675 | 19; 1,237 |
| Operations; saved blobs | 1,206,225; 241,501 | 295,230; 59,302 |
| Wrong or failed; longest operation | 0; 543 ms | 0; 213 ms |
| Unsettled partitions after a round; most previous sets of a partition | 0; 2 | 0; 2 |
| Most surplus copies | 0.7% | 0.7% |

The hour's commit predates the paced syncs, the serial collector, the fixes in [review.md](review.md) and other changes,
which only the short run covers. The hour's medians by third, for the permanent node that ended highest in each gauge:

| Gauge | Node | Ledger member |
|---|---|---|
| Live heap, MiB | 12.9, 13.2, 13.5 | 15.6, 16.4, 17.9 |
| Resident anonymous memory, MiB, of which 256 is the heap | 349, 370, 383 | 368, 372, 374 |
| File descriptors | 131, 135, 137 | 133, 132, 132 |
| Threads | 37, 37, 37 | 49, 49, 48 |
| Disk space beyond the blobs' content, MiB | 7.7, 14.3, 21.5 | 1.1, 1.3, 1.5 |
| Reclaimable space, MiB | 6.0, 10.1, 13.6 | |

## What still rises

- **A node's resident memory** rose by 20 and then 13 MiB per third, and had not levelled off. After 45 minutes glibc held
  39 MiB of free memory in 55 arenas (`jcmd PID System.native_heap_info`), probably because the idle threads of the pools
  end and their successors take other arenas. The index grows too, by about 60 bytes a blob. `MALLOC_ARENA_MAX` is untried.
- **Disk overhead and descriptors** rise with the stored data, an estimated 350 MiB a node at the end: record headers, garbage
  below the compaction threshold, and open segments.
- **The ledger's heap** was still filling its history of 4,096 epochs and its first log segment, so an hour does not show
  where it stops.
