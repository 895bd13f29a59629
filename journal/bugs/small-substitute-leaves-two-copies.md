# The simulator expected a lost home's copies on a substitute without space for them

**Found by** a search of random seeds: seed 10005670 violates `REPAIR` at 37ddfd64, and seed 11012383 at 773cfb31.

**Symptom.** A home was lost, its substitute stayed deferred, and older blobs kept 2 copies for over 3 minutes. Every other active node was full. No blob was lost or unreadable.

| Seed | The home | Free on the substitute | Partition |
|---|---|---|---|
| 10005670 | `FAILED` | 1,037,477 bytes | 1,050,438 bytes |
| 11012383 | Past `maintenance_timeout`, on an empty disk | 51,721 bytes | 1,050,854 bytes; another had 66,756 |

**Cause.** The checker was wrong. [Placement](../../docs/placement.md#moves) starts a backfill that does not fit only for blobs with one live copy, and 2 live copies keep the promise that a blob survives any single crash.
`RepairAudit` accepted that only beside a full holder ([repair-audit-expects-oversized-backfill](repair-audit-expects-oversized-backfill.md)). Otherwise it passed only once the substitute had no free byte.

**Fix.** The audit also accepts the missing third copy if a lost or draining home and its substitute both lack the blob, and no running full home has yet to forward it. The other conditions remain: 2 holders, a node that has
no order to copy and joined after the blob was saved, and missing bytes that exceed its free bytes. Whenever it accepts a missing copy for lack of space, it now runs `StatusAudit`, so status must show that copy as missing.

Seed 12201679 at 773cfb31 showed a second error: the audit summed only the guaranteed blobs, but a backfill fetches all that the holders list. It now sums the blobs in the holders' indexes that the node lacks.

**Rejected.**

| Option | Why not |
|---|---|
| Backfill as much as fits | The substitute becomes full, for all of its partitions. New writes then get 2 copies, and one more crash stops them. The partition still has blobs with 2 copies |
| Backfill up to a reserve | It still leaves such blobs, and shortens the time until the substitute is full. It needs a bounded backfill in the protocol, and copy counts for such a node. Not built |
| Drop the condition of a full holder | A write that a full home has refused has no full holder either, and is due on the substitute without a backfill. The audit would no longer notice its absence |

**Cost.** The audit no longer demands a third copy in that state. It demands a second copy as before, and 3 copies of every blob once the faults have stopped.

**Test.** These seeds, and seed 12000867 at c247b8c5, pass with the new audit. In `FullMemberRepairTest`:

| Test | Fails with |
|---|---|
| `auditRequiresAThirdCopyExactlyIfItsBackfillFits`, without a full holder | The old audit, or a status that counts 3 copies |
| `auditRequiresARefusedWriteOnASubstituteWithoutSpaceForThePartition` | An audit that only drops the condition of a full holder |
| `auditCountsUnsavedBlobsInTheSizeOfABackfill` | An audit that sums only saved blobs |
| `substituteOfAFailedHomeKeepsItsSpaceForWritesUntilThePartitionFits` | The old audit, or a planner that orders a backfill that does not fit |
