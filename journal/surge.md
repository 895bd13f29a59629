# Goodput in a surge

## Method

`bench overload surge` and `restart` on 8-vCPU AMD EPYC guests of a busy host, with 3 nodes on 2 CPUs. Each protocol's surges ran on one
machine, whose peak varied by up to a factor of two between runs. Every run is listed; a star marks one with a profiler attached.

## Native: reads starved the writes

The client sheds the excess, so refusals do not show in the servers' profile. But reads filled the nodes' loops up to their target latency.
A write passes through a loop several times, so its window shrank to the minimum. The cheaper GETs hid that in the total.

| Client | Goodput, % of the peak | PUT goodput, % of its peak |
|---|---|---|
| Before | 105*; 105 | 2; 2 |
| Writes wait in the reads' queue; reads yield at 50 ms of queueing while the write window is full | 78; 64* | 81; 65 |
| **The same, but reads always yield at 50 ms** | 89; 85; 89 | 90; 86; 89 |
| ... and operations that start to wait within 10 ms share one timer | 101; 90; 95 | 102; 92; 96 |

Priority for writes was not built: three times the peak's PUTs alone would take all the CPU time. One queue sheds both kinds in equal proportion.

The loop's timer heap is a quarter of the client's CPU time in a surge, hence the last row. It is not kept, since with it
`OverloadTest.hasNoBacklogTwoSecondsAfterALastingOverload` had 1,650 writes left. The cause was not found. One of its runs also missed the
latency after the fall, as one run before did.

## HTTPS: abandoned connections

The profile showed no refusals. Clients opened and abandoned about 2,000 connections a second, and the handshake thread woke up for each one,
registered it, read it and closed it. Such a connection now waits unregistered, and `TCP_INFO` shows whether its client has left. Addresses
still take turns, so a health check gets through.

| | Before | Deferred |
|---|---|---|
| Handshake thread, % of the nodes' CPU time | 11.6 | 3.6 |
| Goodput, % of the peak | 78*; 63; 83 | 99*; 87; 95; 81; 72 |

After a restart, such connections took about half of that thread's time. So they are also deferred once clients abandon the handshake queue.
Seconds until 10,000 clients were served again, alternating:

| Deferred | HTTPS | Native |
|---|---|---|
| Only while the gateway is overloaded | 14.6*; 18.3; 9.7 | 8.5 |
| **Also at an abandoned queue** | 10.4; 14.7; 10.3 | 8.5 |

That is a gain in two pairs of three, within a large spread.

## Left

- The goodput of 90% and the HTTPS restart in 10 s are not reliably reached.
- The peak is the best of nine samples of 2.5 s, and the goodput is a mean. The gateway is still compiling after the warm-up: one run's
  three passes peaked at 19,500, 26,100 and 31,900 ops/s, with the surge between the last two.
- A node's fastest read is never forgotten. If its link becomes over 50 ms slower for good, the read window stays at 32 slots.

## State

Both changes are reverted: the writes' share is in `7d96535`, and the waiting TLS connections are in `21c87a1`. The first fails its own new test, with 89.4% of
the writes' share against 90%, and its effect on churn is not measured. Neither has passed the process tests. Without them, reads still displace writes in a native surge.
