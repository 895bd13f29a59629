# Cold code

## Problem

In its first 45 s under churn, a node compiles about 5,000 methods with C1 and 1,500 with C2, and discards about 100 optimized ones. The compilers take 55% of its
CPU time in the first 8 s. Of the remedies below, only eager compilation was kept. [cold-start](cold-start.md) later returned to late C2 and the extended training.

The machines were 8-vCPU AMD EPYC guests whose host withheld up to 2 CPUs, so only large differences show.

## A restart of all servers

Eight nodes and three members shared 3 CPUs, and were killed and started at 250,000 ops/s with 2% PUTs. That is about half of the warm peak of an earlier run, which was 510,000 or
more. They were ready 14 to 22 s after the start. Each line is one run.

| Training | Options | Goodput in each second after ready, % | Nodes' C2 time in those 10 s | CPUs withheld |
|---|---|---|---|---|
| Present | Present | 12, 13, 22, 44, 79, 86, 97, 98 | 10.3 s | 0.4 |
| Present | Only C1 | 99, 99, 99, 100, 100, 100, 100, 100 | None | 0.2 |
| Present | Late C2 | 21, 70, 97, 98, 99, 100, 100, 100 | 4.6 s | 0.5 |
| Extended | Present | 27, 20, 12, 8, 4, 12, 23, 25 | 8.4 s | 1.8 |
| Extended | Present | 6, 14, 10, 3, 1, 4, 21, 42 | 9.1 s | 1.0 |
| Extended | Late C2 | 44, 20, 27, 82, 95, 98, 84, 97 | 5.8 s | 0.4 |
| Extended | Late C2 | 48, 20, 26, 65, 94, 94, 98, 98 | 5.3 s | 0.6 |
| Extended | Late C2 | 83, 64, 28, 20, 70, 80, 74, 97 | 5.2 s | 0.1 |

In the first run the compilers used 32 s of CPU time after ready, and 3 CPUs have 15 s in the 5 s within which latency should be normal.
With only C1 the GET p99 was still about 250 ms after 20 s, against 32 ms at the end of the first run.

"Late C2" is `Tier2InvokeNotifyFreqLog=15`, `Tier2BackedgeNotifyFreqLog=18`, `Tier4InvocationThreshold=30000`, `Tier4MinInvocationThreshold=3000`,
`Tier4CompileThreshold=90000`, `Tier4BackEdgeThreshold=200000`, `PerMethodTrapLimit=1` and `PerBytecodeTrapLimit=1`. It recovers sooner, but full speed comes later:

| With TLS and the extended training, alternating | Present options | Late C2 |
|---|---|---|
| 4 KiB mix after 20 s of load, µs/op | 54; 58; 52 | 67; 73; 65 |
| 1 MiB PUT/s | 146; 131; 137 | 147; 118; 135 |

## Options under churn

Five nodes and three members on 6 CPUs, for 20 s, with a pause, a drain, an add, a kill and a restart. One run each. No row had a tail that could be told from the noise.

| Load | Options | Nodes' C2 (s) | Loops (s) |
|---|---|---|---|
| 80,000 ops/s, TLS | Present | 13.7 | 39.6 |
| | Trap limits of 1 | 12.8 | 39.5 |
| | Late C2 | 11.1 | 42.7 |
| | Late C2, and about half the inlining limits | 7.4 | 44.8 |
| 40,000 ops/s | Present | 14.4 | 35.8 |
| | `AOTCompileEagerly` with `SkipTier2IfPossible` | 13.2 | 34.7 |
| | Half the inlining limits, and fewer loop optimizations; 2.6 CPUs withheld | 9.5 | 31.9 |

## An extended training

Commit "Train the servers' cache with TLS, HTTPS, bursts and uploads", reverted, runs the scenario with and without TLS. The guess was that TLS servers
would start sooner and compile less. They did neither; the cause was not profiled.

| With TLS, alternating | Present | Extended |
|---|---|---|
| A node's CPU time until a new cluster is ready (s) | 5.7; 6.5; 6.2 | 7.0; 6.8; 7.2 |
| Nodes' C2 time under churn (s) | 14.1; 14.1 | 15.7; 15.8 |
| Training time (s), not alternating | 66; 70 | 120; 99 |

Its first version, which the restarts and churn runs used, wrote the uploads as a preload, and one timeout on a busy machine failed the training. Its effect on HTTP and on a burst of uploads was not timed.

## A warm-up inside the process

Commit "Warm a new node on a temporary cluster in its JVM", reverted, runs that scenario before a node with an empty directory starts. With five nodes on 6 CPUs it had not finished
after 60 s, and had cost each about 76 s of CPU time, against the 4 s that a node compiles during the churn run. Its sockets also took ports of the real nodes, which lay in that guest's
ephemeral range. So the cluster never started, and the gain is unknown. A cheaper warm-up would need no ledger and no load generator.

## Not tried

Many traps are at call sites whose receivers are lambdas or generated codecs, and in the classes that the JVM generates for a pattern `switch`, as in `StorageNode.handleRequest` and
`ConnectionAdmission`. The cache seems to keep no profile of those classes.

## Eager compilation

The small guests could not show a tail. These runs are the first 14 s of `churn.json` at 450,000 ops/s in memory, on 16 of 32 vCPUs, of which the host withheld at most 0.3. Each line is one run,
without paced polls. "Slices" gives the loops, commit threads and collector a scheduler slice of 300 µs. "Idle" moves a warm process's C2 thread to `SCHED_IDLE`, and its C1 thread to nice 10.

| Variant | Worst window GET; PUT p99 (ms) | The drain's second | The addition's second |
|---|---|---|---|
| Unchanged | 21.8; 42.5 | 39; 70 | 16; 29 |
| BBR instead of Reno | 18.4; 35.1 | 33; 53 | 15; 26 |
| Slices | 17.4; 32.5 | 28; 45 | 16; 31 |
| Idle | 22.7; 41.5 | 39; 63 | 20; 35 |
| **`AOTCompileEagerly`** | 12.2; 24.4 | 20; 36 | 14; 22 |
| Eager, slices | 12.3; 22.5 | 19; 33 | 15; 24 |
| Eager, slices, idle | 11.0; 20.0 | 18; 28 | 11; 18 |
| The same, with polls paced at 500 µs | 16.5; 37.9 | 32; 67 | 17; 28 |

Eager compilation nearly halves the drain's spike, and is now on, although the option is experimental. The scheduler changes are within the noise, and were applied from outside, so there is no code of them.
The price is about 7,000 C1 compilations at each start. Their effect on a restart under load was not timed.

## A ramp of a restarted node's reads

Two runs of `churn.json` at 450,000 ops/s in memory missed only the window of the patched node's restart. The guess was that the cold node gets its reads too soon.
Commit "Give a restarted node its reads back over 10 seconds", reverted, has clients return them by digest. With a node killed at 1 s and restarted at once, one run each:

| Clients | GET p99 in seconds 2 to 7 (ms) | CPUs withheld |
|---|---|---|
| With the ramp | 8, 28, 11, 9, 11, 9 | 2.1 |
| **Without** | 18, 10, 4, 4, 4, 5 | 0.3 |

The first run is disturbed, but the second shows that the guess was wrong: without a ramp, latency is normal 3 s after the kill. In a whole run the slow seconds were
49 to 53, before the `resume`, while the new JVM's compilers took CPUs from the other nodes' loops. A resumed node also gets reads only as it catches up.
