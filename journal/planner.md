# The planner

## Problem

Drains, adds, repairs and maintenance overlap, are cancelled half-way and outlive leaders. Each must move close to the
minimum, and `resume` must give a node its own partitions back.

## A stored plan, or none

A list of moves stored with each operation was rejected on paper and not built: every failure or second operation
invalidates part of it, and each pair of operation types needs a merge rule. Instead the state keeps a home and an origin
per slot, and the planner derives the next moves from node states. Moves that wait for a wave or a gate are counted in the
loads without being ordered, so a slow node keeps its share. The price is a pass over all partitions per plan: 14 ms of CPU
when idle at 65,536 partitions and 1,000 nodes, off the event loop.

A node that goes `DOWN` takes two epochs, one that supersedes its sets and one with the substitutes. One epoch would have
put the choice of nodes into the state machine, where it would delay every member's log.

## Movement

Copies made, divided by the slots that had to change; 12 nodes in 4 racks, 200 seeds, mean and maximum. The trial passes
chose every evacuation target three more times before ordering any move, and are in commit 593caa4. That column also has
the rule that an overloaded substitute is not promoted, which was kept.

| Case | Partitions | One greedy pass | With trial passes |
|---|---|---|---|
| Drain 2 | 256 | 1.010, 1.078 | 1.008, 1.070 |
| Drain 2 | 1,024 | 1.001, 1.022 | 1.001, 1.016 |
| Retire a dead node | 256 | 1.000, 1.016 | 1.000, 1.000 |
| Add 3 | both | 1.000, 1.000 | 1.000, 1.000 |

The passes were removed: the gain is at most 0.3% on average, and 200 seeds of `PlannerPropertyTest` pass without them.

They came from a wrong guess. The property test first took the sum of the nodes' load rises as the minimum, 12 of 200 seeds
exceeded 1.1 times that (1.25 at worst), and greedy choice looked like the cause. Racks were: when a rack's share rises by
more than the vacated slots that lack that rack, other slots have to move as well. With that term in the lower bound, all
200 seeds pass. For the same reason, a drain followed by `resume` restores the placement exactly only if the drain needed
no rebalancing.

One of those seeds left a node 7% from its target, because rack constraints ruled out every direct move from a node above
its target to one below. The balancer now falls back on other nodes' tolerance when nothing else is in progress.

A copyset-limited variant is compared in `copysets.md`.

## A partition that fits nowhere

A backfill copies a whole partition, oldest blobs first. If that fits on no node and the oldest blobs have 2 live copies, none starts, and newer blobs keep one copy although they alone would fit.
Copying only those needs a sync that selects blobs by their number of copies, which no node knows. It was not built. `status` counted these partitions, but said that they "are repaired first";
it now shows `REPAIR_NEEDS_SPACE`, also for a lost home's third copy (`RepairSpaceCheckTest`).

Nodes report a partition's content, but their free space in bytes on disk. With blobs of 100 bytes, a partition needs 1.64 times its content, so a repair that seemed to fit filled its receiver.
The planner now adds the smallest record header, 64 bytes, for each blob (`RepairSpaceTest`). That is a lower bound, so the headers alone never rule out a copy that fits. The admission of a drain still compares content.

## Cost

The ledger's state includes a `PartitionIndex`, which each command updates with the partitions that it changes. It has the members of all
sets in one array, and marks the partitions that are unsettled, incomplete or away from home. Status, admission and most of a plan scan
that array, and visit only the marked partitions and those of the nodes concerned. Status also reads each node's usage report once.

Time at 1,000 nodes in 25 racks and 65,536 partitions, calling the classes directly, without Raft, HTTP or probes: the median of 21 calls
in each of three runs, on busy cores of an AMD EPYC machine. None of it runs on the event loop.

| Work | Time |
|---|---|
| Cluster status: healthy; with a node `DOWN`, which adds a dry run | 10 to 11 ms; 48 to 61 ms |
| Node list | 4 to 6 ms |
| Dry run of a drain of 10 | 24 to 30 ms |
| Plan: nothing to do; drain 10 | 3 to 5 ms; 12 to 21 ms |

`PlannerPropertyTest` checks distinct racks, balance within 5% or one partition, and at most 1.1 times the minimum
movement; `-Dplanner.seeds=N` runs more seeds.
