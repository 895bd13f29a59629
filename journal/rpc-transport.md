# RPC transport

## Problem

The target is 450,000 operations a second on 16 cores, which leaves 35 µs of server CPU for each, disk and replication
included. A socket write on loopback costs several microseconds, so the number of system calls decides the result.

## Writes per loop iteration

One client loop read a 4 KiB blob from three in-memory servers on one server loop, with 128 reads in flight and each answer
verified by SHA-256. Each run had 6 s of warm-up and 3 s of measurement, and the variants alternated. The 32-core machine was
busy with builds (load average 15 to 27), so the CPU times are more reliable than the rates.

| Variant | Server CPU per read (µs) | Client CPU per read (µs) | Reads/s |
|---|---|---|---|
| A write for each frame | 12.0, 13.2, 13.4 | 15.0, 16.8, 17.0 | 64,700; 56,600; 54,600 |
| **One buffer and one write per connection and loop iteration** | 4.3, 3.4, 4.6 | 7.7, 6.9, 8.2 | 97,100; 124,300; 89,200 |

The first variant is the second with a flush added to `FramedConnection.writeFrame`. The client allocated about 4,550 bytes a
read, of which 4,112 are the content. Its SHA-256 accounts for roughly 3 µs. The gain needs several requests per connection in
an iteration, so it shrinks as the same load spreads over more connections.

The flush is a task of the loop and not part of `channelReadComplete`, because many responses come from disk completions and
timers, where no read is in progress.

## Decided by reasoning, not measured

- **Request IDs.** A ring indexed by sequence number is blocked by one long poll. A slot index with a 16-bit generation can wrap
  while a late response is on its way, and a response given to the wrong request could be a false "absent". The ID is therefore
  64 bits: a sequence number that never repeats, above a slot index. That costs 4 bytes a frame.
- **Timeouts.** One sweep every 40 ms replaces a timer for each request. Hedging, which needs precision, is the client's job.
- **Overload.** A server that refuses everything at one global limit lets a few clients that do not read starve the rest. So the
  first limit only pauses the connections that hold memory, and refusals start at twice that.
- **Host names are not checked in TLS.** The CA is private to the cluster, and the handshake checks the node's name. The cost is
  that one node's key can impersonate any node, and that the CA must sign nothing else.

## Messages and timeouts in release 0.2.0

| Tag | Request | Response | Role | Class |
|---|---|---|---|---|
| 1 | `GetMap` | `MapUpdate` | read | Control |
| 2 | `Ping` | `Pong` | read | Control |
| 3 | `MemberCall` | `MemberResult` | member | Control |
| 4 | `GetInventory` | `Inventory` | member | Control |
| 5 | `RaiseMark` | `Mark` | member | Control |
| 6 | `AnnounceMap` | `Done` | peer | Control |
| 7 | `PingPeer` | `PeerPinged` | member | Control |
| 8, 9 | `CheckUploadProgress`, `AbortUpload` | `Done` | write | Transfer |
| 10 | `Read` | `Content`, `Absent` | read | Transfer |
| 11 | `ReadInline` | `Content`, `Absent` | read | Query |
| 12, 13 | `Put`, `Commit` | `Stored` | write | Write |
| 14, 19 | `StageChunk`, `OpenUpload` | `UploadWindow` | write | Transfer |
| 15 | `CheckDigests` | `Holdings` | read | Query |
| 16 | `GetFreshEpoch` | `FreshEpoch` | read | Control |
| 17 | `Forward` | `Saved`, `UploadWindow`, `Done` | write | Write |
| 18 | `ReportDamage` | `Done` | read | Query |
| 20 to 23 | `SyncRequest`s | `LogPages`, `Blobs`, `Done` | peer | Query; `FetchBlobs` is a transfer |

A client that expects a large blob omits `ReadInline`.
It reports a download above 4 MiB at its start and once a second. After `HotBlob` it sends its `Read`s, with `cachedBlobSize`, to further nodes.

With write forwarding, the client wraps each of these writes in a `Forward` to one replica, which sends it to all live members
and counts their acknowledgments. After any failure the client writes to each replica itself.

A client pings a node that has been silent for 100 ms. After 150 ms more, or a failed connection, it pings it through two other nodes, each
with a `Relay`. If one gets a prompt answer, all requests for that node go through it, until a direct ping succeeds again.

At both ends, three socket threads for each event loop read, write and encrypt the bulk and upload lanes, except a client's plain-text bulk lane.
The handshake's layout is the same in every version from 2. Version 1 lacks its four last fields and `INCOMPATIBLE_VERSION`, so such a client gets
that message as `WRONG_TARGET`.

| End | Condition | Effect |
|---|---|---|
| Client | 16,384 pending requests or 64 MiB unsent on a connection | New requests fail with `OVERLOADED` |
| Client | Connecting fails, or takes 1 s | Requests fail at once during a backoff. It is random, between half and all of a limit that doubles from 10 to 200 ms |
| Client | The handshake of a TLS connection fails | The same, with a limit that doubles from 200 ms to 2 s |
| Client | Nothing is received for 1 s after a request timed out, or for 5 s during a TLS handshake. If that recurs within 30 s, for 4 s and then 16 s | The connection is replaced |
| Server, as a client | 4 of its bulk connections have been in the TLS handshake for under 1 s | Further ones wait |
| Client | No request for 60 s | The connection is closed |
| Server | Less than an eighth of the budget is free, or slow clients exceed their quarter while other transfers wait | Connections that have needed 2 s for a frame or for 1 MiB of responses are closed |
| Server | Any request waits for memory | The same, after 60 s |
| Server | Incomplete small frames and the last reads of paused connections, which the budget does not cover, reach 128 MiB | A connection that adds to them is closed |
| Server | No handshake in 10 s, no progress in 120 s, or 50,000 connections | The connection is closed |
