# The data path of gRPC

This is the work on grpc-java's server, which [grpc-transport](grpc-transport.md) has replaced.

## Problem

With TLS on 4 server CPUs, a uniform 1 MiB GET over gRPC cost 4,100 µs of server CPU time against the best peer's 1,570, a PUT 21 ms against 7.9,
and an operation of the 4 KiB mix 147 µs against 251. The targets were 1,430 µs, 7.2 ms and 50 µs. **None is reached.**

A read was copied into a `ByteString`, through Protocol Buffers' 4 KiB buffer into grpc-java's, and into a buffer for each TLS record. Netty's default
high-water mark made each 64 KiB a system call of its own.

## Method

`bench micro --tls --nodes 4 --racks 4` on 2 server CPUs of a saturated machine, with the data in memory. Its figures are higher than those above, and drift by a third.
They are µs of server CPU time for each operation, one for each run of a cluster. A row is one cluster, except for PUT, where old and new alternated three times.

## Changes

| Change | Load | Before | After |
|---|---|---|---|
| 1. `StreamOutput` gives slices of the verified chunk to the HTTP/2 encoder. TLS gathers and encrypts 256 KiB at a time, and flushes are consolidated | GET, no AOT cache | 4,710; 4,660; 4,609; 4,593 | 3,630; 3,402; 3,538; 3,523 |
| | Mix, no AOT cache | 339; 293; 270; 251 | 293; 260; 215; 192 |
| 1, with 2 to 5 | GET | 5,365; 4,370; 4,738 | 3,205; 3,095; 2,957 |
| | PUT, median of each cluster | 19,350; 22,655; 30,000 | 21,300; 19,904; 22,628 |
| | Mix | 289; 310; 254 | 307; 260; 225 |

2. Large buffers come from the pool of huge pages, as HTTP's do.
3. A busy HTTP/2 connection reads 256 KiB at a time instead of 64.
4. A call gets its connection from the frame that opens it, and no longer hashes two addresses or formats the host. The profile gave those under 1% of the mix.
5. The training makes as many gRPC calls as HTTP requests.

Changes 2 to 5 were not measured separately. Only the GET's gain, about a third, exceeds the noise.

One copy of a read remains. A client's frames have 16 KiB, so their headers must be interleaved with the content before it is encrypted.
A small blob keeps grpc-java's framer, so that its headers, content and status leave in one packet.

## Where the time goes

Percent of the servers' CPU time, from `perf` after change 1, without an AOT cache.

| Part | GET | PUT | Mix |
|---|---|---|---|
| **gRPC's own work**, estimated from the stacks: HTTP/2, calls, messages and their copies | About 15 | About 8 | About 12 |
| Of that, the copies | 3.4 | 1.3 | |
| The rest of the gateway: sockets, TLS, files, tags and the client of the replicas | 51 | 20 | 16 |
| Replicas | 20 | 42 | 32 |
| Ledger | 5 | 10 | 19 |
| Compilers | 8 | 16 | 19 |

So a gRPC that cost nothing would still miss all three targets. What stands in the way is shared with HTTP: the hop to a replica, the replicas' work for a PUT, and code that is not compiled yet.
The last is large. In one cluster without an AOT cache, a 4 KiB call cost 595 µs after 15 s of warm-up, about 195 after 30 s, and 87 to 121 after a minute.

## Designs that were not built

| Design | Reason |
|---|---|
| Parsing a `WriteRequest` in the frames' buffers | It saves at most 1.3% of a PUT, and a resumed write would share those buffers across loops |
| Announcing frames above 16 KiB | At most 2% of a PUT. Each slow uploader would hold a larger incomplete frame, so fewer would fit the connections' limit |
| A `FlowControlled` that builds the DATA frames itself | It bypasses the writer that resets grpc-java's count of pings, so a client that tunes its window could be disconnected during a download |
| gRPC directly on Netty's HTTP/2 codec | It can save only a part of the first row, for a protocol implementation to maintain |
| Loops of normal priority | They would not lower the CPU time, and a connection's large transfers would then delay the node's small requests. See below for what the low priority costs |

## Beside a starting node

`large.json` with 5 nodes, 500 blobs and 120 operations a second, over gRPC with TLS; one run each. Neither had a wrong answer or lost a blob.

| Servers' CPUs | Added nodes | Failed operations | Worst p99 of small GETs |
|---|---|---|---|
| 3 | 2 | 59 of 4,741 timed out | 4.6 s |
| 4, shared with the generator | 1 | None | 1.7 s |

All failures were in the 5 s in which the new JVMs started on the same CPUs. The probable cause is the low priority of the bulk loops, which serve small gRPC calls too. That was not profiled.
