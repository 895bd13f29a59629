# The majority check, and a linearizable read without the log

## Problem

A write needs proof that its replica can reach the ledger's majority (P9). A miss on a partition with one silent member
needs proof that the reader's epoch is the newest (P6). In `workloads/churn.json` a dead node stays in the map for 10 s,
and 3% of reads are misses, so 0.75% of all reads take that path for two whole windows. The p99 limit is 10 ms, and
leaves 1%.

## Options for the fresh read

| Option | Cost | Problem |
|---|---|---|
| Ratis's linearizable read | One heartbeat round | Returns stale data from a deposed leader (see `consensus-library.md`) |
| A committed no-op, batched | An fsync on a majority, through the leader | Several ms, log growth in proportion to misses, and no answer during an election |
| Read the log indexes of a majority | One round trip, shared with P9 | Inconclusive while an entry is between append and apply |

The third was chosen. Each probe answer carries the member's last log index, its applied index and the epoch at that
index. An entry that was committed before the probe was sent is in the log of at least one member of the answering majority.
If some member has applied everything up to that majority's highest last index, its epoch includes that entry. When no
member has, the node probes again. A member that has not caught up since its start gives no epoch and does not count,
because its log may come from an old disk.

## Rounds against a pipeline per member

The first design sent a round of probes to all members every spacing interval and failed the round on timeout. A paused
member would then collect a thousand outstanding probes per node and second, and answer them all when it resumed. Capping
them per member makes some rounds unable to reach a majority, so those would have to be told apart from real failures.

The code has no rounds. Probes are numbered, each member has at most one in flight, and a waiter completes when a majority
has answered a number above any that existed when it arrived. A write waits for at most one spacing interval or round trip,
and then one more round trip.

That pipeline is now the RPC path, which renews the lease and is the fallback.

## Datagrams and relays

The members can answer about 40,000 probes a second each, so at 1,000 nodes each node could probe only every 15 ms. And with one
probe in flight on TCP, a lost segment silenced a member for a retransmission timeout.

| Option | Result |
|---|---|
| RPC, spaced by the members | Up to 15 ms of waiting at 1,000 nodes |
| Datagrams from every node, several in flight | Tolerates loss. But 200 writes a second on each node are 120,000 datagrams a second at each member, or the same 15 ms. It is what small clusters run, since each node is its own relay |
| Relays that the nodes trust, or the gossip key alone | Not built: any node could answer for a member |
| Relays, with one signature over a Merkle tree of nonces | Not built: a signature check for each answer costs more than the write |
| Relays, with an HMAC for each probe | Chosen. The member's cost for each probe is one HMAC, and its datagrams depend only on the number of relays |

The nonce is random, since a relay could obtain the answers to a counter in advance. A datagram has no room for the membership, so a member
discards its keys when that changes. A valid tag then confirms the membership that came with the key.

`MajorityCheckTest`, in simulated time, with 5 members and 200 checks a second on each node. The wait is beyond the round trips:

| Case | Wait: p99, maximum | Datagrams a second at a member |
|---|---|---|
| RPC, 30 nodes with the rate scaled down | 14.8, 15.0 ms | |
| Relays, 1,000 nodes | 2.4, 2.8 ms | 31,100 |
| The same with 1% loss at the members | 2.4, 12.7 ms | 40,900 |

Real processes: 6 nodes, 5 members, TLS, 1,000 PUTs a second to tmpfs, and loss by nftables at the members' ports. Three alternating runs on a machine
whose other work kept it overloaded, which decides the figures without loss:

| PUT p50; p99 in ms | No loss | 1% loss |
|---|---|---|
| RPC | 0.9, 1.3, 3.2; 1.7, 7.7, 49 | 26, 36, 44; 146, 158, 164 |
| Datagrams | 0.9, 5.2, 2.4; 4.2, 32, 39 | 1.1, 2.9, 2.7; 9.5, 22, 18 |

The nodes used up to 30% more CPU time with datagrams at this low rate, where most probes serve one write. That was not profiled. Nothing was measured
on 1,000 real nodes.

What failed:

- The relays' spacing first grew with the number of members in a batch. Loss adds a spare member, and so raised the p99 by itself. The number of
  relays now allows for that member.
- Failover first tried only the planned relays. With two relays, cutting both from the members stopped the writes of every other cut node.
- A node with a revoked certificate could have continued through a relay. It now drops a key when the member refuses it.

## The datagrams

| Tag | Message | From, to | Content |
|---|---|---|---|
| 1 | `Probe` | Node, relay | Node ID, 128-bit nonce |
| 2 | `Batch` | Relay, member | Up to 22 probes |
| 3 | `BatchAnswer` | Member, relay | Epoch and log indexes; for each probe, the node's lowest write epoch and an HMAC-SHA256 of all that, with the key of its `ProbeAck` |
| 4 | `MajorityAnswer` | Relay, node | A majority's answers to one probe |

