# Finding copies without the ledger's majority

## Problem

The minority side of a partition must serve every blob with a copy on its side. Two entry points did not. A restarted ledger
member applies nothing until it is admitted, so `get --url` found "no storage node". A node with an empty disk knows only the
ledger's addresses, so its gateway had no map and answered 503.

## Options

| Option | Result |
|---|---|
| The restarted member publishes the map of its own log | Rejected. The log may end in entries that are never committed, and nodes would adopt an epoch that later gets other content |
| The member lists only the nodes' addresses from its log | Chosen for `get --url` (`/v1/seeds`). An address is no evidence. It does not help a node with no member on its side |
| The empty node learns peers from gossip | A datagram names its sender by ID, which means nothing without a map |
| Peers' addresses in each node's configuration | One more list that operators must keep current |
| A cut-off node offers its map to its peers in turn | Chosen for gateways. Every node's map is a committed one, and nothing is sent while the ledger is reachable |

Each cut-off node sends five offers a second, whatever the cluster's size. So an empty node gets five a second times the fraction
of the nodes that are on its side: the first after about 0.7 s with 30%, and after about 16 s with only two peers among 240 (computed).
