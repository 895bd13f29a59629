# Small gRPC calls starved large ones

- **Found by** the preload of `large.json` and `duplicates-patched.json` over gRPC, once small calls ran [on the request loops](../grpc-transport.md). A ramp in the preload hid it, and is removed.
- **Symptom.** On saturated CPUs, large calls timed out while small ones succeeded.
- **Cause.** Nice 10 bounds a thread's share only against one other thread. In the preload of `large.json` on 3 CPUs, the bulk loops ran 0.3 cores and waited 15, and so did the socket threads. The replicas' loops, the request loops
  and the compilers waited only 4 to 5 times as long as they ran. So the competitors are all threads of normal priority, and on a new cluster the compilers more than the small calls.
- **Fix.** `StarvationGuard` reads the scheduler's counters of the bulk threads every 250 ms, for 30 s after a gateway has started a large transfer. If they have waited 20 times as long as they ran, they get the normal priority for 2 s, and do not yield.
- **Cost.** Repair shares those threads, and is raised with them. Small requests are slower during such an overload; see the first table.
- **Limits.** Without root or `LimitNICE`, only the yields stop; that was not measured. A node whose gateway has no large transfer is not guarded, so the native protocol is unchanged: `churn.json` relies on repair yielding, and could not be run with the guard at its full rate.
- **Tests.** `bin/reproduce small-grpc-calls-starve-large-calls` and `StarvationGuardTest`.

All figures are from 6 CPUs of a guest that ran other work on its other CPUs. The benchmarks had TLS and their data in memory. One run each, unless stated.

| Load | Before | With the guard |
|---|---|---|
| Preload of `large.json` without the ramp, 3 CPUs | Fails | Succeeds, in 36 to 44 s (3 runs); 41 s before, with the ramp |
| Preload of `duplicates-patched.json` without the ramp, 4 CPUs | Fails | Succeeds, in 20 to 26 s (5 runs); 31 s before, with the ramp |
| `large.json` at a tenth of its rate, 3 CPUs: failed operations | 180 | 9 |
| ... p50; p99 of large GETs (ms) | 303; 4,588 | 84; 1,786 |
| ... p50; p99 of small GETs (ms) | 7; 676 | 19; 864 |
| ... p50; p99 of small PUTs (ms) | 22; 627 | 95; 950 |
| `duplicates-patched.json` at a quarter of its rate, 4 CPUs: failed large transfers | 119 | 0 |
| ... p50 of large PUTs; GETs (ms) | 1,098; 692 | 67; 20 |

The last two rows include the [changes of the checks](../duplicates-under-load.md#after-the-starvation-was-fixed). A run with only the guard, at a ratio of 10, had 0 failed transfers too, and 154 and 34 ms.

## The ratio

Transfers that saturate the CPUs themselves must keep the low priority. In samples of 250 ms, they waited 6 to 14 times as long as they ran, and starved ones 23 to 124 times.
**The first guess, 10, was too low.** `bench overload bulk --protocol http --warmup 6 --window 3` on 4 CPUs, beside uploads; the first and last row alternated:

| | GET p99 (ms) | PUT p99 (ms) | Uploads completed |
|---|---|---|---|
| No guard | 3.2; 2.8; 3.0 | 4.9; 3.7; 5.6 | 46; 58; 61 |
| Ratio 10 | 14.7 | 28.7 | 50 |
| **Ratio 20** | 3.3; 2.8; 3.2 | 5.9; 5.9; 4.2 | 51; 58; 55 |

Not built: fewer slots for small calls while large ones wait, which would not restrain the compilers or the replicas; and a milder constant nice value, which has no lower bound either.

## The test

Its first form gave 32 MiB the benchmark's 9 s, on one CPU for three nodes. With the guard such writes took 2.3 to 8.9 s and twice timed out, against 9.2 to 23.5 s without it, so the result depended on the machine.
It now compares the wait for each CPU second of the bulk loops with that of the request loops, and permits a factor of 4. In three alternating runs each, that factor was 10.2 to 11.5 without the guard and 1.9 to 2.0 with it.

## What remains

The 9 failures above were large GETs at the two added nodes, in their first 4 s of traffic, while threads of normal priority also waited 10 to 17 times as long as they ran. `large-grpc-calls-time-out-at-new-node` reproduces that.
At 0.15 of the rate, the drain and the addition exceed 3 CPUs: 22 and 260 operations failed in two runs with a ratio of 10, the second also small ones.
