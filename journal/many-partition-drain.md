# Draining a node of 65,536 partitions

## Problem

A drain of under 1 MB did not end within 90 s. The test drains one of 6 nodes that hold 500 blobs of 500 bytes, while one client
writes up to 50 more a second. All 9 servers shared 7 AMD EPYC vCPUs.

## Options

| Version | Duration (s) | Slowest PUT (s) |
|---|---|---|
| Candidates sorted again after each partition | Over 90 in each of three runs; two had reached 4% and 0% | 0.6 to 0.9 in those two |
| Candidates kept sorted | Over 90; 89; over 90 | 0.5 to 0.6 |
| **That, more slots for small partitions, and cheaper heartbeats** | 9.3; 12.5; 11.0 | 1.1; 0.7; 1.1 |

The first two rows alternated. The third ran after them on the same machine, and its changes were not timed apart. The first run of the
first row may have lacked the ahead-of-time cache.

Sorting was the obvious cause, but not the only one. A profile of the second row showed hardly any sync work: each round trip completed 8
partitions, and waited for loops that were building heartbeats. Those took a third of the Java CPU time, mostly to search every source for a lag.

## Choice

Each partition that ends without bulk data adds a slot, up to the 256 cursors of one pull. The first page with bulk data returns to 8, so the
memory bound and the order of sync.md hold for real data. Bulk data is over 64 blobs or over 64 KiB, since a count alone would let 256 partitions
start their large blobs at once.

A heartbeat searches only the sources that expect a blob, unless a peer is unreachable. Early heartbeats are at least 8 µs apart for each partition of
a node, which exceeds the usual 50 ms from 6,250 partitions.

## Limit

Half of the CPU time in the first 4 s is the compilers', and an eighth is map adoption, which is still one task on the loop. That probably causes the slowest PUT.

On 8 vCPUs with no other work, the same test later took 8.0 s with a profiler, and then 7.5, 7.1 and 12.7 s, with no change aimed at it. The last run was in
the slow period of many-large-blobs.md. A third of the CPU time was the compilers', and following the map took 19% of the nodes'.

## Epochs that left no time to sync

With the work of release 0.4.0, the test took 77 and 83 s alone on an Intel Xeon guest, where its servers have 3 CPUs, and failed beside other tests. On 10 CPUs the same drain took 19 s. There, 38% of a busy node's samples followed the map,
23% built heartbeats and 18% assigned slots. Each of those visits all of the node's partitions or slots. The leader committed reports every 500 ms, so a slower node synced less in each epoch, and needed more epochs.

| Change, one run each | Duration (s) | Slowest PUT (s) |
|---|---|---|
| **Batches of reports are 80 µs apart for each partition of a node**, here 2.6 s | 20.4 | 1.1 |
| Also, a finished partition enqueues only the slots' new holders. Not kept | 21.5 | 1.0 |

That pause exceeds the usual 500 ms from 6,250 partitions a node. The cost of an epoch is unchanged: visiting only the changed partitions would remove it, and was not built.
