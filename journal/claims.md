# Claims on the data path

[Retention](../docs/retention.md) replaces digests by claims in writes, checks, sync and release. These are the decisions that its rules leave open.

## Naming a namespace

| Option | Result |
|---|---|
| The name in each request, resolved by the replica | Rejected: a client and replicas that are all one epoch behind would call a new namespace unknown |
| The ID, resolved once for each operation | Rejected: an idle client would write to a deleted namespace whose name has been used again, and fail |
| The ID, resolved from the map at each step | Chosen. A client refuses an unknown name or a purged digest only after a linearizable read has shown its map to be the newest |

An older version omits a newer component silently, which would have turned a write to a namespace into one to `default`, for example through a relay that runs 0.3.0.
`@Since(isEssential = true)` makes that encoding fail instead.

A `Commit` without content needed only the `read` role, since an existence check uses it to verify a large copy. With claims, a read token could then have added any stored blob
to any namespace. The flag `mayAddClaim` separates the two uses. It is false for a client of 0.3.0, which is asked for the content if only another namespace has the blob.

## A peer's map that hides a change

R5 keeps a node from adopting a peer's map that changes the namespaces. The opposite falsehood remained: a map with the right epoch that omits a new generation or a purge. The node would have
acknowledged a closed generation at a fenced epoch, and reported a purge as applied. So the fence compares the epoch of the last map from the ledger, and the heartbeat has `appliedEpoch`,
which also waits until the cutoffs are durable. Otherwise a power loss could bring a purged blob back after its purge is done.

## Sync

The fetcher still has one job for each digest, which stores the first claim with the content. Claims of blobs that the node has are appended before and after the jobs. Keeping all claims in the
job was not built: a claim that misses both passes is found by the retry of its page, 100 ms later.

## Quotas

A write fails at once only if every live member has refused it. If one member has the blob, sync brings its claim to the others, and the retry is then a renewal. A flag that exempts a
check's completion from the quota was rejected, because any writer could set it. The cost: a check is undecided while none of the three current members has the blob yet.

## Listing

All figures are from 5 nodes with TLS, the ledger and the client on 8 cores of a shared machine, with blobs of 32 bytes and about 9,800 of them in each partition. A list has up to 8,192 digests, since the
store sorts it on the event loop. Every listing was complete.

| Client's plan for a round | Digests/s | Nodes' CPU time per digest |
|---|---|---|
| As many partitions as the last list's length suggests | 54,000 | 54 µs |
| One dense partition at a time | 574,000, 702,000, 707,000. During a drain, beside a build: 260,000 and 421,000 | 2.9 µs |
| Up to 32 ranges, sized by the density so far (chosen) | 10 million blobs, while the machine had 6 runnable threads for each core: 335,000, 485,000, 540,000 | 3.5 µs |

The first plan took the short remainder of a partition for a sparse namespace, listed 32 partitions, and discarded all but the first because that one was truncated.

## Other figures

On the same cluster:

| Measurement | Result |
|---|---|
| A check of 300 blobs of 1 MB under a retention (R10) | 0.1 s of CPU time, and 0 and 10 MB of disk reads in two runs. With verification: 3.5 s and 920 MB |
| Renewing those blobs during a maintenance | The other nodes grew by 178 MB, exactly the absent node's share |
| A mark of 2.5 million blobs | 219,000 renewals/s, at 23 µs of the nodes' CPU time each. After a drain to 4 nodes, beside a build: 108,000/s |

The cost to the default namespace was not measured. A write gains two lookups in the map and one small object, in the client and on each replica.

## What the simulator found

No fault of the product in the 3,500 seeds from 9,000,000, of which about 4 in 10 end claims. The failures were the checkers':

- A deleted segment can take a blob's only live claim while its content is in another file. The checker now requires that loss to be reported, as it does for content.
- The search for records took 24 bytes of content for a longer header. It now compares the length too.
- Without namespaces: a former holder was safe to stop although two peers had crashed between the admission's probe and its epoch. P8 asks only for that probe, so the checker now counts from the request.

Random runs find 9 of the 20 seeded defects of retention within 20 seeds. The others need `RetentionSchedule`. Without the fence of R3, a node still refuses 1 s after it has heard of a newer epoch,
and it hears of one through any relay. That defect therefore shows only if the node is cut off from all others, and only in the second after its return.

## Acceptance on real processes

The campaigns `retention-scale` and `retention-bazel` gave the [figures](../docs/retention.md#measurements), and found these faults beside [those of a purge](purge-erasure.md):

| Finding | Change | Gain |
|---|---|---|
| Renewing during a maintenance copied 1.16 and 1.21 times the absent node's share. A new client's first answers took over 200 ms, so it completed about 150 writes that sync was already copying | A check with more than 16 open digests waits for a pending answer until the request's timeout | 1.035 with the heartbeats, and 1.010 without. A smaller check keeps the 200 ms, so a paused node delays it no more than before |
| A limited token's refusal arrived at the timeout, since one node's refusal may only lag behind a new token | An operation ends once every live member has refused | No wait of 5 s |
| After a renewal of 15 million claims the index stayed at 76.0 bytes a claim: each log kept the entries removed since its last rebuild, short of a quarter | A log without a removal for 10 sweeps is rebuilt from a 64th | 74.9 after 25 s, and still falling. Both runs had 2 of the 3 nodes up |
| One range that timed out, or that epochs restarted for 5 s, ended a listing | Its deadline extends while working nodes defer it, and the command retries a page | A listing beside three writers outlasted a stall of 2 of 3 nodes for 10 s |

One recorded run had a claim that outlived two sweeps. That record lacked the misses of action results, and `sweep_after_action_miss` shows that such a miss renews the outputs that exist, for any number of sweeps.
The record is gone, so this is a sufficient cause and not a proven one.

With a recovery from an old backup in every destructive run, 2,000 seeds from 12,410,000 found no fault of the product. The checker had to accept that a forgotten namespace's name can refer to a new one during a request,
and that a node with the old map serves a blob that was written again after its purge was forgotten.
The three defects that reopen an ended generation only stall writes, since a store refuses an ended claim, so an invariant compares the stores' cutoffs with the open generations.

Bazel runs with `--batch`, which conda-forge's wrapper enforces: the server of that build does not start. Revisions of 23 MB then took 13 s each, so they have 92 MB.
