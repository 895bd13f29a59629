# The servers' CPU cost under churn

## Problem

`churn.json` at 135,000 ops/s costs 73 µs of server CPU an operation, against 63 in `d3e4115` (retire-under-load.md).
The replica loops' part of the increase was not attributed.

## Method and hardware

Three guests, A, B and C, with 8 AMD EPYC vCPUs each. Six nodes and three members shared 6 CPUs, and served the churn mix at 54,000 ops/s
for 30 s, with a drain, an add, a retire and a restart in maintenance. Server CPU is `server_cpu_s`. Thread times are sampled from `/proc`,
and include the start, preload and read-back. All runs were correct. No run with events passed, in either version.

## Where the time goes

| Server CPU (s), one run each | `d3e4115` | `526ebe8` |
|---|---|---|
| A | 103.7 | 126.6 |
| A, under async-profiler | 118.7 | 131.3 |
| B, under async-profiler | 118.6 | 134.2 |
| C, 20 s without events; the old run lost 0.9 CPUs to the host | 52.0 | 60.8 |

The profiler attached to different subsets of the nodes, so only shares compare. These are of the loops' samples, on A:

| Part | Old | New |
|---|---|---|
| `appendBlob`, which now reads a duplicate's copy and checks that its file exists (P3) | 0.8% | 3.0% |
| Results of verifications (P10) | None | 1.0% |
| Timers | 5.9% | 6.6% |
| `ConnectionAdmission.startRequest`, without the handler | None | 0.7% |

That is under 5% of the loops' time. The rest of their increase is not attributed: no other method stood out.

## Batching verifications

The first four requests of each batch started one task each, which woke a thread and opened the segment again.

| Variant | Read threads (s): A; B; C | Server CPU (s) | Stolen CPUs |
|---|---|---|---|
| Unchanged | 7.3; 7.8; 10.0 | 126.6; 117.7; 128.6 | 0; 1.4; 1.2 |
| All tasks start after the loop step | 4.5; 5.7; 4.2 | 128.7; 138.3; 120.9 | 0.1; 0.1; 0.7 |
| The first task starts at once (B and C only) | 5.8; 4.8 | 119.3; 114.8 | 1.3; 0 |

The second variant failed `ReadFaultTest.answersEveryVerificationWhenClosed`, since no read had started when the store closed.
The third, which defers `startReads` to the next loop step while a task is running, gains about 2 s in the read threads, by the pair with equal
stolen time. In the total that is within the noise, so it was not kept.

Not tried: more ahead-of-time training, and keeping sync's small messages off the socket threads.
