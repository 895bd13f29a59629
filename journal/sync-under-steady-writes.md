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
| Batches of 256 KiB at any rate | At `repair_node_rate=16KiB`, 17 blobs overtook a single copy in `DrainWithFailuresTest`, which permits 12. Partitions now share a batch only up to 250 ms of the budget |
| Equal bytes for all three queues, also beside an urgent repair | 18 blobs overtook a single copy in 1 of 4 further runs of that test, presumably through the tails. Backfill and tails now wait for an urgent transfer of either, and the order held in 18 runs |
| Strict priority for third copies | Not built: writes above the throttle's rate would starve a repair |
| Cache each joining partition's verdict on its tails | Kept. Computing it for each heartbeat was part of a lag report that took 22% of a slow joining node's loop |
| Handle pages and fetched blobs in slices of 256 items, one for each iteration of the loop | Rejected. It should have kept a node without CPU time from shedding writes. The drain took 40 s instead of 12 s, and the add outlasted the load |
| The same with 1,024 items | Rejected. An add took 91 s and failed 45 writes. Without slices, beside it, 88 s and none |

## Results

Each figure is one run, on at most 8 CPUs, half of them shared with other work.

| Script | Release 0.4.0 | Now |
|---|---|---|
| `steady-writes-stall-add` | Never ends (from the report) | Done at the first look, after 5 s |
| `steady-writes-stall-catch-up` | Over 500 of 615 partitions left after 120 s (from the report) | Caught up after 25 s |
| `slow-disk-delays-third-copies` | 21,689 blobs missing after about 65 s, and rising | Under 400 at the last six looks, no lag, and the maintenance is accepted |
| `repair-starves-third-copies` | None arrive in 75 s (from the report) | All within 1 s |
| `starved-node-blocks-maintenance` | 38,000 of 141,000 blobs after a minute | 98,000 of 136,000, and [still refused](bugs/starved-node-blocks-maintenance.md) |

`bin/reproduce operations-beside-slow-nodes` has 10 nodes, 16,384 partitions and 1,800 writes a second. One node is slow, and the added one too. The times are seconds until accepted, and until done.

| Slow in | Code | Maintenance | Drain | Dead node's retire | Add done | Failed requests |
|---|---|---|---|---|---|---|
| Disk | Two queues | 2.3, 13 | 3.1, 8 | 2.8, 6 | Not run | Not counted |
| Disk | Final | 3.2, 16 | 1.8, 10 | 4.6, 11 | 35 | 480 |
| Disk, beside the last row | Final | 6.6, 19 | 3.2, 12 | 5.3, 13 | 29 | 424 |
| CPU | Without the cache | 2.4, 8 | 1.3, 15 | 4.6, 30 | 68 | 3,718 |
| CPU | Without the cache | 2.6, 15 | 1.2, 12 | 7.3, 14 | 75 | 5,528, all during the add |
| CPU, beside the third row | Final | 7.2, 17 | 1.9, 18 | 5.2, 12 | 62 | 5,571 |

**Cost.** The transfers in flight may hold 48 MiB instead of 16. Missed third copies and tails can each take as much of a node's rate as its repair; third copies even beside an urgent one.

## Left

- **Writes fail while two slow nodes share partitions**, which here begins with the add. With slow disks the client refuses them, since "the replicas have not answered this client's earlier requests": presumably its windows have shrunk at a latency of 200 ms.
  With slow CPUs both nodes shed them, since their loops get about a tenth of a core. In the last row, healthy nodes shed some too. Neither was measured on 0.4.0, or examined further.
- The work for each map, heartbeat and announcement still grows with a node's partitions: about a quarter of a slow node's loop.
- Nothing has run on separate machines.
