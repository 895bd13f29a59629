# Host names

## Problem

With host names in the configuration, a DNS outage of 45 s made every node `DOWN` and failed every write. Each gossip datagram needed a
lookup, and the JVM forgets an address after 30 s. The same cache hid a host's new address for up to 30 s, and remembered a failure for 10 s.
Four lookups that hung also blocked all others of their loop.

## Options

Decided by reasoning; `HostResolverTest` checks the choice with a simulated DNS that fails, hangs and changes an address.

| Option | Verdict |
|---|---|
| Only the JVM's `networkaddress.cache.stale.ttl` | The caller that refreshes an entry still blocks, and a library must not set it for its host program |
| Netty's asynchronous DNS client | Another dependency, which bypasses the system's `nsswitch.conf` |
| Refresh all names periodically | 1,000 nodes that refresh 1,000 names every 10 s make 100,000 queries a second |
| Addresses in the cluster map | An address may differ between the networks of clients and servers, and the members' own names still need DNS |
| **Keep the last known address, and refresh it in the background when it is used** | Chosen |

The table is shared by all loops of a process. With one for each loop, a gateway thread that had not yet connected to a node could not
have reached it during an outage. Gossip fills the table from the map.

Refreshing on use has a gap in a large cluster, where a node addresses a given peer only every few minutes: its first datagram after a move
goes to the old address, so every peer's first probe would fail. The call that starts a refresh is therefore told of a change, and repeats its
datagram or abandons its connection attempt.

## Left

A process that starts during an outage, and a Java client that has never connected to a node, cannot resolve it.
