# Soak

## Problem

The other tests last a minute or less, and so cannot show a resource that grows with epochs, restarts or releases.
`bin/soak` ([method](../docs/fault-tests.md#soak)) reuses the fault tests' verified load. The benchmark's load was not
tried, since it has no hook for sampling between operations.

A gauge counts as bounded if no sample exceeds its limit, and its median in the last third of the run exceeds that in the
second by no more than a fixed allowance: 2 MiB of live heap, 8 MiB of resident memory, 8 descriptors, 4 threads and 16 MiB of
reclaimable space. A slower leak would pass, so read the medians too. The first two runs had no limits, and allowances of
8 MiB, 48 MiB, 24, 16 and 128 MiB.

## First runs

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

## Why memory rose

A node's resident memory had risen by 20 and then 13 MiB per third, and the ledger's heap had not levelled off. Native memory
tracking, `jcmd PID System.native_heap_info` and class histograms gave these causes. The runs used 4 or 6 CPUs that other work
shared, with the data on a tmpfs, and each was made once.

| Cause | Evidence | Change |
|---|---|---|
| A pool thread's native buffers were left to the collector, and idle threads end after 3 s | 100 successive threads that each wrote 200 KiB kept 82 MB | A new thread takes over the buffers of one that has ended |
| The soak hid that: its heap sample ran a full collection on every node after each round | | Only one node's heap is sampled |
| After the first change, every thread came to own a 2 MiB buffer for direct writes | With large blobs in the soak, the JVM's native buffers took 35 to 43 MiB after 15 minutes | The threads share these. 18 MiB after 13 minutes |
| Each of about 45 malloc arenas kept up to 2 MiB of freed buffers | 9 MB free and constant with small blobs, but 32 to 40 MB with large ones | `MALLOC_ARENA_MAX=4`. After 7 rounds the three nodes had 342 to 347 MiB, against 352 to 362. [own-gains.md](own-gains.md) has its effect on speed |
| Ratis keeps the open log segment on the heap, and 4 MiB of small entries take hours to fill | 2,740 entries after 6 minutes | Segments of 512 KiB. The member's heap medians were then 15.5, 17.9 and 16.9 MiB over 37 minutes |

`-XX:TrimNativeHeapInterval` was rejected: one trim returned only 4 to 9 MiB. The first guess, arenas alone, was wrong for the
load of small blobs, under which their free memory did not grow.

The heap samples of an hour's run at `dd3fe61` had a period of four, with peaks up to 5 MiB above the troughs. The serial
collector compacts fully only every fourth time, and the histogram counts its filler objects, 6.3 MB in one sample. The
sampler now subtracts them, with the same allowance; that run predates the change.

The node's cache of 32 MiB fills slowly under this load, so the soak fills it first on the node whose heap it samples.

## What still rises

- **The index**, by about 60 bytes a blob. It reuses freed pages but never returns them, so it stays at its peak. In the soak a
  node holds twice its share while the other node of its rack is away, and the first such peak in a while added 5 MiB.
- **Netty's buffer pools** and malloc's free lists, in steps up to their peak use.
- **`ExpectedBlobs`**, by about 100 bytes for each large upload, until it has 4,096 entries.
- **Disk overhead and descriptors**, with the stored data: record headers, garbage below the compaction threshold, and open
  segments.
- **The ledger's history**, until it has 4,096 entries.

## The hour at `dd3fe61`

63 rounds and 4,724 epochs, with 1.32 million operations, none wrong or failed. **It failed one gauge**: the node's live heap had medians of
45.3, 46.1 and 49.7 MiB, against an allowance of 2. The filler objects above may explain that, but the fully compacted samples also rose by
2.5 MiB. The nodes' resident memory rose by 3.5 to 6.4 MiB in the last third, with 266,428 blobs stored by the end. The hour was not
repeated on that commit.

## What had grown

A run of 45 minutes at `2f2cb13` took a class histogram every 3 minutes, heap dumps, and malloc's and the JVM's native totals. Builds,
tests and a second soak shared its 6 CPUs, most heavily in its last third. No answer was wrong and no operation failed. The node's live
heap had medians of 44.6, 45.2 and 45.1 MiB, but **one node failed the resident gauge**, with a rise of 10.4 MiB against an allowance of 8.

| Gauge | Cause | Evidence | Change |
|---|---|---|---|
| A node's live heap | The unsealed segment's summary, in a buffer that doubled up to 8 MiB and was dropped at the seal | The only large array that differed between two dumps. Apart from it, no class grew by over 50 KiB in 36 minutes | Pages of 6 KiB |
| A member's live heap | Ratis's objects for each entry of the open segment | A sawtooth of up to 4 MiB, with a period of about 20 rounds | Segments of 128 KiB. It then stayed between 14.2 and 14.8 MiB from round 6 to 20 |
| Resident memory | Native buffers at their peak number: 2 MiB for each concurrent direct write, and up to 1 MiB for each thread | 6.5 MiB more on the failing node within 12 minutes | `madvise` returns the pages of a buffer that has been idle for 3 s, or whose thread has ended |
| None; found by reading | `BlobFetcher` kept a time for every node that had ever failed a transfer | | It forgets the nodes that leave the map. There is no test |

The first guess, a collection that grows with epochs, was wrong. Freeing the buffers was not tried, since glibc would keep the memory.
Returning the index's free pages was not tried either: they have 2 KiB and lie between those of other partitions, so it would take compaction.

With these changes, a run of 42 minutes on 4 CPUs passed: 44 rounds, 3,097 epochs and 885,130 operations, none wrong or failed. From the
second third to the last, the live heap rose by 0.4 MiB on the node and 0.2 on the member, and the nodes' resident memory by 5.6, 2.6 and
4.3 MiB. Most of the largest rise was one step of malloc's arenas without a rise of the buffers, which fits a peak of the index. That step
grows with the stored blobs, so a longer run comes closer to the allowance.

## The hour at `0ddd084`

It passed at its first attempt, on 6 CPUs of its own: 65 rounds, 4,988 epochs, 273,996 saved blobs and 1,359,425 operations, none wrong or
failed, and the longest of 252 ms. No partition was unsettled after a round.

| Medians by third | Node 1 | Ledger member |
|---|---|---|
| Live heap, MiB | 44.5, 45.1, 45.5 | 14.6, 14.9, 15.0 |
| Resident anonymous memory, MiB | 337, 341, 345 | 344, 344, 344 |
| File descriptors | 134, 139, 136 | 135, 134, 134 |
| Threads | 45, 45, 45 | 41, 40, 40 |
| Reclaimable space, MiB | 6.8, 10.7, 11.7 | |

The two other nodes' resident memory rose by 1.0 and 3.6 MiB in the last third. About 90,000 blobs were added in each third, so the index
explains at least 2 MiB of that.

## The hours at `0b64f0c` and `9def3b5`

Both passed at their first attempts, on 4 and 5 CPUs of their own, with 1.09 and 1.22 million operations, none wrong or failed. In the last third
of the second, the nodes' resident memory rose by 3.1, 3.5 and 1.1 MiB and the live heap by 0.2, and threads and file descriptors were level.
`cc5d236` was not soaked. It changes only the promotion of a new ledger member, and the soak adds none.

## The hours at `07594dc` and `6187301`

Both passed at their first attempts, on 5 and 4 CPUs, with 1.18 and 1.14 million operations, none wrong or failed. In the last third of the second, the nodes' resident
memory rose by 4.2, 6.5 and 2.4 MiB and the live heap by 0.7, and threads and file descriptors were level. Reclaimable space rose by 4 to 5 MiB a node, to at most 25.
No partition was unsettled after a round.

## The hour at `665d447` failed

It ran on 4 CPUs of a busy machine, with 1.08 million operations in 39 rounds, none wrong or failed. But the copies beyond three grew: their medians by third were 0.7, 10.7 and 14.8% of all
copies, and the maximum 21%, against a limit of 15%. All other gauges passed.

The surplus also fell between rounds, once from 18.7 to 8.0%, so copies are released. The likely cause is that a release now waits for the members to verify the partition
(verified-release.md), three tasks at a time, and falls behind continuous churn as partitions grow. That is not verified, and nothing was changed.

## The hour at `538e982c` failed on descriptors

It ran the soak's Maven command on 9 CPUs that other work shared, with 1.03 million operations in 38 rounds, none wrong or failed. Releases now delete
[verified prefixes](bugs/release-restarts-at-each-maintenance.md), and the surplus copies were at most 0.5%.

But the nodes' file descriptors reached 204 to 211, against a limit of 200, and one node's median rose by 10 in the last third, against an allowance of 8. All other
gauges passed. In a later run of one minute, a node had 98 jars of the test's class path open, 35 sockets, 21 descriptors of event loops and 8 of segments.
The likely cause of the growth is that each segment that was ever read stays open, twice, and that compactions seal small segments.

The number of segments did grow with releases and restarts, and not only with the data, since nothing merged them. The load's blobs of 128 KiB gave each a second
descriptor, for `sendfile`. Now small segments are merged once there are more than 6, and the second descriptor closes after 1 to 2 s without a range.
A merge rewrites less than 64 MiB of each segment. Closing idle segments was not tried: the load reads all of them every few seconds.
The tests are `ReclamationTest.mergesSmallSegmentsAndKeepsLogPositions` and `LocalDiskTest.releasesIdleRangeDescriptorWithoutBreakingRanges`.

## The hour at `3ec3bbb6` passed

It ran that change on 9 CPUs that other work saturated, with 0.79 million operations in 30 rounds, none wrong or failed. The nodes had at most 186 descriptors,
with level medians, and the surplus copies were at most 5.3%.

## Expiry

`ExpiringLoad` adds 40 blobs a second in a namespace with a retention of 60 s. One virtual thread follows each blob: it reads it at once and 57 s after its last renewal, and
expects a check to miss it after 105 s. The expected answers come from the test's clock, and not from the ledger's cutoffs, so a cutoff that rises early is found too.
With the namespace's retention changed to 45 s, the soak failed in its second round, with 1,035 wrong answers; with 600 s, in its third, with 1,139.

No limit of an existing gauge changed. The new gauge of the index was not tried against a real leak. The first version had two clients of its own, and the nodes had up to
194 descriptors against the limit of 200; it now shares the permanent load's clients. 102 of those descriptors are jars of the test's class path.

A first run of 20 minutes, on 4 CPUs that another cluster saturated for its first 14, checked 45,894 expiries without a wrong answer or a failed operation. **It failed the growth of the surplus
copies**, with medians of 0.2, 0.2 and 4.6% against an allowance of 1. At the end the nodes had exactly 3 copies of each blob.

The first guess was that the epochs of expiry restart releases. By reading, only a new replica set does. A poll every 3 s, with 160,000 blobs, showed that each drain, maintenance and addition leaves
surplus copies, which take 30 to 50 s to release. That fits the background verification's pace, which starts at 3 MiB/s on busy CPUs and rises while a backlog lasts. A round takes about a minute, so a
sample finds whatever its last steps have left, and the gauge is noisier than its allowance. No run compared the surplus with and without expiry.

## The hour at `9703f58f` failed four gauges

It ran with expiry on 4 CPUs, which two other soaks shared for the first 5 minutes: 47 rounds, 4,634 epochs, 247,373 permanent blobs and 1,182,570 of their operations, the longest of 2.0 s. It checked
141,644 expiries, 46,420 renewals and 726 listings. No answer was wrong and no operation failed. At the end the namespace was empty, and the nodes stored exactly 3 copies of each permanent blob.
No sample exceeded its limit, but these gauges grew by more than their allowance:

| Medians by third | Values | Allowance |
|---|---|---|
| Surplus copies, % | 0.6, 3.7, 6.5; at most 13.3, against a limit of 15 | 1 |
| Resident memory of node 1, MiB | 355, 366, 375 | 8 |
| Resident memory of node 3, MiB | 358, 363, 377 | 8 |
| Threads of node 3 | 56, 53, 59 | 4 |

The surplus is the backlog of paced releases. It grew with the data, was no longer cleared between the last rounds, and was gone within 2 minutes of the load's end. **The cause of the resident memory's rise is not known.**
The live heap of node 1 was level, and the index's used pages stayed below 75 bytes a copy. The index's peak is a candidate, since those two nodes also had the most unreclaimed data. The thread count varied
between samples by more than its allowance. The hour was not repeated, and no run without expiry was made at that commit.
