# A year of history

## Problem

Every decision is an epoch, so the ledger's state would grow without bound if it kept them all.

## Design

The state keeps the last 4,096 history entries and a bounded number of finished operations and retired nodes. Each member
appends every entry to an archive on disk. A client or node that is further behind than the kept deltas gets a snapshot.

## Measurement

`PlacementStudy year` runs the real state machine and planner, with nodes that sync instantly: 240 nodes, 16,384 partitions,
12 patches a day, 2 losses a week, and 20 nodes added every 10 weeks. One run, 18 minutes of one core.

| Week | Epoch | Nodes | Snapshot | Worst imbalance so far |
|---|---|---|---|---|
| 13 | 8,874 | 234 | 774 kB | 2.8% |
| 26 | 17,744 | 228 | 866 kB | 2.8% |
| 39 | 26,614 | 222 | 876 kB | 2.8% |
| 52 | 35,488 | 236 | 888 kB | 2.8% |

The snapshot grows by the digits of its epochs and names. It decodes in 7 ms in a warm JVM, and in 148 ms in a cold one.
Real nodes report in several batches, so a real year has more epochs; the snapshot does not depend on their number.

The study first printed the heap in use after a collection: 59, 109, 112 and 63 MB. That looked like a leak, but a class
histogram in the third quarter showed 10.6 MB of live objects. The serial collector leaves dead objects in place in most full
collections, so the figure was removed.
