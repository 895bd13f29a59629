# The tail of the events in `churn.json`

## Problem

At 450,000 ops/s, commit `e0e9ca83` had a worst-window GET p99 of 61 to 89 ms, against 37 to 74 for release 0.3.0, and one operation of over 1 s in every run ([where-time-goes](where-time-goes.md)).
That operation was [a bug of the client](bugs/skipped-copy-delays-write-for-a-second.md). This entry is about the p99. **No attempt below lowered it beyond the spread of the runs.**

## Method

`bench/scripts/profile-run` with TLS, the data in memory and the servers on 16 cores of a 32-vCPU AMD EPYC guest. Each series had a new guest, and ran its variants in turn. All have the fix of that bug.
A figure is one run's worst-window GET; PUT p99 in ms. In parentheses are the CPU seconds that the host withheld in the run's 100 to 120 s, and the seconds that the `add` took.

| Series | Variant | Runs |
|---|---|---|
| 1 | Defaults, with a log of stalls | 79; 168 (39, 54) |
| | C2 after 81,920 calls instead of 16,384 | 65; 116 (2, 52). The quiet seconds had a GET p99 of 11 instead of 7 |
| | Eager compilation | 26; 56 (1, 26) |
| 2 | Eager compilation | 53; 93 (29, 54) and 54; 122 (3, 52) |
| | Verification's floor rises from 3 to 48 MiB/s in 2 s, instead of starting there | 54; 123 (13, 39) and 49; 92 (4, 39) |
| | Both | 155; 367 (47, 54) |
| | Both, with only the nodes eager | 61; 132 (36, 38) |
| | Both, and no third copy is skipped | 25; 52 (1, 29) |
| 3 | Defaults | 48; 112 (5, 52) and 28; 52 (1, 29) |
| | The compilers return to the normal priority after 5 s of overload, instead of 1 s | 42; 90 (23, 52) and 42; 96 (7, 37). **The first failed 37,169 operations**; its timed seconds had none over 232 ms |
| | That, and a final repair floor of 144 MiB/s instead of 96 | 47; 104 (4, 37) and 38; 139 (1, 36) |
| | That, and the compilers are lowered after 2 s of CPU time instead of 4 | 61; 133 (3, 39) |

Series 2 and 3 omit two index lookups for each small copy that is verified. That is the only change that was kept, and it was not timed alone. Series 3 also has `455b70fb`, which applies a large epoch faster.

An earlier series of six runs had a host that withheld 81 to 482 CPU seconds. **Every run failed operations, from 46,522 to 5.8 million**, with a GET p99 of 176 to 4,915 ms; in five a retire was unfinished. No answer was wrong and no blob was lost.
It decides nothing about its variants, which included verification threads at a low priority.

## What the runs show

- **The cores are full, so the host decides.** From the `add` to the maintenance, the loops run 10 cores and wait 3 to 4 for one. The compilers take 2 to 2.5, the members 1, and the other threads 3.
- **There are two regimes.** The three runs whose `add` took under 30 s had 25 to 28; 52 to 56 ms, with or without eager compilation, and the three idlest hosts. In all others the fill lasted into the member's restart and
  the maintenance. Whether that overlap raises the tail, or both only follow from slower CPUs, was not separated.
- **Eager compilation helps two seconds, and not the worst window.** The drain's second has a GET p99 of 16 to 25 ms instead of 23 to 40. But a restarted member compiles for 3 s, and two runs had their worst second there.
  With 11 servers on 3 CPUs at 300,000 ops/s, `restart-under-load` reached 90% after 42 s with eager nodes, with or without eager members, against 35, 34 and 34 s. So it stays off.
- **The maintenance's second is mostly the start of verification, and not its epoch.** In a profile at 67,500 ops/s, a large map took each loop about 4 ms, where [small-request-costs](small-request-costs.md) had seen 20.
  Verification then took a fifth of the loops' time. At 450,000 its threads take 0.7 to 1.2 cores, and C2 has a burst of one more core for 3 s. Iterations of the loops took 70 to 100 ms for half a second, in which nearly all PUTs and misses, and half of the other reads, took over 40 ms.
  The rising floor did not remove that second's spike.
- **A wrong guess:** that C2's burst is the compilers' return to the normal priority, which would feed the overload. It stayed with the delay of 5 s. That delay cost a restart nothing: 34 s either way, and 0.91 against 0.92 in `restart-near-peak`.
- **The higher floor** retired the dead node in 13 and 14 s instead of 17 and 23, without a better tail. It was not timed on disk, and so not kept.
- **Collections** take 4 ms, and 20 at p99. The longest waited over 30 ms for a thread to reach the safepoint.

## Left

- When the maintenance ends before second 58, the node's restart falls into the timed load. Its start takes about 3 cores for 3 s, probably mostly for the parallel build of its index, and gave that second a PUT p99 of up to 251 ms. That needs nodes that share CPUs.
- The generator starts operations 30 to 70 ms late in single seconds between the kill and the substitution, also on idle hosts, and the GET p99 follows it. The cause was not found.
- The limits of 10 and 25 ms need spare cores, which no pacing gives at this rate: even the quiet seconds have 6 to 9; 11 to 15 ms.
