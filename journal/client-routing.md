# Client routing, hedging and map changes

## Problem

A paused, killed or silently dropped replica must cost no failed operation, and GET p99 must stay within 10 ms. With 12 nodes,
one paused node would get 8% of the reads and is in the replica set of 25%, so timeouts and the ledger's `DOWN` decision are far
too slow. Meanwhile the epoch changes about twice a second, and each change refuses the writes in flight.

The alternatives below were rejected by reasoning, and were not built. Except in the last section, the
figures are bounds that the client's tests assert on
simulated time, with a one-way latency of 50 to 500 µs.

## The stale refusal carries only the epoch

A refusal could carry the map delta and save a round trip. But every write in flight is refused by up to three replicas, and a
delta can list thousands of partitions, so one change would send it hundreds of times to each client. The refusal has only the
epoch, and the client fetches the deltas once: 200 stale writes cause 1 `GetMap`. New writes wait for that map for up to 10 ms
instead of earning a refusal.

A strictly single request would stall all writes for its timeout if its source paused just then. A second one starts when the
first is 8 ms overdue. With the first request dropped, a write takes under 25 ms.

## Reads

- At first the replica with the fewest pending reads was asked. A blob that is not hot now has a home replica, so that one node
  caches it; see large-blobs.md.
- A hedge budget alone runs out when a node pauses. So leaving a node that has answered nothing is failover and is free, and the
  budget applies only to hedges against nodes that still answer.
- Pings restore a node, not user reads. A paused node received 1 of 1,000 reads. With a node paused, killed or isolated, each of
  the first 20 reads takes under 6 ms and every later one under 3 ms, not-found answers included.
- "Not found" with a member missing needs a ledger read. It starts with the first "absent", in parallel with the other members,
  and not with the read itself, which would add a request to a quarter of all reads. Nodes batch these reads, so clients do not.
- Operations share one timer for their first tick, since nearly all finish before it.

## The third copy

Bounding all bytes in flight to a node would skip third copies on a healthy cluster under large writes, and sync would have to
copy them. Only the writes that have already returned are outside the caller's control, so only they count toward the node's
limit of 16 MiB.

The three uploads share the chunks of one window. One that falls further behind reads the source by itself, so the two fast
replicas are not tied to the slow one. The write owns its source, so that a large third copy can finish after the call has returned.

## Mistakes found in review

- An existence check first completed a write whenever a digest had one acknowledgment after about 15 ms. A large batch takes
  longer than that by itself, and would have rewritten saved blobs. It now waits up to 200 ms for pending answers or a newer map.
- An upload resumed within its first 8 chunks on a restarted node looked like reordered chunks, and would have waited for chunk
  0 until its deadline. Such an upload now starts again from 0.

## First run on real processes

One sequential caller against 6 nodes and 3 ledger members, with 2,000-byte blobs and every answer checked. This is a single
run, on a 32-core machine with a load average of 60 to 95 from other work, so it shows only that a fault costs no more than the
noise. No operation failed or was wrong.

| Phase | GET count; p99; maximum (ms) | PUT count; p99; maximum (ms) | Not-found p99 (ms) |
|---|---|---|---|
| Healthy, 4 s | 904; 8.5; 10.9 | 113; 23.3; 29.2 | 12.6 |
| One node paused, 3 s | 808; 6.2; 9.1 | 101; 19.2; 19.5 | 14.6 |
| Resumed, 3 s | 840; 7.8; 92.1 | 105; 19.6; 21.9 | 12.3 |
| One node killed, 14 s | 5,264; 5.4; 40.8 | 658; 21.8; 117.1 | 10.4 |

In the same run, with a 256 MiB heap, a 512 MiB file took 6.4 s to put and 4.4 s to get, and a check of 100,000 absent digests
took 249 to 524 ms. Both are far from their targets, and need a profile on a quiet machine.

## The client under faults in release 0.2.0

| Situation | The client |
|---|---|
| A newer epoch | Fetches the map, and repeats without resending content |
| A slow read | Hedges after 3 times the mean latency (2 to 200 ms). Against responsive nodes, at most 1 read in 10 plus 5 to 50 a second for each thread, by its read rate, so a hot blob does not multiply its load |
| A failed, silent or slow node | Reads and downloads avoid it until it answers promptly |
| A node that only this client cannot reach | Goes through another node within about 0.3 s |
| A slow third replica | Leaves copies to sync once 16 MiB or 1,024 writes wait |
| A wrong checksum or digest | Orders a repair, and reads another replica |
| An unproven miss | Asks `FAILED` members and former holders, and confirms its epoch. An existence check says "undecided" after 250 ms, so uploads continue |
| No map, or no answer | Reads from the seeds |

A read goes to one replica chosen by the digest, so that one node caches the blob. A blob read again within about 1,000 reads goes to the
least busy replica, and concurrent reads share its content, but never a miss. Nothing is cached.

A write has the timeout plus 1 s for each 4 MB, up to 8.4 s, without progress; a moving queue or a verifying replica is progress. A download
has the timeout for each 1 MiB. A verified existence check has it for each 128 digests, a write's deadline for each blob above 64 KiB, and
leaves the rest undecided after 8 timeouts.
