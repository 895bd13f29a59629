# Gossip without a "dead" state

SWIM ends a suspicion by declaring the node dead. Here only the ledger may decide that, and it counts reporters as
independent evidence. The options below were weighed by reasoning; only the chosen one was built and tested.

| Question | Rejected | Chosen |
|---|---|---|
| What does a heartbeat report? | Every suspicion. One node that cannot receive accuses all its peers, and hearsay would turn that into corroboration from every rack. | Only the sender's own failed probes. Hearsay steers reads, where a mistake costs little. |
| What does Lifeguard's suspicion timeout end in? | Expiry of the suspicion: a dead node would be trusted again. | Reporting to the ledger. Only a refutation ends a suspicion. |
| How does a node that missed the refutation find out? | Its next regular probe, which takes up to 200 s at 1,000 nodes. Or a recheck in every period, which sends 5,000 pings a second to a node that may be overloaded. | Rechecks at an interval of 10 ms per node, about 100 a second in all. They also make new witnesses. |
| Period | 1 s, with a suspicion timeout of 12 s or more at 1,000 nodes, is too slow for a partition with two silent members. | 200 ms: 10 datagrams a second per idle node. |

The CPU time of an idle node's gossip has not been measured on its own.

In `GossipTest`, on simulated time, an idle node sends 10 datagrams a second at 12 and at 1,000 nodes, and nodes in at
least 3 racks report a killed node within 2 s.

## Timing and format in release 0.2.0

- **Probe.** About every 200 ms, a node pings one peer. After 150 ms it retries, also through 3 relays, and after 250 ms more it suspects the peer.
  These times grow up to 4-fold while the node itself seems unhealthy, and up to 16-fold while the median round trip exceeds 50 ms.
- **Spread.** Suspicions travel on probes, and to 3 random peers per period. The whole cluster rechecks a suspect up to about 100 times a second.
- **Refute.** Only the suspect ends a suspicion, by answering with a higher generation number. A node whose disk has stalled or failed does not answer.
- **Report.** A heartbeat names only the peers that its sender has itself failed to reach, so the ledger gets independent evidence. The
  suspect first has 1.8 s to refute, or 0.3 s if three nodes have failed to reach it.

An idle node sends 10 datagrams a second at any cluster size. A datagram has at most 1,350 bytes: the [cluster version](../docs/upgrades.md#versions), the cluster ID, the sender's node ID and generation,
one message, and up to 32 rumors. A node drops another cluster's datagrams, and versions that it cannot read.
