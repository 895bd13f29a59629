# A drain that is followed by an add

## Problem

`churn.json` drains 2 of 12 nodes, adds 3 nodes 3 s later, and retires a dead one. About 785 slots must move. A run's history had
785 evacuations, 128 rebalancing moves and 74 backfills, so at least 1.16 times the minimum, in 135 epochs. The drain had ordered 166 copies
to old nodes before the add, and those nodes later passed data on. About 80 of the epochs were sync reports, which come twice a second
while anything moves.

In a large cluster, the first wave of 4 partitions for each node is the whole drain, so a following add doubles the movement.

## Redirecting unfinished copies

`DrainRedirection` gives a slot that an overloaded node is still copying to an added node. Completed copies in `LedgerFixture`, with 4,096
partitions of 1 MiB and no size threshold, when an add of one node directly follows the first wave of a drain of one:

| Nodes | Minimum | Without | With |
|---|---|---|---|
| 12 | 1,024 | 1,170 | 1,024 |
| 60 | 204 | 403 | 210 |

That model leaves out the bytes of an abandoned copy. `churn.json` at 45,000 ops/s, with all processes on 8 AMD EPYC vCPUs and the data in
memory, alternating:

| | Without | With, for partitions of any size |
|---|---|---|
| MB moved | 1,820; 1,899; 2,133 | 1,919; 1,983; 1,947 |
| Epochs | 136; 138; 152 | 143; 135; 131 |
| Drain (s) | 20; 24; 34 | 27; 29; 58 |

The expected saving was 70 copies. **That was wrong**: nothing was saved, and the drain took longer. The likely reason is that these
partitions have 2 MB, and are mostly copied when the add arrives. In the third pair, both variants had 3 to 10 times their usual p99.

## Choice

Only partitions above `wave_size` are redirected, so `churn.json` is unchanged. The gain for large partitions is measured only in the model.

Two options were not built:

- A drain could wait while pending nodes exist. That guesses the operator's intent, and delays every drain in a cluster with spare nodes.
- A slot's successor could take its writes as a substitute before its wave, so that the partition stops growing on the draining node. That saves
  an estimated 40% of a drain's bytes at 450,000 ops/s. But all of the node's partitions are then unsettled for the whole drain, and a cold node gets its full
  share of the writes at once.