A node sends at most one probe a millisecond, and a relay one batch in up to 1.8 ms, or sooner if it is full. `majority_probe_rate` sets the number of
relays: at the default, 72 with 3 members and 90 with 5. In a smaller cluster each node is its own. A batch goes to a bare majority, and
for 10 s after a timeout to one member more. While datagrams fail, probes use RPC, at a spacing that the members set for the same rate.

## A slow loop failed its own checks

Nodes with a working network refused writes with `NO_QUORUM` for seconds. The fourth series in `scale.md` has the runs, and the pings that made an iteration of their loops
take 0.5 to 7 s. The check turned that delay into a refusal in three ways:

| Defect | Evidence | Change |
|---|---|---|
| Netty reads 16 datagrams an iteration, but every ready TCP socket. Gossip shares the port. This was a regression of the datagrams | In 30 s, one node's kernel dropped 1,360 datagrams, and none of its 20 probes succeeded. `DatagramBacklogTest` read 16 of 100 | Up to 1,024 an iteration, and a larger socket buffer |
| An answer was discarded after 500 ms | That node discarded 9 late answers, and 21 of its 35 RPC probes timed out | A datagram's answer counts for 2 s. The RPC timeout is unchanged |
| The timeout of 1 s included the loop's own delay, and could run before the answers were read | `SlowNodeTest` got `NO_QUORUM` after a pause of 1.2 s | A write also waits for 4 runs of the timer |

A write still needs answers to a probe sent after its arrival, so P9 is unchanged. The changes were not measured separately on machines.

## Direct probes up to 300 nodes, and spacing by need

On 240 machines a write waited 25 ms for the majority and 7 for the disk, and each ledger machine sent 50,000 packets a second at any load. The rate was fixed, whatever the members could
take, and a relay put a second round trip and two passes through a third machine's loop into every check.

| Change | Reason |
|---|---|
| No relays while each node can probe every 10 ms | Half of that spacing costs no more than the relay, and a probe takes fewer datagrams than it did at 1 ms through groups of 3 |
| The spacing is at least half the round trip | Queues at the members or in the node now lower the rate |
| A write's probe may wait for two thirds of the mean disk wait, less the round trip | It need not return before the fsync |
| A miss may be one probe ahead of the budget | It waits for nothing else |
| A node counts each member's answer as it arrives | Answers to different probes can form the majority |
| `majority_probe_rate` falls from 40,000 to 30,000 | A guess at headroom. The members' real limit is not known |

P9 is unchanged: only the time at which a probe is sent differs. Simulated with 240 nodes, 5 members and 330 checks a second on each node, of which one in 12 is a miss's. A message takes 0.5 to 1.5 ms, and 3% take up to 30 ms more.
Latencies include the client's round trip, and no disk; p50; p90 in ms, one seed.

| Case | Datagrams a second: all; at a member | Write | Miss |
|---|---|---|---|
| Relays | 452,000; 35,700 | 6.6; 8.8 | 6.6; 8.8 |
| Direct | 287,000; 28,700 | 7.6; 12.1 | 4.4; 6.8 |
| Relays, members that take 35,000 a second | 449,000; 35,800 | 16.8; 22.6 | 16.7; 22.6 |
| Direct, the same | 287,000; 28,700 | 7.6; 11.8 | 4.3; 6.5 |
| Relays, nodes paused for 1 to 4 ms at a time and a tenth of them for 5 to 20 | 355,000; 26,800 | 9.3; 21.2 | 9.0; 20.6 |
| Direct, the same | 263,000; 26,300 | 9.7; 20.3 | 5.6; 14.2 |

So a write gains only if the members were saturated, and otherwise loses up to 1 ms, which a disk of 7 ms hides. Saturation fits the fleet's constant wait and packet rate, but is not proved. The setting can be changed
during a run to tell. What stands in the way: a probe must follow the write, so the wait is a round trip and half the spacing, and the members' rate is inversely proportional to that spacing.

### On one machine

Real processes: 4 nodes and 3 members on 3 CPUs of a busy machine, without TLS or an ahead-of-time cache, with the mix of `churn.json` at 40,000 ops/s on tmpfs. The datagrams are those of a whole run of about 45 s, in thousands.

| Build | Datagrams | Server CPU (µs/op) | GET p99 (ms) |
|---|---|---|---|
| Before | 185; 212 | 69; 66 | 19; 16 |
| With the changes above | 218; 210; 178; 231 | 67; 66; 66; 62 | 9; 12; 20; 19 |
| Also with a miss waiting 0.25 ms for each write of the last probe, up to 2.5 ms | 169; 187; 173; 169 | 61; 60; 63; 63 | 24; 21; 24; 18 |

**A small cluster gains nothing measurable from the changes above**: its probes are started by misses, and tmpfs leaves no disk wait to use. Pacing the misses saves about 5% of the CPU time, but they decide the GET p99, and these runs are too noisy to clear it.
It is in the commit "Pace a busy node's probes for misses", which is reverted. It deserves a run of `churn.json` on an idle machine.
