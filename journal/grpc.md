# gRPC on the HTTP port

## Problem

Bazel failed against a node over gRPC, and programs outside Java had no batched or multiplexed access. The Remote Execution API's
cache services solve both. A stock grpc-java server, however, brings a port, thread pools, a TLS setup and unbounded buffers of its own.
Each would duplicate or bypass something that the gateway has.

## The port

| Option | For | Against |
|---|---|---|
| A port of its own | The usual use of grpc-java | Released configurations put nodes at ports 7410, 7412 and so on, so no default is free. It needs a second handshake thread, SYN filter, connection limit and firewall rule |
| HTTP/2 connections of the HTTP port, handed to grpc-java (chosen) | All of those are shared | grpc-java cannot adopt a connection, so a listener without a socket presents it as accepted |
| gRPC's framing directly on Netty's HTTP/2 codec | No copies, and exact accounting | A protocol implementation to maintain. Built later: [grpc-transport](grpc-transport.md) replaces this entry's server, threads and accounting |

ALPN prefers HTTP/1.1, because curl and the JDK's client offer both protocols and must keep getting the HTTP API. The first four bytes of a
connection then decide, with or without TLS.

The handoff failed twice before it worked. Netty's channel initializer fires the registration event a second time, and the handler that holds
early input swallowed the event with which grpc-java starts its protocol negotiation.

## Threads and start

Each bulk loop gets a grpc-java server with a direct executor, so a call runs on the loop of its blob service. The server is built on a worker
thread when the first connection arrives, and the initializer of the node's classes skips the package, so a node without gRPC clients does not load it.

HTTP moves a connection to a bulk loop for a large transfer. A multiplexed connection cannot move, so it must be on one kind of loop
for good. On the request loops, one build's uploads would delay every small HTTP request. The cost of the bulk loops is that
small gRPC calls have a low priority.

## Memory

| Buffer | Accounting |
|---|---|
| A message that is still arriving | A stream tracer charges each piece. Past its share, the call fails |
| The flow control window of a paused write | Reserved when the write begins. It is fixed at 512 KiB, since automatic tuning would let it grow unaccounted |
| Batches, tree pages and zstd windows | Reserved beforehand, waiting for up to 10 s |
| An unread response | Its reservation lasts until the transport completes the stream. grpc-java cannot reset one stream, so the timeout closes the connection |
| The input of refused calls while the socket is full | `BlockedOutputGuard`. Found by review: 128 calls could each hold a window, without a token |

A compressed read sends one zstd frame in each message, so it holds no compressor.

## Choices within the API

- `QueryWriteStatus` answers 0 for an unknown upload, where ByteStream specifies `NOT_FOUND`. Bazel begins each retry with that query and fails on any
  error except `UNIMPLEMENTED`, so a write that was refused under overload would never be retried.
- `committed_size` stays below the blob's size until the blob is saved. Older Bazel versions ignore `complete`, and compare only the sizes.
- A resumed write may overlap what the node has, since the broken call's last messages can arrive after the query. The digest verifies the result.
- A client reconnects to any loop, so the unfinished writes are in a registry of the node, and their content crosses loops. Choosing the
  loop by the client's address would avoid that, but would put all clients of a proxy on one thread.
- A wrong size is `INVALID_ARGUMENT`, so that `NOT_FOUND` always has a proof of absence behind it.

Checked with Bazel 9.0.0 through a proxy that cut each connection after 3 MB: a 12 MB output was uploaded and downloaded across 4 cuts each, and with
`--remote_cache_compression` across 2 each.

## Cost against HTTP

The target was no more server CPU than HTTP for batched small blobs. `bench micro` starts a new cluster for each protocol, and on a saturated
machine its rounds differed by up to a factor of two ([below](#runs-on-separate-clusters)): batched writes lost one round of three. To resolve the difference, the
benchmark's drivers then took turns on one cluster of 4 nodes with TLS, in bursts of about a second, with 4 rounds of warm-up and 7 measured ones.
Microseconds of server CPU for each blob, as median and range:

| Operation | gRPC, batches | gRPC, ByteStream | HTTP |
|---|---|---|---|
| Write 4 KiB | 123 (117 to 163) | 181 (158 to 193) | 156 (139 to 195) |
| Read 4 KiB | 32 (30 to 34) | 50 (48 to 54) | 45 (41 to 50) |
| Write 16 MiB | | 222,500 (206,700 to 247,500) | 205,000 (183,300 to 224,200) |
| Read 16 MiB | | 50,800 (43,000 to 59,500) | 36,000 (33,000 to 45,500) |

Batches won all 7 rounds of both operations. Large reads cost 1.4 times as much as over HTTP, before the changes in
[grpc-data-path](grpc-data-path.md). Bazel uses only ByteStream for content.

## Bazel without a network

Bazel 9 resolves the dependencies of its built-in module even for a workspace that uses none, and `--override_module` does not apply to it.
`--override_repository=bazel_tools=` with an empty module does. The test's rules are therefore plain Starlark with their own platform.

## Runs on separate clusters

The CPU time of all servers, with TLS, for 4 nodes on 6 vCPUs of an AMD EPYC guest that other work saturated. The three runs alternated, and each
figure is one run. Batches had up to 48 blobs.

| Operation | gRPC, batches | gRPC, ByteStream | HTTP |
|---|---|---|---|
| Write 4 KiB, µs | 246; 224; 168 | 396; 224; 185 | 312; 175; 177 |
| Read 4 KiB, µs | 56; 39; 32 | 84; 60; 41 | 64; 42; 44 |
| Write 1 GiB, s | | 24; 21; 19 | 22; 17; 18 |
| Read 1 GiB, s | | 9.3; 6.7; 5.2 | 4.6; 3.1; 3.7 |

```sh
bin/epochstore bench micro put get stream --protocol grpc --tls --nodes 4 --racks 4 --server-cpus 0-5 --instances 4 \
  --concurrency 512 --preload 20000 --zipf 0 --warmup 15 --duration 6 --runs 1    # also grpc-stream and http
```
