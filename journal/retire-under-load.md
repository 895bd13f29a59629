# A verified retire under load

## Problem

With the corrected safety rules, `churn.json` at 135,000 ops/s had a worst PUT p99 of 43 to 133 ms instead of 14 to 24, always from
50 to 55 s (cost-of-safety.md). The retire of two drained nodes ends there, and a restarted node rejoins.

## Method and hardware

The machines and the command are those of cost-of-safety.md. A script sampled `/proc/diskstats` each second, and each thread's CPU
time. The file system is ext4 without a journal, mounted with `discard`. The variants were other values of constants.
Runs are comparable only within one of the three guests, A, B and C. All were correct.

## Cause

Every segment of a retiring node keeps a live record until its last releases. Then all of them died at once, and were deleted 2 ms apart.
The device got 1,044 MiB of discards in second 51, whose PUT p99 was 62 ms, and 231 MiB in second 55, with 29 ms. The seconds
around them had 7 to 9 ms. The restart was a wrong guess: it is still there, and the spike is gone.

A bare program confirmed it. Twelve processes each append 48 KiB and sync every 4 ms, while two others free 512 MiB each:

| Freeing | Time taken (s) | Slowest sync meanwhile, guest B (ms) |
|---|---|---|
| Whole files | 0.1 | 23; 38 |
| **Holes of 2 MiB, each followed by a pause of 3 times its duration** | 0.7 | 3; 3 |
| The same, at most 128 MiB/s | 4.3 | 5; 9 |

A fixed rate gained nothing more, and would need 12 hours for 6 TB. So each step of any reclamation is followed by a pause of three times
its duration. A compaction step includes a commit, so it also slows down when commits are slow. A nearly full disk does not yield.

Holes were preferred to truncation, since recovery and readers already meet them. They start at the file's beginning, whose records were
moved first and are the least likely to be in a socket's queue.

## Fewer epochs

Releases were reported twice a second, in epochs of their own. They now wait up to 5 s for a batch that is needed anyway. A node's last
release, and a report that adds a former holder, do not wait. The safety rules had raised the median from 163 to 191 epochs; the table below has 150 and 149.

## Result

Release 0.1.0 (`d3e4115`) alternated with these changes on guest C, at 135,000 ops/s. The newer side also has the new admission and buffers.

| | 0.1.0 | Now |
|---|---|---|
| Latency limits | Missed; met; missed | Met in each |
| Stolen CPUs | 5.3; 0; 0 | 0 in each |
| Worst window's GET p99 (ms) | 24.6; 5.2; 4.9 | 5.4; 5.3; 4.8 |
| Worst window's PUT p99 (ms) | 49.7; 14.8; 196 | 14.8; 14.6; 14.8 |
| PUT p50 (ms) | 8.5; 4.2; 4.3 | 4.4; 4.3; 4.3 |
| Slowest small operation (ms) | 156; 55; 258 | 122; 45; 239 |
| Epochs | 189; 147; 150 | 154; 149; 145 |
| Server CPU per operation (µs) | 65.3; 62.8; 62.2 | 74.2; 73.3; 72.3 |
| Retire of the drained nodes (s) | 0.1 in each | 16.2; 15.5; 15.2 |

The old release's misses are not a gain of the new code: one had stolen time, and the other a disk that was 3 times slower for 20 s. The latency is
equal to that of its undisturbed run. One new run still had 30 ms in the second of the deallocation, and one had 142 ms in second 34, of unknown cause.

**The CPU cost is 17% higher.** Of the 80 s more in a run, the replica loops have 35, the read threads 19, the compilers 15, the socket threads 8
and the commit threads 4. In a profile of 497 s, verification had 16 s and reclamation under 6 s. The loops' increase was not attributed.

## Other runs, one each

| Guest | Ops/s | Variant | Worst GET; PUT p99 (ms) | Remark |
|---|---|---|---|---|
| A | 135,000 | Without the changes | 151; 223 | 12.9 CPUs stolen, so it shows nothing |
| A | 135,000 | With them | 33; 63 | 7.2 stolen |
| A | 135,000 | Under the profiler | 12.0; 24.2 | 1.2 stolen |
| A | 315,000 | With them | 7.5; 21.0 | Passes. The retire ended after the load, and `maintenance` took 9.6 s |
| A | 315,000 | No holes or compaction in live segments | 7.5; 22.3 | No gain, so they are not postponed |
| A | 135,000 | That, with reports once a second and waves of 32 MiB | 6.0; 778 | 93 epochs and an equally long drain, but 37 ms in its first second instead of 28. The disk stalled 3 s after the last discard |
| B | 135,000 | Without the changes | 6.2; 35.6 | The run that showed the cause |
| B | 135,000 | With them | 6.1; 395 | At most 12 ms from second 50. From 15 to 33 s, without discards, disk writes took up to 25 times longer |
| B | 135,000 | Freeing at 128 MiB/s, less inlining | 4.9; 39.2 | A slow disk from 17 to 29 s |
| B | 450,000 | With them | 15.4; 537 | `maintenance` took 16 s, and the retire ended at 74 s of 75 |
| B | 450,000 | Less inlining | 18.3; 623 | |

At 450,000 ops/s the disk alternated between two states. In one it took 520 MiB/s at 0.2 to 0.3 ms a write, and the PUT p99 was mostly 10 to 25 ms. In the
other it took about 400 MiB/s at 2 to 40 ms, in one run already before the first event.

## The first drain

The worst window of an undisturbed run has the drain's first second, with a PUT p99 of 20 to 22 ms against 7. A log of the deoptimizations showed
about 50 methods on 10 servers in that second, nearly all at type checks: in the list codecs, the type switches of the request path, the store's callbacks and streams.
The ahead-of-time cache keeps no receiver types, so more training cannot remove those. The servers loaded only one class then.

"Less inlining" above keeps those methods out of their callers with `-XX:CompileCommand=dontinline`, so that a trap discards less code.
It gained nothing, and is dropped. With 6 nodes on 6 CPUs of another guest at 54,000 ops/s, in alternating runs, the drain's first second had a PUT p99
of 45, 52 and 72 ms with it, and of 43, 72 and 50 ms without. The log above is from that set-up too.

Warming a process before it takes load was not built.

## The whole change against the release

`d3e4115` alternated with `2c8b031` on a fresh guest with 32 AMD EPYC vCPUs and one disk, servers on 16. All 12 runs were correct, with no declared loss.

| Ops/s | Commit | Worst window GET p99 (ms) | PUT p99 (ms) | Server CPU (µs/op) | Stolen CPUs |
|---|---|---|---|---|---|
| 135,000 | `d3e4115` | 6.0; 5.0; 6.5 | 17.5; 117; 19.8 | 74.8; 67.5; 72.8 | 0.14; 0.36; 0.14 |
| 135,000 | `2c8b031` | 14.4; 8.4; 5.7 | 42.0; 22.7; 17.7 | 84.5; 84.4; 77.9 | 0.03; 0.89; 0.02 |
| 315,000 | `d3e4115` | 29.6; 16.2; 6.7 | 72.7; 651; 119 | 42.7; 37.4; 36.5 | 0.09; 0.18; 0.02 |
| 315,000 | `2c8b031` | 7.0; 23.4; 14.8 | 156; 58.1; 90.6 | 39.7; 45.1; 42.9 | 0.04; 0.46; 0.26 |

The latencies overlap, and the misses were not profiled. The one pass at 315,000 ops/s above did not recur. The CPU time is 15 to 16% higher.
