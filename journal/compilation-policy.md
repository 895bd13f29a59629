# When the servers compile

## Problem

Under `churn.json` the compilers took 1 to 2.5 of the servers' 16 cores for the whole run, and the members' other threads had risen from 0.8 cores to 1.3 or more. At a few hundred operations
a second, cold code and compilers were half of the cost of a 1 MiB PUT. The guess was that deoptimization keeps the compilers busy. **That was wrong**: without any, they do as much.

## What JDK 25 does with a trained method

From `compilationPolicy.cpp`. Tier 2 is C1's code with counters, tier 3 is C1's with a full profile and much slower, and tier 4 is C2's.

| The training had the method in | At run time |
|---|---|
| Tier 4 | Tier 2 at the interpreter's first notification, and C2 at tier 2's first. But only once every class that the training's compilation saw is initialized; otherwise as in the next row |
| Tier 3 | Tier 2 likewise. After 200 times `Tier2ProfileDelayFactor` calls, at a notification that finds at most `Tier3DelayOff` methods in C2's queue, it moves on: to C2 if the training's profile has `Tier4InvocationThreshold` calls, and else to tier 3 |
| No tier | Tier 3 after 200 calls, until `Tier4InvocationThreshold` |

A profile ends where C2 takes over, which in the training was after 5,000 calls. The servers' thresholds of 15,000 and 60,000 therefore sent trained methods through tier 3 again, where the members' hot path stayed.

## The design

- **The training never reaches C2.** Each profile covers all its steps, and every method follows the second row, which has one threshold and waits for no class.
- **That threshold is 16,384 calls**, and 49,152 on members. A C2 compilation takes about 6 ms here. If it saves 100 to 400 ns a call, it pays back after 15,000 to 60,000.
  A path with 30 requests a second has tier 2 after 9 s, and C2 after 9 minutes.
- **No uncommon traps.** C2 compiles the branches and types that it has not seen as ordinary calls. This needs [lambdas that are ordinary classes](build-time-classes.md). The load generator has the option too.
- **No eager compilation.** It no longer lowered the drain's spike in the table below. In [the whole benchmark](churn-tail.md) it lowers that second, but not the worst window, and costs a restart 7 s.
- **No machine code in the caches**, so that they fit every CPU model. A training takes 3 to 8 minutes on two cores, and can now be done once for a fleet.

## Each option alone

An idle 32-vCPU Zen 3 guest ran four clusters side by side, each with 4 nodes, a fifth that is added, and 3 members on 5 CPUs. The load was the mix of `churn.json` at 90,000 ops/s with TLS: 10 s of warm-up,
and 22 s with a pause, a drain, the addition and an election. A row is one run, or two. Times are CPU seconds of all nodes or members, for the warm-up and for the events. C2's first figure includes the start.

| Variant | Nodes | Their C2 | Members | Their C2 | A node's deoptimizations | GET p99 at the drain (ms) |
|---|---|---|---|---|---|---|
| Before | 34.3; 72.1 and 31.9; 68.4 | 18.7; 8.8 and 17.6; 8.9 | 5.9; 18.7 and 6.7; 18.3 | 1.1; 1.1 | 27, 29 | 155, 105 |
| ... members have the nodes' thresholds | 33.7; 73.1 | 18.3; 9.1 | 5.3; 15.9 | 3.5; 3.3 | 27 | 87 |
| ... and classes from the build | 33.9; 75.3 | 15.4; 8.1 | 5.5; 15.2 | 3.0; 3.6 | 16 | 69 |
| ... and thresholds of 2,500 to 5,000 calls | 23.7; 67.1 | 31.3; 12.8 | 3.5; 14.9 | 9.1; 5.0 | 32 | 34 |
| ... and a training without C2. **The base of the next rows** | 25.6; 67.0 and 24.6; 65.4 | 33.3; 17.4 and 29.6; 17.2 | 3.1; 13.1 and 3.7; 14.2 | 8.4; 5.3 | 34, 33 | 69, 62 |
| No uncommon traps (kept) | 23.7; 65.3 | 32.2; 17.4 | 3.6; 14.5 | 9.9; 5.2 | **0** | 67 |
| A threshold of 20,000 calls (16,384 kept) | 24.9; 64.2 | 29.8; 16.8 | 4.0; 13.5 | 7.4; 5.0 | 31 | 53 |
| No eager compilation (kept). C1 took 7.2 s at the start, not 11.6 | 24.5; 63.7 | 31.5; 16.7 | 3.5; 13.4 | 8.1; 5.0 | 32 | 67 |
| Few loop optimizations, no loop predicates | 24.7; 64.4 | 29.0; 15.3 | 3.8; 14.0 | 8.3; 4.3 | 28 | 68 |
| Half the inlining limits | 28.8; 70.1 | 23.5; 10.1 | 4.0; 15.0 | 6.5; 3.8 | 29 | 69 |
| C2 at `SCHED_IDLE` from the start, with an unbounded queue | 39.3; 84.9 | 13.4; 4.1 | 5.3; 15.8 | 5.9; 2.8 | 12 | 59 |
| Only C1. The nodes were overloaded | 42.0; 91.7 | | 3.6; 12.6 | | | 139 |

