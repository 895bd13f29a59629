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
