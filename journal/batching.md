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
