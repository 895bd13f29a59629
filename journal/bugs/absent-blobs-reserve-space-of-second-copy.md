# Space reserved for absent blobs kept a blob from its second copy

**Found by** the simulator: seed 13101480 violates `REPAIR` at 465f7a1a.

**Symptom.** Of six nodes, two were absent and two full. A blob of 137 bytes kept one live copy for over 3 minutes. The substitute had 1,628 bytes free and lacked 1,453 bytes of the partition, but was never backfilled.

**Cause.** The planner subtracts from a node's free space what it lacks of each partition that it is copying. Where no live node has synced, it uses the partition's highest size ever. Printing `Layout`'s values showed:

| Incoming partition | Highest size | Largest size on a live node | On the substitute | Reserved |
|---|---|---|---|---|
| 2 | 1,306 | 474 | 474 | 832 |
| 3 | 187 | 0 | 0 | 187 |
| 6 | 717 | 174 | 174 | 543 |

That left 66 bytes. No live node held the reserved bytes, so the copies could not finish while the two nodes were absent. The rule that starts a backfill without space did not apply, since a full home had once synced the oldest blobs.

**Wrong guess.** That the size of the blob's own partition was stale, as in [deleted-blobs-block-backfill](deleted-blobs-block-backfill.md). The planner had the right 1,453 bytes for it.

**Fix.** A backfill for a second copy may use the space that is reserved for blobs that no live node holds. A reservation holds in full until each live node of its partition has reported its usage.

**Rejected.** Dropping those reservations for all moves: the absent nodes may return, and a third copy or a rebalance should not take that space. Ignoring all reservations for a second copy: one plan could then promise the same space to many partitions.

**Cost.** If the absent nodes return, the substitute may become full before it has copied their blobs.

**Limit.** If the partition really does not fit and its oldest blobs have 2 live copies, newer blobs still keep one; see [the planner](../planner.md#a-partition-that-fits-nowhere).

**Test.** `SecondCopySpaceTest`, and the seed.
