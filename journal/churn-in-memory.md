# Churn at 450,000 ops/s in memory, and a slow maintenance

## Problem

On a disk, `churn.json` at its full rate had a PUT p99 of about 550 ms, and `maintenance` took up to 16 s. Runs on tmpfs, which is not
durable, separate the servers' own stalls from the disk's.

## The failing seconds

Two runs of `dd2cc4d`, patched to read from tmpfs on the loop, on 32 AMD EPYC vCPUs with the servers on 16. The guest's memory was touched
beforehand. Both were correct, and both missed the limits.

| Run | Worst GET; PUT p99 (ms) | Server CPU (µs/op) | Epochs | `maintenance` (s) | Settled after (s, of 15) | Stolen CPUs |
|---|---|---|---|---|---|---|
| Plain | 11.3; 27.6 | 31.0 | 237 | 7.2 | 9.8 | 0.85 |
| Under async-profiler | 10.9; 30.2 | 31.3 | 209 | 2.9 | 11.0 | 0.06 |

A quiet second had 4 and 8 ms. The drain's first second had 20 and 40, the addition's 9 and 18, and the kill's 10 and 24. In each of those three the
compilers used 3 cores instead of 0.4, and the loops waited 2 to 3 s for a CPU instead of 0.2.

The replica loops had 621 of the 838 CPU seconds, the compilers 79 and the commit threads 43. Within the loops:

| Part | Share |
|---|---|
| `send`; `recv`; `epoll_pwait2` | 30%; 6%; 6% |
| Small reads, with `preadv2` and the response's encoding | 20% |
| Writes, up to the append | 10% |
| Log pages, on both sides | 2% |
| Map adoption | 0.4% |

So packets cost most, which batching.md addresses. A node's young collection took 1.8 ms at the median, but up to 36 ms while data moved. On a smaller guest, pauses of
30 ms used about 10 ms of CPU time, so the collector also waits for a CPU.

## Changes

| Change | Reason |
|---|---|
| Log pages of 256 entries and responses of 512, instead of 1,024 and 2,048 | By the profile an entry costs about 0.7 µs, so a response held the loop for 1.4 ms. Pages that wait for fetches also survive collections |
| The ledger finds its leader without a stream | The lookup runs for each probe, and had 7% of the ledger's samples outside the compilers |
| `MaintenanceHold` | A drain's wave replaces a peer of the node, which voids P8's evidence until the new member has the partition. The next wave does the same elsewhere |
| `SyncRank` | The fetches for which a `maintenance` waits were queued behind all other backfill |

The last two causes come from reading the code, not from a trace. The hold ends after 15 s, or a blocked `maintenance` would block a drain. Its fetches go first
but stay throttled, since a partition can have tens of gigabytes.

## Result

`dd2cc4d` alternated with a build that has these changes, and also paced polling and the lower repair floor on a slow disk. Four nodes and three members shared 6 of
8 AMD EPYC vCPUs and one disk, at 100,000 ops/s. A fifth node was added at 5 s, one drained from 7 s, and one entered maintenance at 14 s. All runs were correct.

| | Before | After |
|---|---|---|
| `maintenance` (s) | 2.1; 21.7; 2.3 | 6.7; 1.8; 1.9 |
| Server CPU (s) | 128; 135; 125 | 124; 127; 122 |
| Worst GET p99 (ms) | 80; 188; 121 | 73; 151; 152 |
| Worst PUT p99 (ms) | 129; 311; 221 | 180; 234; 268 |
| Stolen CPUs | 0.6; 0.4; 0.2 | 0.4; 0.6; 0.6 |

The long wait did not recur, but three runs do not prove that it is gone, and the 6.7 s were not traced. The other ranges overlap.

## Not established on 8 cores

The changes were not timed apart, and not at 450,000 ops/s. Shenandoah on the servers had one run, which lost 2.7 of 8 CPUs to the host and so shows nothing.
Fewer epochs were not tried again (retire-under-load.md).

## On 32 cores

Whole runs of `churn.json` with the servers on 16 CPUs, and the guest's memory touched beforehand. Each line is one run, and each letter a guest. None passed, and all but the two marked were correct.

