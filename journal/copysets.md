# Unrestricted placement against copysets

## Problem

With 16,384 partitions on 240 nodes, most pairs of nodes share a partition. Limiting the distinct replica sets makes a
simultaneous failure less likely to hit one, and leaves fewer nodes to repair from and to.

## Variant

Commit `1b3936f` deals each rack's nodes over a number of groups, and adds a placement penalty for a peer in another group.
`PlacementStudy scatter` gives these figures from the real planner, for 240 nodes in 12 racks:

| Nodes per group | Peers per node | 2 failures share a partition | 3 failures do | Targets of one node's repair | Most partitions to one target | Worst imbalance after adding 20 |
|---|---|---|---|---|---|---|
| Unrestricted | 186 | 77.9% | 0.717% | 175 | 2 | 2.5% |
| 48 | 44 | 18.4% | 0.645% | 47 | 6 | 50% |
| 24 | 22 | 9.2% | 0.469% | 23 | 10 | 72% |
| 12 | 11 | 4.6% | 0.189% | 11 | 19 | 85% |

Repair time on real processes: 24 nodes in 3 racks on one busy machine, 21 MB to copy, `repair_node_rate=1MiB` so that the
targets are the limit, three alternating runs of `epochstore bench micro repair`:

| Placement | Targets | Seconds |
|---|---|---|
| Unrestricted | 7 | 3.3, 3.5, 3.7 |
| Groups of 6 | 1 | 19.8, 20.4, 20.3 |

The first measurement showed no difference at all. The variant gave up a loaded substitute for a node outside its group,
so the repair was unrestricted after all. The commit has that corrected.

## Choice

Unrestricted. Groups of 12 make three simultaneous failures 3.8 times less likely to lose data, and repair 9.5 times
slower. This user loses a machine or two a week, independently, so a loss needs two more failures during one repair: that
chance grows with the square of the repair time, and is about 24 times higher with the groups (9.5 x 9.5 / 3.8). A failure
of a whole rack hits one copy either way. The imbalance is the variant's own defect, since a batch of 20 lands in two
groups, but curing it means moving partitions between groups, three copies at a time. 186 peers cost little: connections
are opened on demand and closed when idle.

Groups would suit a fleet in which several machines in different racks fail for good at the same moment, such as at a
power cut. The variant was removed.
