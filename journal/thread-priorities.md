# Which thread gets a busy CPU

## Problem

During the events of `churn.json`, the replicas' loops ran 9.6 cores and waited 3 to 3.8 for a CPU. The compilers have a backlog for the whole run, and `CompilerPriority` gave a compiler with a backlog the normal priority.
A waking thread waits until the running one has used its slice of about 3 ms.

## Attempts

These are from the rig of [small-request-costs](small-request-costs.md#why-the-loops-take-10-cores-at-any-rate), at the load of 225,000 ops/s. The variants of one group alternated every 3 s within one run.
Latencies are the median second's GET; PUT p99 in ms. With events, a variant may get the calmer seconds by chance, so the loops' wait is the more reliable figure.

| Run | Variant | Loops' wait (cores) | p99 |
|---|---|---|---|
| Steady, beside three busy processes | Default | 1.27 | 5.9; 10.1 |
| | **A slice of 300 µs for the loops** | 1.19 | 5.1; 9.3. It also gained 1.2 to 1.9 ms of GET p99 in three other pairs |
| Events | Loops at nice 0 | 1.91 | 17.8; 28.7 |
| | At −5 | 1.63 | 14.1; 16.8 |
| | At −10 | 1.29 | 12.2; 14.2 |
| Events | Compilers at nice 0 | 1.68 | 12.1; 21.2 |
| | **Both at 10** | 1.27 | 6.0; 13.2. Three whole runs had 1.5 to 1.7 cores of wait and about 12; 21, so most of this was chance |
| | Loops at −10 instead | 1.05 | 8.7; 15.8 |

The whole benchmark at 315,000 ops/s on an idle 32-core guest, one run each:

| Variant | Loops' wait (cores) | Worst window | Drain (s) | Longest collection (ms) |
|---|---|---|---|---|
| Before, first 27 s, on a busy host | 3.0 | 82; 127 | | 55 |
| The optimizing compiler at `SCHED_IDLE`, the same | 2.3 | 68; 232 | | 540 |
| **Short slices, and the compilers at 10** | 2.2 | 22.9; 55.8 | 33 | 83 |
| Also the loops at −6 | 2.2 | 46.1; 36.4 | 59 | 69 |

A higher priority for the loops was built and removed. It starves what they depend on: a collection waited up to 62 ms for other threads to reach the safepoint, misses waited for Raft's threads, and fills took twice as long. It also needs a privilege.

## Choice

The replica's loop, the member's loop, and the commit and read threads have the short slice. The last two were not timed alone.

The compilers have nice 10 once the optimizing one has had 4 s of CPU time, unless another thread runs or waits for 98% of the time. That is the case in which a low priority once collapsed a restart
([jvm-options](jvm-options.md#a-low-priority-starves-a-cold-process)); a backlog alone does not show it. Neither limit was tuned.

The runs above also lowered the compilers of a cold process whose threads were under 80% busy. That was removed: in `restart-under-load --rate 200000`, with 11 servers on 3 CPUs and no ahead-of-time cache, goodput averaged 4% from
second 17 to 35, against 13% before the changes. Both are collapses, and each is one run.
