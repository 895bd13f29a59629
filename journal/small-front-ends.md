# Small requests over HTTPS and gRPC

## Problem

With TLS on 4 server CPUs, the 4 KiB mix cost 200 µs an operation over HTTPS and 255 over gRPC, against 43 over the native protocol and 268 for the best peer. The target is five times the peer's rate, or 65 µs.
Both were also worse than the figures of release 0.3.0, which came from a machine about 1.4 times as fast.

Unless a row says otherwise, figures are µs of server CPU time for each operation of `bench micro mix --tls --concurrency 1024 --preload 30000 --warmup 25`, with 6 nodes and 3 members on 4 CPUs of a Zen 3 guest. Four such clusters ran side by side.

## Against release 0.3.0

| | Release 0.3.0 | Before this work |
|---|---|---|
| gRPC | 254; 220; 192. A second cluster's preload timed out | 316; 319; 268 |
| HTTPS | Both preloads timed out | 238; 208; 200, and 198; 189; 205 |

So gRPC had probably regressed, by one cluster for each side. The likely cause is the tripled thresholds of the optimizing compiler ([cold-start](cold-start.md)), which was not isolated. HTTPS cannot be compared.

## Where the time goes

HTTPS, by `perf` on 3 CPUs of a busy machine, with 384 callers. The floors are estimates for this guest.

| Part | µs | Floor |
|---|---|---|
| Gateway: sending, with the wake-up of the client | 18 | 15 |
| ... receiving and polling | 7 | 4 |
| ... TLS | 11 | 4 |
| ... Netty, HTTP and the client of the replicas. Of that, parsing has 4.5, the token 2, and the response's head with its meters 5 | 44 | 10 |
| Replica loops. Of that, probes have 12 | 45 | 12 |
| Ledger | 20 | 2 |
| Commits and others | 12 | 3 |
| Compilers | 42 | 0 |
| Total | 200 | 50 |

Two things dominate, and neither is the HTTP code.

1. **The runs are timed while the servers compile.** Each node's optimizing compiler needs about 9 s, and six of them share 4 CPUs with the load. The same clusters cost 108 over HTTPS and 71 over gRPC after 80 s.
2. **Saturation forms no batches.** A loop with a short time slice preempts others for each packet, so a replica's 800 writes a second each had nearly a commit and a probe of their own.

## Attempts

The intervals were switched within one cluster for each protocol, in runs of 2 s. These are the second and third rounds, from 50 s on. The first round shows no difference beyond the falling cost of compilation.

| Variant | HTTPS | gRPC | gRPC's p99 (ms) |
|---|---|---|---|
| None | 127; 108 | 73; 71 | 69; 62 |
| The gateway polls every 4 ms | 121; 99 | 68; 58 | 64; 49 |
| ... every 8 ms | 114; 102 | 63; 57 | 47; 41 |
| The replica polls every 4 ms | 90; 89 | 56; 57 | 49; 55 |
| **Both poll every 4 ms** | 79; 90 | 51; 47 | 37; 33 |
| The gateway holds writes until a tick of 8 ms | 96; 111 | 64; 68 | 65; 70 |
| ... of 16 ms | 93; 108 | 60; 60 | 62; 58 |

| Other attempts, on the busy machine | Result |
|---|---|
| `SCHED_BATCH` for both loops, within one cluster | 173; 127; 123 against 179; 194; 161. Similar to polling, but a loop would no longer preempt large transfers |
| The optimizing compiler at nice -7 | No change: 183; 183; 165 against 186; 202; 164. Its queue was not the limit, since the methods of a write reach 16,384 calls only after 20 s |
| That, and optimized code after 2,048 calls | 153; 129; 133, in one cluster. It needs a privilege, and would slow a restart |
| An own HTTP parser, a cached token, or a prepared response head | Not built. Together they could save under 10 µs |
| [An own gRPC server](grpc-transport.md) | 268 to 319 became 111 to 133 |

## The pacer

A fixed interval would cap a closed loop of few callers, and add latency on idle CPUs. `OpenLoopDetector` rules out every closed loop, also one with enough callers. So `SaturationPacer` reads the loop's scheduler statistics
every 100 ms, and lengthens the interval by 1 ms while the loop waits for a CPU longer than it runs. Idle CPUs end that wait, and with it the pacing. It needs 1,000 small operations a second, and stays below 8 times the mean wait of a wake-up.
Only a gateway sets it, also for its node's replica, so a native load is never paced.

**It is off by default.** In the timed runs of the comparison it gained nothing, and seems to cost up to a tenth. The controller itself was not timed on warm servers, where the fixed interval had gained a quarter.
These clusters also have the later compilation policy, which follows the profiles of the training.

| Clusters side by side | Protocol | Paced | Not paced |
|---|---|---|---|
| 4 | HTTPS | 190; 203; 150, and with frame pointers 190; 179; 187 | 193; 184; 154, and 171; 149; 157 |
| 4 | HTTPS at a replica, with frame pointers | 234; 218; 180 | |
| 4 | gRPC | 185; 160; 156 | 154; 142; 152, and 118; 137; 112 |
| 2, each with 12 CPUs for its generator | HTTPS | 127; 118; 120, or 32,800 ops/s | |
| 2 | gRPC | 92; 98; 81, or 42,600 ops/s | |

The neighbours cost a third or more, so only rows with the same number of clusters compare. The last two are 2.7 and 3.5 times the best peer's rate in another run, and **miss the target of 5**.

## What stands in the way

Compilation, first: the same code is about twice as fast a minute later. Then the fixed cost of a write's commit and probe at 800 writes a second on each replica. For HTTPS, the client's socket and TLS record alone cost 36 of the target's 65 µs.
