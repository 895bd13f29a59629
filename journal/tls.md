# TLS and bulk sockets off the loop

## Problem

A node that restarted with 10,000 TLS clients never recovered. Each handshake took 4 to 6 ms of its only loop, clients gave up a silent
connection after 1.5 s, and all retried within 200 ms, so nearly every handshake was for a closed connection. The same loop encrypted
large reads, and small reads waited behind them.

## Method

The machines were 8-vCPU AMD EPYC guests of a busy host, whose speed varied by a factor of two or three within minutes. Unless a figure
names `bench overload`, it is from one `RpcServer` that answers from memory, with the servers' JVM options, on 3 CPUs. Its clients had
the other 5. Variants alternated, with 8 s of warm-up and 3 s of measurement. "Side by side" means at the same time on the same 2 CPUs.

## Provider

| Server CPU time, three runs | JDK | **BoringSSL** |
|---|---|---|
| Connection with a full handshake, ms | 3.9; 6.5; 5.9 | 1.19; 1.29; 1.26 |
| Connection with a resumed handshake, ms | 3.2; 4.0; 4.5 | 0.89; 0.81; 0.74 |
| 4 KiB read, µs | 10.0; 13.0; 13.2 | 14.9; 9.0; 9.1 |
| 1 MiB read, ms | 2.8; 2.7; 3.1 | 1.9; 2.4; 2.1 |

The figures include the compiler, which the JDK's provider needs far more, as it does after a real restart. Side by side with 20 s of
warm-up, one run each: 3.3 against 1.1 ms for a full handshake, 18.5 against 11.0 µs, and 3.4 against 1.9 ms. BoringSSL is the default,
and `-Dio.netty.handler.ssl.noOpenSsl=true` selects the JDK's provider, which is also the fallback. The TLS tests run with both.

Resumption saves only a third, since it still exchanges keys. Ticket keys are therefore not kept across restarts: a key on disk would let a
stolen disk forge any peer's session. New certificates get new contexts and so new ticket keys, and revocation is checked on the session's
certificate, resumed or not.

Encrypting 240 KiB instead of 16 KiB in each call gained nothing: 1.88, 1.46 and 1.04 ms a MiB against 1.60, 1.01 and 1.16, side by side.

## Handshakes

Netty's executor for delegated tasks was not used on the server, since BoringSSL would still sign and exchange keys on the calling thread. Instead
a connection starts on the acceptor's thread, and moves once it is established. A client waits 5 s longer for a TLS handshake, since a new connection
would only join the end of the queue.

The test: 10,000 clients each ping every 4 s on average, and every 2 s after a failure. The server is killed and started.

| Build | Last failed ping after the kill |
|---|---|
| Before | Never recovered: 98% still failed after 33 s (one run) |
| Acceptor and backoff, with the JDK's provider | Within 12 s (one run) |
| **The same with BoringSSL** | Within 6 s, in three runs |

`bench overload restart --protocol native --partitions 16` served all 10,000 clients again after 6.9, 9.9 and 7.3 s, with three nodes on 2 CPUs. A
later run on another machine, with a source address for each client, took 12.4 s. That led to the newest *address* going first in a late queue, and to
turning off certificate compression, which was 6% of the handshake thread. Neither was timed alone.

A wrong guess: with 1,024 partitions that scenario never finished, and the limit of 256 handshakes in progress was blamed. Raising it to 4,096
changed nothing. The generator held 10,000 copies of the map, 1.8 GB, and was collecting garbage. The higher limit stays, since a handshake mostly
waits for its client.

Serving the newest only after 3 s of waiting failed for HTTP clients that give up after 0.4 s: the queue never looked late. An abandoned
connection now counts as that evidence.

A review found that a waiting connection pinned a receive buffer of 16 KiB for each byte that it sent, and that one byte started an engine. Early input
is now copied, a handshake needs a complete record, and unfinished connections have a limit.

## Bulk sockets

The hello names the lane, so the server can move a bulk connection to a socket thread before its first request. The thread reads only as far
as the loop permits. Below, 24 reads of 1 MiB are in progress, and another client reads 4 KiB every millisecond. Side by side:

| Socket | CPU per MiB, ms | MiB/s | Small read's p99, ms |
|---|---|---|---|
| TLS, on the loop | 1.58; 0.99; 0.88 | 150; 392; 324 | 209; 188; 125 |
| **TLS, on socket threads** | 1.60; 1.01; 1.16 | 506; 865; 656 | 11; 5.7; 8.8 |
| Plain text, on the loop | 0.50; 0.43; 0.42 | 1,101; 1,887; 1,632 | 46; 22; 28 |
| **Plain text, on socket threads** | 0.90; 0.59; 0.55 | 1,553; 2,039; 2,315 | 11; 4.0; 4.3 |

In plain text the hand-off costs 30% or more, which servers pay for the latency. A client does not: its plain-text bulk lane stays on its loop.
`NettyEventLoop.keepSocketsOnLoop` selects the other design. Alone on a quieter machine, one TLS server sent 2,613 MiB/s against 1,053 before, with a p99
of 3.8 against 34 ms (one pair).

## Thread priority

Other threads do not help when all CPUs are busy. `bench overload bulk` has three nodes on 2 CPUs. The priority of the socket, worker, read and upload
threads was set from outside, for one run each:

| p99 of small requests, ms | GET in downloads | GET in uploads | PUT in downloads | PUT in uploads |
|---|---|---|---|---|
| Normal priority | 28 | 89 | 52 | 424 |
| **Nice 10** | 7.8 | 5.3 | 20 | 395 |
| Nice 10, with slices of 5 ms | 8.1 | 6.9 | 19 | 395 |
| `SCHED_IDLE` | 8.5 | 8.3 | 22 | 33 |

`SCHED_IDLE` would starve repair while clients saturate a node. Its PUT figure is unexplained; that run uploaded 20% less. Only nodes lower the
priority: in a user's program on a busy machine it would cut transfers to a tenth.

## A buffer lost at shutdown

CI once reported a leaked, decrypted buffer in `TlsAcceptorTest`. 248 further runs did not reproduce it. Reading found one race that fits: Netty's loop
drops a task that arrives as it ends, without rejecting it, and socket threads pass their buffers to the loop in such tasks. `TaskHandoff` releases them in that case.

## Handshake limits and costs in release 0.2.0

Each RPC or HTTPS port runs its TLS handshakes on one thread of its own, up to 4,096 at a time. The others wait, and client addresses take
turns; while they wait, a handshake of over 3 s is closed. At most 16,384 connections are unfinished, with a ClientHello of up to 8 KiB each.
With epoll, an HTTPS port drops the connection attempts of an address that has 1,024 connections waiting, or 4 while an overloaded gateway throttles handshakes, which it does after a burst of 256.
It drops all attempts while 512 addresses wait, those of health checks too. The client's kernel repeats a dropped attempt after a second.
A client resumes its session with a ticket, which is valid until the server restarts or reloads its certificate or CA. A resumed
session has the certificates of the first one, and they are checked again.

With BoringSSL, a handshake takes 1.3 ms of server CPU,
and a 1 MiB read 2.1 ms instead of 0.8 ms ([an RPC server answering from memory](tls.md#method), on AMD EPYC). `epochstore bench micro get`, with and without `--tls`, measures a whole cluster.
