# What the fixes of 0.5.0 cost, and how they were checked

Each `bugs/*.md` states its own cost. This entry has the measurements of all together.

## Churn

Release 0.4.0 alternated with 60b7a111 on an idle guest with 32 AMD EPYC vCPUs. Each commit's first run also trained its caches.

```sh
bin/epochstore bench workloads/churn.json --tls --server-cpus 0-15 --dir /dev/shm/bench --rate-scale 0.3
```

| At 135,000 ops/s | 0.4.0 | 60b7a111 |
|---|---|---|
| Verdict | Over the latency limits; passed; passed | Passed three times |
| Wrong or failed operations, lost blobs | 0 | 0 |
| Worst window's GET p99 (ms) | 16.8; 7.7; 8.1 | 8.9; 7.4; 7.3 |
| Worst window's PUT p99 (ms) | 32.5; 15.9; 16.2 | 22.9; 17.5; 15.6 |
| Slowest operation (ms) | 827; 163; 105 | 107; 105; 103 |
| The nodes' CPU time for each operation (µs) | 95.5; 87.7; 87.5 | 88.4; 87.3; 85.8 |

Without `--rate-scale`, on another such guest, all six runs were correct without a failed operation, and over the latency limits:

| At 450,000 ops/s | 0.4.0 | 8e00424c |
|---|---|---|
| Worst window's GET p99 (ms) | 108.5; 58.4; 29.6 | 53.0; 44.0; 49.2 |
| Worst window's PUT p99 (ms) | 223.2; 133.1; 112.1 | 127.0; 99.3; 75.3 |
| Slowest operation (ms) | 1,098; 1,057; 1,130 | 672; 305; 229 |
| The nodes' CPU time for each operation (µs) | 32.4; 31.7; 31.5 | 31.7; 31.6; 31.3 |

The fixes show no cost at either rate.

## Independent tests

Model-run tests read the fixes and tried to break them on real processes. Their finds are in `bugs/`.

| Subject | Finds |
|---|---|
| The gateway, Git LFS and writes | 7, of which 4 were caused by the fixes |
| The ledger's decisions and sync | 3, with one loss and one regression |
| Python, mirrors and trees | 5, with 2 regressions |
| The store and the Raft layer | 3, all about purged bytes that stayed. 30 changes of members under faults kept one history |
| Caches, quotas and recovery | 5, with 3 regressions |
| The fixes of those finds | 3. Their own fixes have had no independent test |

The simulator passed the seeds 33000000 to 33009999 at 60b7a111. There, `bin/reproduce --fixed` passed 436 of 440 cases on a saturated machine. Three spoke version 3 of the RPC protocol, and pass at version 4.
`many-generations-exceed-heartbeat` takes up to 20 minutes, and met the runner's timeout of 15, which is now 30. `bin/reproduce rolling-upgrade` passed at be489e11.

Three changed tests are weaker than before:

| Test | Change |
|---|---|
| `forgotten-sweep-reduces-redundancy` | It no longer shows that the stored maps lacked the cutoff. `LedgerRecoveryTest` does |
| `BackfillTest.joiningMemberIsNoCopyOfMissedWritesAfterItsPeersRestart` | It blocks the fetches, which sync no longer starves |
| `ClaimTest`, on unfinished uploads | One token may [hold three quarters](bugs/limited-token-blocks-other-uploads.md) of the free space |

## Leads

None has been reproduced unless it says so.

- `BenchCommandTest` failed once beside other work, at a load average near 100: its client shed 34 reads.
- `DrainWithFailuresTest` failed once in 19 runs, at a load average of 180, with a request that ended as `UNAVAILABLE`. It was not diagnosed.
- Abandoned `/tree` requests stay in memory while their directory loads. With the ledger down and 200 connections, the live heap reached 240 of 256 MB.
- One bad sector in `commit-range` prevented three starts of three, although the file is disposable.
- A leader that was killed during its own removal still ran 8 s after the change had finished, at least three times.
- A missing `raft-meta.conf` and a truncated configuration may restore the founders as voters.
- 7 of 240 seeds of one overloaded run of the Raft campaign timed out while closing.
- A ledger member that is frozen with its clock may take buffered heartbeats as fresh for 2 s, and so may two delayed first heartbeats of a connection.
- The probe of a stalled disk reads only the first copy's header.
- `PurgeErasure` refuses a segment that has both a bad sector and no summary. `erasedPurgeCount` may skip a purged copy that was still indexed.
- A mirror's last check has no retry, and ignores an undecided answer. `MountTable` misses mount points behind links.
- A backup's next run may pass over a damaged only copy that the previous one has reported.
- Python: `get_file` once replaced a link to a directory. A half-open connection may stall `is_saved` for hours. With `direct=False` it accepts a foreign cluster of 0.4.0.
- A limited token's evictions raise shared eviction bounds. Uploads of a damaged digest bypass the share of the free space.
- A drain may cut off the download of a cache value that has been replaced.
- Only the command line says that a retention ends Git LFS objects; the dashboard does not.
- The simulator's recovery passes no cutoffs of the stores. Changes of members beside members of 0.4.0 are untested.
