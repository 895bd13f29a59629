# The HTTP gateway

[HTTP under overload](http-overload.md) has since replaced the memory budgets below, and added bulk loops, local reads and
streamed uploads.

## Problem

Any node must serve any blob over HTTP, from 0 bytes to 64 GiB, in a heap of a few hundred MiB, without slowing the replica in
the same process. The target for a 1:8 mix of 4 KiB blobs is 80,000 ops/s on 12 cores, which is 150 µs of CPU an operation.

The alternatives below were rejected by reasoning, not built. Only the figures under "Measurements" were measured.

## Threads

The gateway is a client of the cluster, so P3 and P6 exist once. Each gateway loop owns its HTTP connections, a `ProtocolClient`
and that client's RPC connections. A small request is parsed, routed, verified and answered on one thread.

| Alternative | Why not |
|---|---|
| HTTP on the replica's loop | Parsing, TLS and hashing for HTTP clients would delay every native client and the heartbeats |
| The thread-safe `EpochstoreClient` behind the HTTP loops | Two thread hand-offs a request |
| A shortcut to the local store | It helps 3 of N requests, about 1% on 240 nodes, and is a second read path to keep correct |
| A servlet container, or the JDK's server | A thread for each request in progress, and no sharing of a loop with the RPC sockets |

Gossip runs on the replica's loop. It reaches the gateway as an immutable bit set, replaced every 200 ms.

A connection serves pipelined requests one at a time. Serving them concurrently would need a reorder buffer with its own memory
bound, and would let a GET pass the PUT before it.

## Uploads are spooled

Streaming a body straight to the replicas would save a disk write and half of the elapsed time. It was rejected because:

- `POST /cas` has no digest, and so no replicas, until the body ends;
- a replica that is swapped or fails in mid-upload needs the bytes again, and the HTTP client cannot be asked to rewind;
- a slow HTTP client would hold staged uploads on three nodes, and the slowest replica would pace the client.

The spool file is never fsynced, and is unlinked as soon as it is opened, so a crash leaves nothing and a short-lived file need not
reach the disk. Hashing and writing run on separate workers while the next buffer fills.

The gateway hashes every body itself. Above 64 KiB a replica that holds the digest never sees the bytes, so a wrong body for a saved
digest would otherwise get 200.

## Memory

Transfers above 64 KiB reserve memory from a budget and wait in arrival order. Uploads and downloads have separate budgets, and
small blobs use neither, so stalled large transfers cannot block them; the connection limit bounds what they hold.

The size of a download is unknown until its first read. Reserving 1 MiB for every GET would cap small GETs at the budget, and a size
query first would double their round trips. So the client got `BlobSink.awaitCapacity`, between the first read and the first chunk.

With a heap of 1 GiB or less, G1's regions are 1 MiB, and a 1 MiB array plus its header takes two. The servers run with 4 MiB regions.

## Start-up cost

Micrometer is loaded by the first scrape, on a worker thread, and reads plain counters. Error bodies are written without Jackson's
object mapper, whose first use would otherwise fall on the loop at the first 404 or 503.

## Git LFS

The upload batch uses the existence check, since omitting an action tells the client that the object is saved. The download batch
uses reads: an existence check cannot decide on a side without the majority, where reads still work.

## Measurements

`bench micro --protocol http --server-cpus 20-31`: 6 nodes with one gateway loop each and 3 ledger members, loopback, no TLS. Other
work kept the 32-core machine at a load average of 50 to 90, so the servers got only 6 to 10 of their 12 cores, and every figure
needs repeating on an idle machine. One further run failed in its preload, on the generator's 500 ms timeout.

| Case | Operations per second, each run | Server CPU an operation |
|---|---|---|
| 4 KiB mix, 256 in flight | 67,800; 38,600; 71,000; 67,300; 66,600 | 122 to 153 µs |
| 4 KiB mix, 768 in flight | 91,400; 96,600; 78,000 | 89 to 107 µs |
| 1 MiB GET, 32 in flight | 1,120; 900; 1,050; 2,130; 2,030; 2,420; 1,600; 1,610; 1,730 | 4.1 to 6.7 ms |
| The same with `-Dio.netty.allocator.type=pooled` | 2,060; 1,380; 1,400; 1,660; 1,810; 1,660 | 3.8 to 5.0 ms |

In the mix, the gateway loop spends over half of its time in the kernel, and its Java profile is flat. More requests in flight share
each system call, which is the likely cause of the lower cost.

A 1 MiB GET misses its roofline of about 1.7 ms (0.8 ms of SHA-256, and about 0.1 ms for each of nine copies). Of a node's samples
outside `epoll_wait`, about 35% were SHA-256, 22% socket writes, and 18% the zeroing of new direct buffers. The guess that Netty's
pooled allocator would remove the last showed no gain above the noise, so the default stays. Not tried yet: chunks in pooled direct
buffers instead of `byte[]` from the RPC socket to the HTTP socket, which would remove two copies and the garbage.

An idle node, 10 to 20 s after its start and with default JVM options, had 171 MiB RSS and 33 threads, and used 4% of a core.
