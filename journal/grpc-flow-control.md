# Flow control for gRPC calls

**Problem.** In an independent model-run test of release 0.3.0, one Bazel action with 11,000 outputs of 2,000 bytes got 62,866 refusals for 1,053 writes on an otherwise idle node,
and the next build missed. A node refused calls once its loop was 200 ms late for 0.5 s. Bazel starts all uploads at once, and repeats each refused one five times, so the refusals were the load.

| Option | Result |
|---|---|
| Shedding by queueing delay, as HTTP does | The fault. An HTTP connection has one request at a time, so that protocol has flow control of its own |
| A lower limit of streams for each connection | Not tried: Bazel opens up to 100 connections |
| Slots that a call holds until its end | Not tried: 256 long downloads, or slow clients, would stop every other call |
| **Slots that expire after 1 s** | Chosen. Short calls run 256 at a time, and at least 256 calls start each second |

A waiting call requests no message, so HTTP/2's window and stream limit hold the rest in the client. Its frames count against the memory budget, which still refuses calls when it is full.
Connections take turns. A first-in, first-out queue in a lasting overload starts each call just before its deadline, so a call is refused if less time remains than it has waited, up to 1 s.

**Measured** with that action and Bazel 9, on a new cluster of 3 nodes on a busy machine; one run each, with two builds.

| The cluster's CPUs | Release 0.3.0 | With the queue |
|---|---|---|
| 8, shared with Bazel | No refusal; the second build hits | The same |
| 1 | 53,720 refusals; the second build misses | No refusal of 11,003 writes and 11,001 reads; the second build hits |

The first row was a wrong guess at a reproduction: the fault needs a node that is slow relative to its client.

## A lasting overload

`bench overload surge --protocol grpc-stream --warmup 15 --window 4`, on a busy machine; one run each.

| The client's backlog | Server CPUs | Offered ops/s | Peak | Goodput |
|---|---|---|---|---|
| grpc-java's queue for the 128 streams of a connection | 1 | 16,244 | 7,897 | **0** from the fifth second |
| 1,024 operations for each client, and the rest wait or are shed as with HTTP | 2 | 31,223 | 22,597 | 21,443 (95%) |

grpc-java's queue is first in, first out and has no limit, so in the end each call leaves it just before its deadline. The node does not see that wait, so it cannot
tell, and `CallQueue`'s rule for late calls does not apply. Not tried: admitting all streams and refusing the excess, since a refusal also costs a call's setup and is retried. The docs tell clients to limit their calls.

The second run offered only 1.4 times the peak, since the servers were still compiling when the first peak was measured. It missed the targets for recovery: the generator's own backlog took 5 s to drain.
Both runs had few connections, so `CallQueue` itself held few calls. Its goodput with many connections is not measured: with 48 clients on one server CPU, the preload timed out.