| Guest | Code | Load | Worst GET; PUT p99 (ms) | Server µs/op | Median collection (ms) | CPUs withheld |
|---|---|---|---|---|---|---|
| A | `7617607`, polls paced at 1 ms | 450,000 in memory | 18.3; 42.5 | 28.5 | 1.9 | 1.1 |
| A | The same, not paced | The same | 13.0; 31.1 | 31.2 | 1.7 | 0.2 |
| A | Paced, without uncommon traps | The same | 17.4; 41.7 | 29.6 | 1.9 | 0 |
| A | Paced | The same with TLS | 57; 142 | 31.5 | 2.1 | 0 |
| A | Paced | 450,000 on the disk | 13.8; 324 | 26.9 | 2.1 | 0 |
| A | `bench disk --moved 6GiB` | Those writes | PUT 418 | | | 0 |
| C | Not paced, eager compilation (warm-up.md) | 450,000 in memory | 21.8; 35.3 | 31.7 | 4.3 | 2.3 |
| C | The same | 315,000 in memory, TLS | 21.6; 50.2 | 46.4 | 4.4 | 0.3 |
| C | The same | 270,000 on the disk | 8.4; 69 | 47.5 | 4.0 | 0.7 |
| C | The same | 180,000 in memory, HTTPS | Not correct: saturated at 86,900 | 88 for each offered | 12 | 0 |
| D | Also `LazyDigestSet` | 450,000 in memory | 101; 144. Not correct: operations shed, and one event late | 30.8 | 2.4 | 3.7 |
| D | `d3e4115`, whose reads of tmpfs use the read pool | The same | 28.9; 70.1 | 33.1 | 1.5 | 2.1 |
| D | With `LazyDigestSet` | The same | 30.8; 47.4 | 30.0 | 2.1 | 3.6 |
| D | The same | The same | 50.9; 73.7 | 31.2 | 2.2 | 2.7 |
| D | `a7e5d40` | The same | Not correct: goodput 1,735 | | | Not read |

On D the withheld time hides any difference in latency from `d3e4115`, which ran only once. That run settled after 5.6 s, and the present code after 13.8 s or more; on A it took 9 to 10 s.

Without withheld time, the slow seconds are those of the drain (7), the addition (10 and 11) and the restart (50 to 54). The loops are 80% busy, and the first maps of a drain take each about 10 ms of
CPU time, partly in the interpreter. At the addition the compilers take 3 to 4 cores, so the 16 are saturated, and the loops together wait 3 to 4 s for a CPU in that second.

**A regression of the collector.** `ConfirmedCopies` kept each acknowledged digest in a `HashSet` for a second or more, and the median young collection went from 1.9 to between 3.6 and 4.4 ms.
`LazyDigestSet` stores them in a reused array, and it is back at 2.1 to 2.4 ms. Those are different guests. A young generation of 160 MiB, tried before that fix, had pauses of 7 ms.

`PartitionSync` no longer evaluates the cover rule for a partition without former holders. Its update was 30% of an adoption's samples; the change was not timed alone.

`ad677f8` then alternated with `d3e4115` at 135,000 ops/s on the disk, and all runs were correct. Its worst windows had 99/172 ms (9 CPUs withheld), 5.2/13.1 and 4.9/29.2, against
100/169 (11 withheld), 5.1/15.0 and 4.4/42.0. At 450,000 in memory its first run shed or failed 2.7 million operations (9 withheld), and the others were correct with 11.0/22.5 and 10.8/19.8.

## The collector again

On a further guest, `ad677f8` passed at 450,000 in memory with 7.5/17.9 ms (0.1 CPUs withheld). With yielding bulk threads (bulk-transfers.md), the ramp (warm-up.md) and JVM logs,
it passed with 9.2/19.5 (0.7 withheld). Those logs showed four young collections a second of over 3 ms, which is more than the 1% that a p99 ignores.

`LazyDigestSet` had assumed that lookups are rare. But `churn.json` has existence checks of recent blobs, so every digest became an object after all. `FlatDigestSet` creates none.
The first 14 s of the workload, one run each:

| Servers | Young collection, median; p90 (ms) | Bytes that survive two | Server CPU (s) |
|---|---|---|---|
| `LazyDigestSet`, under the profiler; without it the pauses were similar | 3.4; 6.9 | 428,000 | |
| **`FlatDigestSet`** | 1.9; 3.1 | 158,000 | 180 |
| ... and huge pages for `malloc`, since index lookups are 9% of the loops' time (not kept) | 1.9; 3.2 | 167,000 | 186 |

The drain's first second stays at 16 to 19 ms. For about 300 ms, map adoption and the first pulls add work to loops that are 80% busy, while the compilers take a
further core or two. Three quarters of a node's allocation are copies of small blobs: from the page cache, from `HotBlobCache`, and from requests. Lending them instead was not tried.

`128b8be` alternated with `d3e4115` at 450,000 in memory on another guest. All runs were correct, and none passed.

| | `d3e4115` | `128b8be` |
|---|---|---|
| Worst GET p99 (ms) | 26.1; 12.7; 14.8 | 20.5; 12.8; 10.2 |
| Worst PUT p99 (ms) | 42.2; 31.0; 30.7 | 32.5; 26.1; 19.2 |
| Server CPU (s) | 864; 913; 915 | 865; 872; 866 |
| Settled after (s) | 6.2; 2.4; 5.8 | 11.3; 10.8; 10.2 |
| CPUs withheld | 3.1; 0.1; 0.2 | 1.1; 0.1; 0.4 |
