# Clients that start together

## Problem

A render job starts thousands of clients at once. Each needs the map, and a TLS connection to each node that it uses. **Computed** for 10,000 clients at 45 ops/s and 240 nodes: 2.4 million handshakes,
most of them within 10 s, at [1.3 ms](tls.md) each. That is 13 s of every node's one handshake thread. Four things added to it:

- A read without a map tried four more seeds at each tick, and after a second the map was requested from a fifth of all seeds.
- A hedge after 2 ms opened a connection to a second replica, since no handshake is that fast.
- A silent node led to pings through random nodes, each on a new connection.
- A refused connection was retried every 100 to 200 ms, for ever.

## Options

`bench generate --cold-start 2` with 400 clients and 36 nodes, on 2 CPUs each for the servers and the generator, of a busy machine. The generator was saturated in every run. Each line is one run of 14 s.

| Client | ops/s | Connections in 8 s | Goodput of every other second, % | Failed |
|---|---|---|---|---|
| Connects at once | 8,000 | 13,442 | 85, 0, 0, 0, 47, 70, 55 | 69,057 |
| ... all clients share their session tickets | 8,000 | 12,803 | 93, 2, 0, 0, 48, 33, 100 | 65,830 |
| Relays, with a burst of 3; silences still open connections | 8,000 | 8,332 | 99, 47, 0, 0, 0, 42, 81 | 70,349 |
| Connects at once | 3,000 | 13,394 | 97, 42, 12, 0, 1, 100, 100 | 20,307 |
| **Relays, with a burst of 3; silences open none** | 3,000 | 5,812 | 100, 99, 99, 99, 100, 100, 100 | 11 |

**Resumption** gained nothing visible, even with tickets that a new client cannot have. It saves a third of the server's work, and would need one ticket key on all nodes, [which a stolen disk could abuse](tls.md).

**Relaying** costs one more hop for each request, some tens of microseconds, against about 3 ms at both ends of a handshake. `ConnectionPacer` therefore opens a connection for every 20 operations, in the background. **Computed:** the
fleet's clients are fully connected after 90 s, at 100 handshakes a second on each node. A busy client is connected within 4,500 operations.

One relay for all of a client's requests would have made it a single point of failure for all three copies of a write. Each request takes the least loaded of three random connected nodes instead.
The wrong guess was that pacing the requests' own connections would do. In an overload every path looks silent, and the pings of [PeerPath](partial-partitions.md) opened the rest.

A client's backoff after refusals now grows to a tenth of the outage, up to 2 s: under 80 attempts in a minute instead of 400. Servers keep 200 ms, since elections and heartbeats wait for them.

## Left

- A cluster of at most 16 nodes is not paced, so 10,000 new clients still cost each of its nodes 13 s.
- Connections for large blobs and to a hot blob's caches are not paced, and neither are those to a restarted node.
- Each client downloads the whole map from a seed, so a fleet needs many seeds.
