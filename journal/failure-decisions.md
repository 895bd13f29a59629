# Deciding that a node is gone

## Problem

A false `DOWN` costs epochs, and a false `FAILED` costs terabytes. The leader's own pause or isolation looks like the
failure of every node. These choices were reasoned and then tested in simulated time (`FailureDetectorTest`); the
thresholds have not been tuned on a fleet.

| Question | Choice | Rejected |
|---|---|---|
| Where do timers run? | On every member's monotonic clock, with a 2 s grace after an election or pause | Restarting them at each election lets frequent elections postpone repair forever. Deadlines in the log depend on wall clocks |
| Heartbeats arrive, but peers cannot reach the node | `DOWN` once most nodes suspect it | Two racks suffice for a silent node, but here they would take down both sides of a split between storage nodes |
| Two silent members | Swap one after 2 s, without gossip or a change of health | Waiting for suspicion prolongs a write outage, and a needless swap moves no stored data |
| When is a backfill urgent? | Under 2 slots have a live home or a live member that is copying | Counting only synced holders starts a backfill at every restart, which finishes later than the restarted node catches up |
| Does a registration make a node `UP`? | No, its heartbeats do | A crash loop would bypass flap damping |
| A mass failure ends | `repair_delay` starts again | The last nodes to boot would become `FAILED` at once |
| A refused request is repeated with its key | It is refused again | A delayed duplicate could otherwise take effect later |

## Found by tests

When all three members of a set were declared lost, its first replacement created a P4 gate that only those three could
open, so the partition never settled. Such a set now leaves no gate. The protocol model does not cover this exception: it
relies on the operator's statement that the nodes are gone.

## Timers and pings in release 0.2.0

Every member gets the heartbeats and runs these timers, so only its own restart resets them, not an election. After its start, election
or pause, it calls no node silent for 2 s. A newly registered node gets 2.5 s more, for [P1](../docs/protocol.md#rules)'s wait.

Neither heartbeats nor gossip use the port that serves blobs. So every 2 s, each member asks a peer of each node to ping that port,
and after a failure a peer in another rack. A fault between the member and a node therefore makes no node `DOWN`. A node without
heartbeats is pinged directly, which shows whether its process runs. A member sends at most 100 of these requests a second, so above 200 nodes
the interval grows.
