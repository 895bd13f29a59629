# Counting each blob once

## Problem

A node reports each generation's total over its partitions, and the ledger divided the sum by the mean number of copies. Blobs of different ages have different numbers: a drained node has only old ones, and a substitute only new ones.
Namespaces were counted [up to a third too high](bugs/stopped-node-exceeds-quota.md), and their quotas refused writes.

## Options

| Option | Verdict |
|---|---|
| Report each generation by partition | Rejected again. It multiplies the report by a node's partitions |
| Keep the estimate, and flag only by a lower bound | Only below version 5. The counts and dry runs stay wrong |
| One node reports each partition | Rejected. Its silence, or a disagreement about the map, would omit the partition or count it twice |
| Only complete members report, and the sum is scaled | Rejected. It is unbiased for many blobs, but a namespace with one large blob is still off by a third |
| **The complete members share a weight of 6** | Chosen. Three have 2 each, two have 3, one has 6, and every other copy has 0 |

Members with space go before full ones, which miss writes, and those before members that have left. The store has each partition's sums already, so a node corrects its totals only for the partitions whose weight is not 2. A healthy cluster sends nothing more.

Each report names those partitions, so the ledger knows the weight that each partition really has in its sum. That differs from 6 while a live node is silent, and for about 2 s after an epoch. The count is then scaled by the mean weight, and the highest and lowest give the bounds
by which a quota's flag is set and cleared.

## Limit

While no current member has a partition's older blobs, as with three substitutes for full homes, the writes that only those took are not counted.
