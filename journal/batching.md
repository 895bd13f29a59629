# Batching on the small-blob path

## Problem

`churn.json` at 450,000 ops/s leaves 35 µs of server CPU for an operation. Hashing, copying and the index need about 8, by estimate:
an operation is 1.3 messages and 0.83 KB written on average, and reads 3 KB from the page cache. The rest is system
calls, wake-ups and cold caches. A node's profile was flat: 48% in the kernel, with 20% in `sendto`, 13% in wake-ups and
context switches, 7% in `fdatasync` and 6% in `preadv2`. No Java method had more than 5%.

Syncs and majority probes ran back to back, so they cost as much at a tenth of the load as at all of it.

## Options

Method: the mix of `churn.json` without events, 270,000 ops/s for 12 s, on a 32-vCPU guest at a load average of 40 to 70,
with raised priority. One run each, so differences under 10% are within the noise. Figures are CPU seconds.

| Step | Nodes | Ledger | Generator |
|---|---|---|---|
| Paced syncs, generator ticks of 1 ms instead of 250 µs | 119 | 10.3 | 74 |
| Ticks of 2 ms (dropped) | 117 | 10.9 | 71 |
| Ticks of 1 ms, and busy event loops poll at most every 600 µs (dropped) | 108 | 9.4 | 64 |
| Ticks of 2 ms, paced probes, default inlining | 107 | 8.1 | 65 |

`BatchPacer` waits 500 µs for each item of the last batch after the first, and at most 4 ms. A sequential writer never
waits, and 48 waiting writes start at once. Commit threads went from about 2 cores to about 1; that comparison is across
runs with different events, and own-gains.md has the pacers alone.

The guess was that longer ticks would cut the system calls in proportion. They did not: with 500 ticks a second, a
connection still carried 610 packets to the node and 860 back, because of acknowledgments and the second round of absent
reads. A lightly loaded loop also just wakes more often. Node loops took 7 cores at 135,000 ops/s and 10 at 450,000.

Pacing the polls was a Netty `SelectStrategy` that slept out the rest of 600 µs after an iteration with 3 to 63 frames.
It saved up to a tenth of the CPU, added 1 ms to the median, and did not improve the worst window (25 ms against 22 ms on
the quiet machine, in runs that also differed in the ahead-of-time cache). It would also cap a closed loop of few callers, which it cannot tell from many independent ones.

## Overload

At 135,000 ops/s on the busy machine, the code before these changes collapsed for 48 s with 10 million read failovers: every node looked
impaired, so every late read asked all replicas and four seeds. A failover to an impaired node now needs the budget for
hedges, and seeds are asked after 100 ms. That was not enough alone. At 450,000 ops/s the generator still fell behind, until
its collector was changed too (load-generator.md).

## Adaptive polling

At 450,000 ops/s, 45% of the nodes' loop time was still per packet. The earlier pacing was dropped partly because it could not tell a closed
loop from independent callers. `PollPacer` tests that: it measures the request rate without pacing for 50 ms of each second, and paces
only while the rate stays at 90% of it. A pause that grows with the batch, as in `BatchPacer`, was not built: it caps a closed loop at the
very rate at which it begins to batch an open one.

Method: the churn mix with TLS and without events, at 80,000 ops/s for 8 s. Five nodes and three members shared 6 CPUs of an 8-vCPU AMD EPYC guest on a busy
host. The rows alternated. Latencies are the median second's.

| Variant | Loop CPU (s) | Nodes' other threads, without compilers (s) | GET p99 (ms) | PUT p99 (ms) | CPUs withheld |
|---|---|---|---|---|---|
| No pacing (`poll_interval=0`) | 16.1; 15.3; 15.9 | 5.6; 4.9; 5.2 | 8.5; 5.1; 9.7 | 12.0; 8.9; 13.2 | 0.6; 0.1; 0.1 |
| **1 ms** | 13.9; 14.4; 13.4 | 5.3; 5.4; 4.6 | 17.4; 11.2; 6.1 | 32.1; 16.8; 9.7 | 1.8; 1.2; 0.0 |
| 1 ms, and `BatchPacer`'s three constants doubled | 13.8; 11.8; 13.7 | 4.3; 3.5; 4.2 | 6.8; 5.8; 7.6 | 15.5; 12.8; 14.9 | 0.3; 0.0; 0.3 |

Pacing saves 13% of the loops' CPU. Its cost in p99 is about 1 ms, judged by the least disturbed run of each row. Slower commits and probes
save a fifth of the other threads' CPU, but add 3 ms more to the PUT p99, which is the limit that churn misses. They are not used.

With events, one run each, the loops took 41.6 s without pacing, 39.6 s at 1 ms and 37.9 s at 2 ms. The default is 1 ms, since 2 ms is also the
client's shortest hedge delay.

| Closed loop of 4 KiB, ops/s | 1 ms | No pacing |
|---|---|---|
| GET, 4 callers, 3 nodes | 12,100; 9,700; 20,600 | 13,400; 12,300; 18,600 |
| GET, 16 callers, 3 nodes, another guest | 130,000; 105,800; 81,600 | 66,500; 54,600; 76,500 |

The noise exceeds any difference. Constant pacing would hold these loops near 4,000 and 16,000 ops/s, so the test works; a loss of 10% is not ruled out.

Pacing does not measurably lower the cost of the saturated 4 KiB mix with TLS, on 6 nodes and 4 CPUs: 81 and 94 µs with it, 95 and 84 without, and 83 and 86 in `d3e4115`.
The nodes' profile of that mix is flat: disk tasks 19%, compilers 18%, socket writes 14% and TLS 10%.

## Pacing is off by default

On 32 vCPUs at 450,000 ops/s, pacing at 1 ms saved 9% of the servers' CPU time, and raised the median second's GET p99 from 5.4 to 7 or 8 ms. The worst window had 18 and 42 ms instead of 13 and 31
(churn-in-memory.md), and 500 µs was also worse than none (warm-up.md). Latency is the limit that churn misses, so the default became 0.
