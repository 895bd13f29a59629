# One queue for all tests

## Problem

`.ci/run` took 26 minutes on 32 cores, and ran 1 of 300 reproductions. It ran the linters, Maven, the black-box check and that reproduction in sequence. In Maven a module's tests block its dependents,
and only five clusters ran at a time.

All figures are single runs on 32 shared vCPUs, at load averages of 50 to 250 unless stated. Load also raises CPU time: the same cluster start took 26 CPU s at a load average of 14, and 45 at 250.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| How JUnit runs | Its console launcher on Maven's class path. The runner reads Surefire's properties and executions from the POMs | A Maven for each job: its reactor resolves a module only in a session that compiles it. A second list of the options |
| Size of a job | An acceptance or simulator class, or a package of unit tests | A JVM for each of 250 unit classes, which would repeat 3 CPU s of warm-up |
| How many at once | By its mean cores in `costs.tsv`; see [idle cores](#idle-cores) | Starting jobs by the present load, which differs from run to run (not built) |
| Leftover processes | A subreaper kills and reaps them, which also counts their CPU time, and needs no root | A PID namespace, see below |
| Compilation | Once for the tests. The release's jars and the lint's classes are built beside it | Error Prone in the one compilation: 137 s before the first test, against 17 |

## The cache

CPU seconds of the 7 servers of a new cluster until it takes writes, at a load average of 14:

| Cache | Both compilers | Only C1 |
|---|---|---|
| None | 26; 34 | 19; 20 |
| That of `epochstore train` | **48** | **38** |
| The same without `AOTCompileEagerly` | 22 | 17 |
| The same without its method profiles | 18; 19 | 12; 13 |

So the guess that the tests should simply use the production cache was wrong: with it, every server compiles 7,000 methods at its start. Its training also [did not end](bugs/train-does-not-end.md) in the first whole run.
`StartTraining` has no load and records no profiles. With the commands' cache it takes 14 to 39 s and about 30 CPU s, beside the unit tests. At a load average of 200, a start then took 28 instead of 45 CPU s,
and 19 instead of 28 with only C1. The reproductions run without it, on the checkout's `bin/epochstore`, whose cache the benchmarks use.

## Compilers

Half of a unit test's CPU time was compilation. CPU seconds:

| Options | `CounterexampleTest` | Package `ledger.coordinator` |
|---|---|---|
| Default | 51 | 70 |
| Only C1 | 29 | 54 |
| **`FreqInlineSize=50`, `InlineSmallCode=500`** | 32 | 46 |

The last row keeps the hashing intrinsics. Maven and the acceptance tests' servers have these options too, where their gain was not measured by itself. A profile of servers with only C1 found nothing large:
8% in the leak detector's stack traces, 5% in SHA-256, and 18% in the kernel.

## Whole runs

| Jobs | First run: CPU s | With the cache and less inlining: CPU s |
|---|---|---|
| Acceptance | 10,996 (69 classes, without `DiskFaultTest`) | 9,571 (77) |
| Black-box | 3,516 | 2,975 |
| Simulator | 1,668 | 1,439 |
| Unit | 1,649 | 1,154 |
| Reproductions | 41 (1) | 594 (13) |
| Lint | 584 | 271, ended by a warning |

The second took 802 s and 16,045 CPU s for 3,935 tests, while other work used about a third of the CPUs. That CPU time is 501 s of 32 cores, after 30 s of compilation. `costs.tsv` has the time of each job.

All 294 reproductions took 1,158 s and 24,006 CPU s beside other work, in alphabetical order and about 22 at a time. A case uses 1.1 cores on average, so it counts as at least 1.25.
With those times, the queue's order gives 1,033 s for the 281 fixed ones on 32 cores; that is computed, not measured.

With 2 cores for each job and little other work, a run took 644 s with its build, and 16,800 CPU s. But 90 to 160 threads were runnable on the 32 cores, and each of two runs failed one test by starvation:
`OverloadCommandTest` (below), and `BenchCommandTest`, where 7 requests exceeded their 5 s beside one more cluster outside the queue. With 3 cores for each job, a run passed in 721 s.

## Idle cores

That run, on an idle machine, used 15,952 of 22,848 CPU s. Its build was incremental and took 7 s, so the queue lost the rest:

- Unit tests use 1.15 cores on average, and counted as 3. The simulator and the linters held 3,100 core seconds, although they could wait for any idle CPU.
- `OverloadCommandTest` uses 2 of its 8 reserved CPUs, for 190 s. While it waited for the caches, long jobs took those CPUs, and then nothing started until they had ended.
- The times in `costs.tsv` were from a loaded machine, which understates a job's mean cores.

The table replays the queue's code on that run's times. The load is the sum of the running foreground jobs' mean cores; in the real run its median was 22.5, and its 95th percentile 26.4.

| Rule, each added to the last | Seconds | Load: median, 95th percentile |
|---|---|---|
| 3 cores for each job, with the new times and the reservation kept free (the real run: 714) | 742 | 22.3, 26.4 |
| A single JVM counts as its mean, at least 1.25; a job with clusters as its mean / 0.88, at least 2 | 632 | 26.0, 28.5 |
| The simulator and the linters run in the background: `SCHED_IDLE`, and nice 19 for their autogroup | 561 | 24.8, 27.2 |
| Only C1 in the servers of 15 more acceptance classes | 544 | 24.9, 27.6 |
| The same if every job takes 10% longer on the fuller machine | 600 | |

These are computed, not measured. The clusters' load stays near that of the run that passed, whereas 2 cores for each job admitted 16 clusters that need 2.5 each. With 0.8 in place of 0.88 for all jobs, the third row was 614.

Attempts to use less CPU time, one run each, at load averages of 70 to 240:

| Attempt | CPU s | Kept |
|---|---|---|
| Only C1 in the servers of 14 classes that move little data (before: the idle run) | 1,791 to 1,445 | Yes |
| `CompileThresholdScaling=4` for a black-box scenario. C1 is 28% of its profile, but the interpreter takes what it saves | 62 to 69 | No |
| `-XX:-Inline`, likewise | 62 to 69 | No |
| Only C1 for `bin/lint java` | 384 to 393 | No |
| One simulator thread in place of 4: for 7 defects that are found early; for one at seed 102 | 52 to 44; 110 to 114 | No |
| One thread and only C1 | 52 to 36; 110 to 146 | No |

What remains is flat: a server's first 30 s cost 3 to 8 CPU s, in the interpreter, C1 and linking. The floor for the present tests is about 490 s.

## The longest jobs

| Job | Cause | Change | Seconds |
|---|---|---|---|
| `DiskFaultTest` | [Its audit](bugs/copy-audit-grows-with-load.md) | Concurrent reads | Over 800; then 86 and 140 |
| `OverloadCommandTest` | Seven clusters in turn | One at a time for each 8 cores. **Reverted:** the benchmark confines its servers to the same 4 CPUs, so four clusters and the other jobs shared them, and a preload failed. The class now runs in turn on 8 reserved CPUs | 520; then 301 |
| `SeededDefectTest` | The kernel's autogroups give each session one share, and each server has its own session | Four jobs | 725; then at most 112, at a lower load |

## Failures of the whole runs

| Test | Cause | Result |
|---|---|---|
| Two black-box scenarios, with wrong content from the Java client | Each job had a PID namespace. JVMs with equal PIDs met in `/tmp/hsperfdata_root`, and the warning on stdout shifted the driver's answers by one line | No PID namespace. A reproduction that has one mounts its own such directory |
| `rolling_patch_needs_no_operator` | [The check's scan of the disks](bugs/disk-scan-skips-records.md) | Fixed |
| `GatewayOverloadTest` | [The test's own CPU time](bugs/burst-test-times-out.md) | Replaced |
| `crash-during-snapshot-install` | The script listed a directory while the member replaced it | Fixed |
| `read-beside-write-fails` | It starts a busy loop for each CPU, beside 21 other cases | It gets 6 CPUs to itself |
| `GitLfsTest.shedsABatchRequest…`, in 1 of 2 runs | [200 TLS connections of the JDK's client within its 2 s](bugs/lfs-shedding-test-times-out.md) | Replaced |
| `LargeReadFaultTest`, once | [The background load had the copy repaired before the pause](bugs/damaged-copy-test-times-out.md) | The load stops earlier |
| `duplicate-put-reported-as-new`, in 2 of 4 runs | [A change of path failed the request to the distant replica, which then counted as "absent"](bugs/duplicate-put-reported-as-new.md) | Fixed |
| `zstd-uploads-deadlock-on-memory`, in all 4 runs, and both with release 0.3.0 | [The node counted its own wait for memory against the client](bugs/memory-wait-expires-grpc-upload.md) | Fixed |
| `BenchCommandTest` and `OverloadCommandTest`, once each | Operations timed out or were shed at load averages of 200 | Unchanged |

## The reproductions' clusters

Four unrelated classes were named `Cluster`. One remains, and the others derive from it: `FaultCluster` and `StressCluster` on `epochstore cluster start`, and three on `ConfiguredCluster`, which has their
process control, TLS and requests. That removed about 380 lines. Those three still differ in methods such as `get_json` and `put_blobs`, where one exits on an error and another tolerates it. One set of methods would
change what about 100 scripts tolerate, and a passing run cannot show that a script still finds its bug.
