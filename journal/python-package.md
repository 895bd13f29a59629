# The Python package

Python users had a 60-line example, without failover, trees or ranges. The target for a package was to publish and restore 20,000 files and 1 GiB within twice the command line's time.

The transport has since become `http.client` ([why](bugs/python-client-exhausts-descriptors.md)), and failover [uses probes](bugs/python-reads-fail-in-minority.md).

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Transport | urllib3 on threads, and gRPC batches for many small blobs. A blob that a batch fails to transfer is repeated over HTTP, so one path has the retries and the errors | HTTP alone (see below). gRPC alone: it passes no HTTP/1.1 proxy, does not survive a fork, which data loaders do, and merges "undecided" into "missing". New HTTP batch routes would repeat the gRPC handlers |
| Finding a replica | `GET /v1/placement`, kept for 30 s, or 2 s after a failure | `?redirect=true` costs a round trip for each blob, and cannot group a batch. A refresh at each new epoch has every client fetch the map throughout a drain, to save one hop |
| Protobuf classes | Built at import from a table of 13 messages | Generated code is tied to a range of runtime versions, and its names conflict with other clients of the API |
| Parsing a directory | One entry at a time | One `FromString` expands 160 MiB of empty entries before any limit applies, and accepts `hi` as an empty directory |
| Exceptions | None is an `OSError`; `exists`, `isdir` and `isfile` are overridden | fsspec's defaults turn any exception into `False`, its `walk` skips a directory after an `OSError`, and Zarr fills in a chunk after `FileNotFoundError` |
| Result of a check | Three disjoint sets | The API's `missing`, which includes the undecided |
| Upload | Hash all files, check, and read the missing ones again | One pass would hold the content until each replica's batch is full. The second read comes from the page cache for all but the largest trees |

Wrong guess: one shared `SSLContext` for all connections. urllib3 1.26 then fails for a host that is an IP address, so it gets the CA file's path.

## Speed

All figures are for the mixed sizes of `bin/bench-tree`, with TLS and on tmpfs, on 8 vCPUs that the nodes and other work shared. The machine's load average was 50 to 250, so CPU time says more than elapsed time.
Each row is a restore with one change.

| Change | Before | After |
|---|---|---|
| Batches instead of one HTTP request for each file (one run without) | 22.1 s of CPU, 38 s elapsed | 5.6 to 6.5 s, 8 to 11 s |
| Bare descriptors instead of file objects, and paths by concatenation (3 pairs) | 6.8 to 6.9 s of CPU | 5.6 to 6.5 s |
| Threads take turns to write files of up to 64 KiB (2 pairs) | 8.7 to 11.6 s of CPU; 100,000 to 178,000 context switches | 6.7 to 7.4 s; 26,000 to 34,000 |
| The same, but a thread waits at most 0.1 s (chosen; 1 pair) | 11.1 s; 174,000 | 7.8 s; 71,000 |

The first two rows are from the highest load, which hid the contention: threads seldom ran at once. With more free cores, each of a file's five releases of the interpreter's lock woke another thread.
The unlimited wait is faster on a local disk, but would serialize the round trips of NFS. That case was not measured.

No gain beyond the noise, in two runs each: 4, 6 or 8 threads; batches of 1 MiB or 512 KiB (the latter cost 0.8 s more user time); batching blobs only up to 256 KiB, or up to 3 MiB; taking turns up to 256 KiB;
and raising malloc's thresholds, which removed two thirds of the page faults.

During a drain and a crash, Python's elapsed time divided by the command line's, in three alternating rounds:

| Version | Publish | Restore |
|---|---|---|
| Without the turns | 0.74, 1.08, 1.14 | 1.52, 1.20, **2.16** |
| With them | 1.01, 0.90, 0.92 | 0.91, 1.56, 1.17 |

The tests passed with Debian 12's libraries, and with Python 3.14, urllib3 2.8, grpcio 1.80, protobuf 6.33 and fsspec 2026.9. With the latter, pandas 3.0 and Zarr 3.3 read from a tree.

## Worker processes

On 32 idle cores those ratios did not hold: during a drain and a crash, a restore took 9.1 to 10.7 s against the command line's 2.8 to 3.3 s. More threads made it slower, and the time was the kernel's:
each system call hands the interpreter's lock to a thread on another core. The files' own work is about 8 CPU s, so no tuning of one process could reach 5.6 s with any margin.

Seconds without faults, TLS, ext4, 32 vCPUs of an AMD EPYC. The last row is from a second, somewhat faster machine:

| Version | Restore (user + system) | Publish (user + system) | The command line's restore; publish |
|---|---|---|---|
| 16 threads | 10.8 (5.0 + 11.9) | 13.1 (5.8 + 11.2) | 4.7 and 4.1; 7.7 |
| 2 threads | 6.3 (3.3 + 5.2) | | The same |
| **8 processes with 2 threads each** | 2.3 and 1.9 (5.0 + 7.7) | 3.9 (6.1 + 6.5) | 3.5 and 3.6; 6.8 |

| Question | Choice | Rejected |
|---|---|---|
| How a worker starts | A new interpreter with `-S -c` and the parent's `sys.path` | `fork` copies a host application's threads and locks, and breaks gRPC. `spawn` and `forkserver` import the main module again, and run `sys.executable`, which may be the host |
| No usable interpreter | The share runs on threads. A worker first proves that it has the same package and file name encoding, and only then gets the token | An error |
| Lifetime | One share of one phase, so the client holds no process between calls | A pool would save a publish one start, but needs an owner across forks and threads |
| Division | By size, in turns. Each worker runs the threads' code, with its verification and failover | A shared queue of batches |
| Cancellation | The end of the worker's socket, by `shutdown` or by the parent's death | A pipe: a forked copy keeps it open, and a write can raise SIGPIPE in a host that does not ignore it |
| A worker that is killed | `ChildProcessError`; a repeat resumes | Repeating its share would leave its temporary files behind a call that succeeds |

During a drain and a crash, three restores took 0.61, 0.70 and 0.56 times the command line's time, and one publish 0.72 times ([figures](../docs/performance.md#trees-and-mirrors)).

What remains serial is the parent's work: reading or scanning the tree, planning, the existence check and the workers' start. The tests imitate a host application; no real one was tried.
