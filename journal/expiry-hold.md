# Expiry while nothing can renew

## Problem

A retention assumes that clients can renew. They could not during [an outage of a blob's replicas](bugs/node-outage-expires-checked-blobs.md), or [in a full cluster](bugs/full-cluster-expires-checked-blobs.md), and blobs in use expired.
The two need opposite answers: an outage must stop expiry, and a full cluster depends on it.

## Outages

A partition cannot renew if fewer than two current members are live and answer, or if one of its groups of blobs (P8) has no holder that answers. One holder suffices, since a check completes the write from it.

| Option | Verdict |
|---|---|
| Hold while a partition has no cover | Rejected. A dead node beside a restarted one has none until an operator acts, and its blobs renew normally |
| Hold while `CopyRule` counts no live copy | Rejected. It counts no restarted node without a cover, although that serves its blobs |
| Propose no tick | Only below version 5, since it also holds the deletion of a namespace, which an operator may need for space |
| Restart the tick's timer at each outage | Rejected. A large cluster has two silent members of some partition every few minutes, and a tick takes an hour |
| **The tick carries the held time, by which the periods' starts move** | Chosen. A tick during an outage is held whole, so that nothing ends while `status` says so |
| Hold only the affected partitions | Not built. A cutoff applies to a whole namespace |

A single remaining member may have missed a write. The first rule took it to have them all unless it lagged or was full, and [lost blobs](bugs/paused-replica-defeats-expiry-hold.md). Now only a sync report or the write quorum counts. The leader notices an outage after 2 to 2.5 s of silence, and that time counts.

## Full clusters

Homes A B C fill, substitutes D E F take the writes, and those fill too. The older blobs are on A B C, the newer on D E F, and no node has space for another. No set of three has two holders of both.

| Option | Verdict |
|---|---|
| Hold expiry | Rejected. Nothing would free the space |
| Previous sets acknowledge renewals | Rejected. A member may already have synced past that set, and would cover it without the claim (P2, P7) |
| **Previous sets renew without acknowledging** | Chosen. No checked blob expires or is swept. A late claim in such a log harms no fence, since nobody is told that it is saved |
| **Full substitutes yield until two members have the older blobs** | Chosen. The home that left last returns first. After A B C, A B D and A E D, the set A B D has two members of each |
| **A nearly full node takes no second slot** | Chosen. Equal nodes fill together, and so keep two members with all blobs. It leaves up to 10% of some nodes unused |
| Rotate the current set through the previous ones, on demand | Not built. Each batch of a mark would need up to six epochs for every such partition |

What remains: if nodes with ample space took two or three slots and then filled, the blobs that only they took are renewed by a check, but reported as undecided, until some space is free. A write of such a blob fails with `NO_SPACE`, but the full members have its holders renew it.
