# Status from what nodes hold

## Problem

Status counted the map's full holders that were `UP`. It reported 3 copies with a node whose RPC port was blocked and which held no blob,
and "2 live copies (5,000 blobs)" when a full node lacked 1,675 of them. Advice was fixed text, so it named a retire that was refused, and a
`declare_loss` of 10 running nodes. The options below were reasoned, and only the chosen ones built, except where numbers are given.

## A blocked port

| Option | Result |
|---|---|
| Members ping nodes | A member cannot tell a node's fault from its own. A threshold on the share of failing nodes fails when it loses one rack |
| Gossip over TCP too | Every pair of nodes needs a connection |
| A random peer pings on a member's request | Tests the right path, but nearly every ping costs a TLS handshake on two event loops |
| **The same peer pings until it fails, then peers in other racks** | One connection for each node and member. Failures between member and peer are no evidence |

Peers that suspect the node by gossip are not asked. Otherwise both sides of a split between storage nodes could become `DOWN`.

## Copy counts

| Option | Result |
|---|---|
| Compare the latest blob counts | Reports are up to 2.5 s apart, so under load some member always trails |
| Trust the map and the nodes' own reports of lag | Misses a node that does not know what it lacks |
| Exchange digests or checksums | Exact, but needs a common cut of three logs, and gives no count when they differ |
| **The map, reduced by reported damage and lag, and by counts 7 s old** | Stable under load; a lower bound |

Counting complete nodes would show 2 copies during every drain under load, since the leaving node lacks new blobs and the joining one old
blobs. So holders are counted for each set, and the minimum is taken.

The first version gave a partition with one survivor 1 copy. The simulator then found saved blobs on no serving node: they were on the two
absent members, and in no report yet. A partition without a cover now counts as 0.

Visiting all 65,536 assignments of 1,000 nodes took 100 to 134 ms for each status, on a loaded machine. One pass over the usage reports, which
settles the healthy partitions, takes 10 to 12 ms. With a node `DOWN`, and so a dry run for the advice, it is 48 to 61 ms.

## Full nodes

A full member gets a substitute, which copies nothing. Backfilling the substitute would let the node release everything, return, and fill again.

The first version counted a full home as no copy when it decided about urgent backfills. Adding 3 nodes to 6 full ones then copied 512
partitions instead of 256, and freed no space. A full home now counts unless another home is absent, and a partition that leaves one full home
leaves all of them; the same test copies 249.

After 3 nodes were added to 3 full ones, a partition sometimes still moved when `add` was done and the cluster had settled. The guess was
that fullness flaps around its 1%. The history of three runs on real processes (64 partitions, 24 MiB a node) showed one flap, and two other causes:

- A full node was weighted by its content plus its free space. A release lowers the content at once, and frees space only with its compaction.
  So the target fell from 32 partitions to between 15 and 20, the node released more, and all of it moved back afterwards: 331 rebalancing moves
  in one run, where 96 are needed. The returns filled the new nodes with released blobs, which lowered their targets in turn. Nodes now report
  their allocated space. Adding only the reclaimable bytes would leave out headers and reservations, and a target that is off by 0.05
  moves a partition of a node at the edge of its tolerance.
- `add` was done between two substitutions in one run, when the new nodes were the home of nothing. The plan was empty because every
  gate awaited a heartbeat, and partitions with substitutes count as unable to settle. A gate that a responsive node can open now defers the end.

With both changes, one run made 99 rebalancing moves, all before the first node had space again.

## Advice

Repeating the admission rules in the health checks would let the two drift apart. The checks run the state machine on the request instead, with the
heartbeats as its evidence. A release and a fence end by themselves, so they are listed as blockers of an operation that stays `running`; otherwise
every large retire would raise the alert for blocked operations.

## A leaving member

During a move, the leaving member counted as the third copy of its set's writes, but it stopped pulling when it left. A write that it had
missed in its last seconds was then reported with 3 copies, and had 2, until the new member had synced. Not counting the leaving member would
show every drain as reduced redundancy. It now syncs once past the end of its set, and reports lag if it cannot. The protocol's model already lets any assigned node pull and report.

## Blob counts without a cover

A lead said that they are inconsistent under `NO_COVER`. A trial check in the simulator compared each level's blob count with the disks. In 1,000 seeds it found
no count too high under `NO_COVER`, and 4 elsewhere. In the two that were traced, the status was read within seconds of a change, before the next usage report. In the other two the
surplus was writes that no client saw saved, to which status applies the map's proof for saved blobs. The check was not kept.
Without a cover a partition counts as 0 while its known blobs count by their holders, so level 0 can have partitions and no blobs.
