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
