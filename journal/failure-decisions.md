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

## The survey and the members' views

Independent model-run tests showed that release 0.2.0 took down healthy nodes and kept useless ones: see the `bug-*` entries on UDP, TCP, the MTU,
pending nodes and the leader. Each verdict trusted one signal. In 0.3.0, gossip, silence or one failed ping starts a *survey*, in which up to 9 nodes
in service ping the node's RPC port. These options were reasoned, and only the chosen ones were built.

| Question | Choice | Rejected |
|---|---|---|
| Who tests TCP? | A sample, at the ledger's request | A TCP fallback in gossip makes every peer connect to a paused node |
| Which sample? | The same for all nodes, evenly spaced over racks and hosts | A random sample for each round makes both sides of a split flap. The lowest IDs may all be behind one switch |
| Whose failures count? | Those of senders against which there is no evidence | A cap of half of the nodes keeps 4 blocked nodes of 6 `UP` |
| How does a leader learn that the fault is its own? | Members ask each other twice a second how many nodes they are in contact with | Its own count looks the same when the nodes are dead |

The same exchange carries the elapsed parts of `repair_delay` and of each maintenance.

In one `fleet-day` run on 8 shared cores, at a load average of about 300, a running node was `DOWN` for 2.7 s during the staggered restart, for its
RPC port. The logs do not show the cause. By reading, one peer's report could decide a round in which the other requests timed out. A failed round now
needs answers from most of the sample that the member is in contact with (`ReachabilityTest`). The run was not repeated after that change.

`fleet-day` passed at `9703f58f` on 6 CPUs, in 694 s, with 68,102 blobs and no running node `DOWN`. Requests failed only in its two restarts of everything, which took 113 and 136 s.
On 4 CPUs, at `c2e19a02`, it **had four violations** before it was stopped after 12 minutes, in its fifth step. 2 requests failed during the patches and 26 during the addition, which was not done after 120 s, and in
which 7 running nodes became `DOWN`. Those steps took 253 and 203 s, against 76 and 62. The likely cause is that 37 JVMs saturated the CPUs; it was not profiled.
