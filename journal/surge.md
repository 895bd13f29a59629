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
| The same, but reads always yield at 50 ms (`7d96535`) | 89; 85; 89 | 90; 86; 89 |
| ... and operations that start to wait within 10 ms share one timer | 101; 90; 95 | 102; 92; 96 |
| `7d96535` again, on two other machines | 93*; 97 | 94; 97 |
| **Shared timers, and a write waits as a whole** | 86; 90; 82; 85; 92 | 89; 90; 81; 84; 93 |

Priority for writes was not built: three times the peak's PUTs alone would take all the CPU time. One queue sheds both kinds in equal proportion.

The loop's timer heap is a quarter of the client's CPU time in a surge, hence the shared timers. With them,
`OverloadTest.hasNoBacklogTwoSecondsAfterALastingOverload` had 1,650 writes left, which exposed an older defect. Each copy of a write waited
in its own queue. Under overload the three queues served different writes, so only 70 to 85% of the capacity saved any, and the first queue that
shed hid the overload from the others. `WriteAdmission` now makes a write wait before any copy is sent. A simulated write share of only 89 to 92% is
attributed to shedding after every response, which served a read with each write but not the reverse. The queue now sheds in batches.

The last two rows did not alternate, so a cost of waiting as a whole is not ruled out. In the last one, goodput was 96,000 to 106,000 ops/s,
against 98,000 in that machine's run of `7d96535`, and the peak was 107,000 to 123,000. Latency was normal after 2 s in all seven runs.

## HTTPS: abandoned connections

The profile showed no refusals. Clients opened and abandoned about 2,000 connections a second, and the handshake thread woke up for each one,
registered it, read it and closed it. In `21c87a1` such a connection waits unregistered, and `TCP_INFO` shows whether its client has left.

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

That commit stays reverted. Closing an unregistered channel does not complete its close future, so the RPC server's socket count would only grow.

## HTTPS: dropping attempts in the kernel

These runs are from one further machine. They alternated only in part.

| Server | Goodput, % of the peak |
|---|---|
| Before | 70 |
| Deferred | 77*; 79 |
| ... with 200 handshakes a second | 72 |
| ... not throttled below a delay of 190 ms | 51*; 76 |
| **`SynFilter` drops the attempts of an address that has 4 connections waiting** | 84*; 84; 75; 82; 106; 64 |

The wrong guess was that admitting every connection would cost a second of CPU time once. The handshakes took 6.7 s.
With the filter, the handshake threads take 3% of the CPUs. Most of the loss is in the first five seconds: one node deoptimized 48 times
around the start of a surge, and the compilers then take a fifth of the CPUs. Over the last 10 s, PUT goodput was 93, 91, 85, 92, 108 and 73%.
Latency was normal after 2 s in all six runs.

A throttle from the first handshake was too strict. 200 uploads from one host can overload a gateway on a busy machine, and
`GatewayOverloadTest` then failed once with a client's timeout, probably its 2 s for connecting. `HandshakeThrottle` now lets 256 handshakes pass first.

## On 32 cores the generator was the limit

With 4 server CPUs, 16 client threads offer over 550,000 ops/s. One native run each, on 32-vCPU AMD EPYC guests. Only the first had its guest to itself; the
others had the highest scheduling weight on a busy one, and 15 s of warm-up.

| Generator | Goodput, % of the peak | Cause |
|---|---|---|
| Unchanged | 42; 23 | One collector thread fell behind the clients' backlog: seven pauses of 0.9 to 1.7 s in the second run |
| More collector threads | 67 | Its own memory limit shed reads but no writes, so for four seconds the queues held mostly PUTs |
| **And no limit of its own** | 92 | |

Over HTTPS the unchanged generator gave 80%, and the last one 89%. That loss is in the first two seconds, when the clients open their connections.

## The restart

A profile of 17 CPU seconds has 7 in the compilers, 5 on the handshake thread, 3 on the loops and 1 in the start. The generator uses 3 to 5 of its 6 CPUs.
Of a saturated handshake thread, key exchange is a third and the signature 7%. So tickets that survive a restart would save little, and [a stolen disk
could forge them](tls.md). The exchange is X25519MLKEM768. X25519 alone should save a fifth, but would give up post-quantum secrecy, and was not run.

Seconds until all clients were served, on one machine whose host withheld about a tenth of the CPU time that it used:

| Server | HTTPS | Native |
|---|---|---|
| Before | 17.2; 40.1; 15.4; 26.1 | 12.0; 11.5; 12.8 |
| Deferred | 15.0*; 12.2 | 14.5*; 12.6 |
| ... with an accept queue of 256 | 13.0 | 11.3 |
| **The filter drops all attempts while 512 addresses wait** | 14.9; 13.5; 13.9 | 15.0; 11.4; 14.1 |
| ... and the Java client creates its TLS engine once connected, and spares a silent seed (not kept) | 30.2*; 10.4 | 12.5*; 13.5 |
| That client without the filter | | 13.7 |
| That client, with a limit of 128 addresses | 11.7 | |
| That client, and "Run the handshakes' cryptography on a second thread" (reverted) | 12.5; 20.4*; 11.3 with 128 | 12.6; 14.9* |
| That client, and servers without C2, as a floor | 8.9 | 10.5 |

The chosen row alternated with the last three runs of the first. On the RPC port, whose clients wait for their turn, the filter lost two pairs of three. Only HTTPS ports use it.
A key store without PBKDF2 removes a tenth of the start's profile. It was not timed alone.

## Left

- Neither the goodput of 90% nor the restart in 10 s is reliably reached on 2 CPUs.
- The peak is the best of nine samples of 2.5 s, and the goodput is a mean. The gateway is still compiling after the warm-up: one run's
  three passes peaked at 19,500, 26,100 and 31,900 ops/s, with the surge between the last two.
- The effect of the client's changes on churn is not measured.

## HTTPS on 32 cores again

Two runs gave 44 and 69%. The host withheld 1.2 CPUs on average in the first, and 2 to 5 during most of the surge in the second. In the first, the peak itself then stayed at half, so the normal load kept failing.
In the second, the handshake threads had 8% of the servers' time during the surge and the optimizing compilers 6%, so 90% is out of reach on a quiet host too, unless batching makes up for it.
The handshakes cost more than the throttle's rate explains. The likely cause is that it applies only at instants when all loops are congested. Holding it for a second was not tried,
since it would also slow the return of 10,000 clients to a cold node.
