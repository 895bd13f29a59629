# Sync under steady writes

## Problem

Clients leave 7 of 8 third copies of a slow node to its sync ([slow-nodes](slow-nodes.md)), on the assumption that it fetches them in batches. It did not, so a node that could take the write rate by group commit
never caught up at it. This is probably why a run on 240 machines refused a retire for 247 s and never finished an add ([fleet-runs](fleet-runs.md)).

| Limit | Effect at an `fdatasync` of 100 ms |
|---|---|
| A transfer held one partition's blobs, and 16 ran, each until its fsync | About 80 partitions a second, so a round of 12,288 took 150 s |
| A backfill slot was held while any source had something to pull | Under steady writes, for good |
| One queue and one set of slots, strictly by live copies | A repair starved all third copies |
| The probe of an operation pulled 256 partitions, stored their blobs, and only then pulled the next | 32 commits in a row for each peer, against a timeout of 4 s |

## Design

No message changes, so nodes of 0.4.0 and 0.5.0 sync with each other.

- A `BatchTransfer` takes small blobs of any partitions for as long as it is queued. Batches grow as the node falls behind, as a group commit does, and need no timer.
- Only the requests in flight are counted, 16 for each queue. Transfers that wait for the disk are limited by their bytes, to 16 MiB.
- Backfill, tails and third copies have a queue each, and those that wait get equal bytes. A partition with only a backlog of third copies has slots of its own.
- A slot is released when each source has reached the end of its log once. Partitions whose pages are not full share a slot.
- A pull waits for its source's next commit. So up to 4 are in flight to a peer while whole batches of cursors wait, and up to 32 for a probe.

## Attempts

| Attempt | Result |
|---|---|
| Only release the slots | The add synced 1.6 partitions a second (from the bug's report) |
| Also limit the transfers by bytes | The add took 22 s and the catch-up 97 s. With 16,384 partitions nothing lagged, but the maintenance was refused (from the reports) |
| The design, with the tails in the third copies' queue | All four scripts passed. But a tail begins with the last writes before the node joined, and in `SteadyWritesTest` 40 MB of those delayed the third copies of a healthy partition |
| Strict priority for third copies | Not built: writes above the throttle's rate would starve a repair |