So the members' thresholds were the cause of their CPU time. The nodes' own threads need a quarter less in the warm-up and a tenth less later, **but their C2 does nearly twice as much in these 32 s**. The training without C2
gained nothing by itself in this table. It is kept because it gives all methods the one threshold. Trap limits of 1 with `-UseTypeSpeculation` made the JVM ignore the cached profiles, and say nothing.

The warm peak, as a closed loop of the 4 KiB mix with TLS, on 3 nodes and 3 members on 2 CPUs of a busy guest, after 45 s:

| | Thousand ops/s |
|---|---|
| Before | 123; 137; 127 |
| **After** | 143; 143; 147 |
| ... with uncommon traps | 127; 138; 141 |
| ... with half the inlining limits | 126; 128; 126 |

Without traps, the generator had 29 deoptimizations instead of 426 in that load, at the same 10 µs an operation.

## Attempts that failed

| Attempt | Result |
|---|---|
| Tier 2 after 64 calls, and notifications every 2,048 | The start of 6 JVMs took 8.4 s of C2, since a method without branches goes there at its first notification. It was 3.0 s with 16,384 and the next row |
| `CompileThresholdScaling` for 19 packages that only a start uses | C1 matches the patterns for every queued method whenever it selects one. In an HTTP load it took 11.8 s on 3 nodes, against 3.3 s without them |
| Tier 2 after 1,024 calls | A node's start: 0.4 s less of C1, and 0.3 s more in its main thread |
| C2 after 4,096 calls, for the HTTP mix | No gain. C2 has a backlog for over 40 s either way |
| C2 after 1,000 calls, for 1 MiB PUTs | 14.2; 16.8; 10.9 ms, against 12.6; 12.7; 12.9 with 50,000 and 12.0; 11.7; 10.8 with only C1. In a run of 3,400 PUTs, no C2 compilation pays back |

## A restart of all servers

8 nodes and 3 members on 3 CPUs of an idle guest, one run each. `restart-under-load` ran at 300,000 ops/s, two thirds of the earlier peak, beside `restart-near-peak`.
The later runs also have that hour's change of the threads' priorities, which was not separated.

| | Ready (s) | 90% goodput from (s) | `restart-near-peak`, which needs 0.80 |
|---|---|---|---|
| Before, on another guest | 19.3 | 27 | 0.76 |
| After | 17.1 | **Not within 38** | 0.80, rounded; the exit code was not kept |
| After, and nodes without `AlwaysPreTouch` in the first two columns | 18.9 | 28 | 0.92 |

**The target of 20 s is missed, and no gain is shown there.** Ten more runs of these two scripts had a host that withheld 4 to 6 CPUs; all missed by far, only C1 included. With 4 nodes on 2 CPUs of a busy guest at 190,000 ops/s, the servers were
ready after 13.5, 16.0, 14.5 and 14.1 s, against 17.8, 16.1 and 17.9 before, and at 90% from 24, 36, 28 and 23 s, against 35, 27 and 34.

The starts take 48 CPU seconds, and C2 another 25 before the nodes carry the load. That is 24 s of 3 CPUs without any request. The pre-touching stays, since its effect on the tail was not timed again.

On the same guest, a native 1 MiB PUT took 11.5 to 12.7 ms in six runs, against 11.8 to 13.2 earlier. That includes other changes of the write path.

## What stands in the way

- **C2 needs 8 to 9 s for each node**: about 1,500 methods in a flat profile, and 400 more once data moves. JDK 25 cannot cache that code. Less inlining saves a third of it, and costs an eighth of the peak.
- **A node's start under load costs about 4 s.** The largest parts are C1 (0.9 s), C2 (0.6 s), the pre-touching (up to 0.5 s), the JDK's table for P-256 (0.25 s) and picocli (0.25 s), whose class files are too old for the cache.
- A trial that moved the mapped cache and the metaspace to huge pages from outside lowered the Java time of a 1 MiB PUT from 6.0 to 4.6 ms, in one run. The JVM has no option for the cache's mapping.
