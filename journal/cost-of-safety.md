# The cost of the corrected safety rules

## Problem

A miss now needs epoch leases, a duplicate PUT reads the stored copies, and a release verifies the members' copies. None of
these had been timed against release 0.1.0.

## Result

All 24 runs were correct: no failed or wrong operation, no permitted failure, no lost or under-replicated blob, no unexpected
event, and no declaration of loss.

**`churn.json` at 135,000 ops/s no longer meets the PUT limit of 25 ms.** The new code missed it in all three runs, and the old code
in none. The old code missed the GET limit once, in the run that lost the most CPU time to the host. The other workloads passed.

| Median of three runs | Old | New | Change |
|---|---|---|---|
| Churn: worst window's PUT p99 | 19.6 ms | 65 ms | 3.3 times |
| Churn: server CPU per operation | 65.2 µs | 71.9 µs | +10% |
| Churn: retire of two drained nodes | 0.1 s | 18.0 s | +18 s |
| Miss: server CPU | 54.7 µs | 56.6 µs | Within the old range, as is the latency |
| Duplicate of 4 KiB: server CPU | 167 µs | 197 µs | +18%, and +0.05 ms at p50 |
| Duplicate of 16 MiB: p50 | 1.8 ms | 23.7 ms | +22 ms, and +66 ms of server CPU |

## Method and hardware

Old is `d3e4115`, and new is `8393649`. Each was built with `bin/epochstore train` and used its own generator and client. They
alternated three times, old first, and no run was discarded. Each turn ran these commands, the last three with the new commit's files:

```sh
bin/epochstore bench workloads/churn.json --rate-scale 0.3 --server-cpus 0-15 --json
bin/epochstore bench workloads/misses.json --server-cpus 0-15 --json
bin/epochstore bench workloads/duplicates-small.json --server-cpus 0-15 --json
bin/epochstore bench workloads/duplicates-large.json --server-cpus 0-15 --json
```

The machine was an otherwise idle guest with 32 AMD EPYC vCPUs, 125 GiB of memory, one ext4 file system for all nodes, Linux 6.18
and Temurin 25.0.3. Before the first run, 96 GiB were written to `/dev/shm` and deleted.

A cell lists its runs in order. Server CPU is `server_cpu_s` divided by the offered operations. The rates are fixed and below
the peak, so it includes the background work of the nodes and the ledger, and differences say more than ratios. Stolen CPUs are the
steal time of `/proc/stat` divided by the command's duration.

## Churn

| | Old | New |
|---|---|---|
| Latency limits | Missed (GET); met; met | Missed (PUT) in each |
| Stolen CPUs | 6.1; 2.1; 0.2 | 3.5; 0.6; 0.7 |
| GET p50 (ms) | 1.77; 1.04; 0.94 | 1.24; 0.98; 1.00 |
| GET p99 (ms) | 8.83; 4.22; 3.26 | 5.79; 4.01; 3.73 |
| Worst window's GET p99 (ms) | 11.8; 6.21; 4.99 | 9.92; 8.83; 5.73 |
| PUT p50 (ms) | 7.84; 4.77; 4.29 | 5.95; 4.54; 4.99 |
| PUT p99 (ms) | 20.0; 11.9; 9.02 | 16.6; 13.0; 30.3 |
| Worst window's PUT p99 (ms) | 24.2; 19.6; 14.3 | 65.0; 43.3; 133 |
| Start of the worst fixed 5 s window for PUT (s) | 30; 35; 5 | 50; 50; 50 |
| Slowest small operation (ms) | 59; 88; 59 | 123; 75; 199 |
| Large GET p99 (ms) | 25.5; 14.7; 11.9 | 19.2; 17.8; 12.5 |
| Large PUT p99 (ms) | 53.8; 36.6; 26.1 | 49.2; 28.7; 93.2 |
| Existence check p99 (ms) | 15.9; 9.41; 7.90 | 15.1; 10.4; 10.9 |
| Server CPU per operation (µs) | 65.2; 65.7; 64.9 | 73.4; 71.9; 71.0 |
| Epochs | 163; 172; 162 | 193; 183; 191 |
| Bytes moved (MB) | 2,513; 2,549; 2,562 | 2,645; 2,586; 2,606 |
| Seconds below two copies | 0 in each | 0 in each |
| Seconds to full redundancy | 0.7; 0.7; 0.1 | 0.7; 0.8; 0.7 |

The operator events follow, in seconds. They must end by 75 s. The retire of the drained nodes starts when their drain ends.

| Event | Due | Old duration | New duration | Old end | New end |
|---|---|---|---|---|---|
| Drain two nodes | 7 | 28.6; 32.4; 31.3 | 28.7; 26.7; 27.3 | 35.6; 39.4; 38.3 | 35.7; 33.7; 34.3 |
| Add three nodes | 10 | 28.5; 33.3; 32.3 | 28.6; 26.7; 28.3 | 38.5; 43.3; 42.3 | 38.6; 36.7; 38.3 |
| Retire the drained nodes | 20 | 0.2; 0.1; 0.1 | 18.0; 16.9; 18.0 | 35.8; 39.5; 38.4 | 53.7; 50.7; 52.3 |
| Retire the dead node | 26 | 8.6; 13.0; 11.9 | 9.2; 5.5; 8.4 | 34.6; 39.0; 37.9 | 35.2; 31.5; 34.4 |
| Maintenance | 42 | 0.7; 0.8; 0.8 | 1.2; 1.1; 0.7 | 42.7; 42.8; 42.8 | 43.2; 43.1; 42.7 |
| Resume | 53 | 7.7; 7.7; 7.1 | 7.7; 7.7; 7.7 | 60.7; 60.7; 60.1 | 60.7; 60.7; 60.7 |

The cause of the PUT regression is not profiled. In each new run the worst window is from 50 to 55 s, and in no old run. The host is
an unlikely cause, since the slowest run lost only 0.7 CPUs. The worst window for GET is from 5 to 10 s, which points to the write path.
Two things happen from 50 to 55 s, and these runs cannot separate them: the verified retire ends, and the node that restarted
at 49 s registers and is resumed. A run without one of them would. retire-under-load.md has the cause and its remedy.

The retire takes over twice the 8 s that verified-release.md computed. That is not profiled either.

## Misses and duplicates

Each has 6 nodes and 15 timed seconds, in which the epoch never changed. The first old and new runs of the misses lost 0.7 and 0.3 CPUs
to the host, and all others under 0.2.

| Workload | Measure | Old | New |
|---|---|---|---|
| 50,000 misses/s | p50 (ms) | 0.96; 0.91; 0.91 | 0.93; 0.91; 0.91 |
| | p99 (ms) | 3.50; 3.21; 2.91 | 3.52; 3.23; 3.44 |
| | Worst window's p99 (ms) | 3.94; 3.76; 3.50 | 4.00; 3.73; 3.84 |
| | Server CPU per operation (µs) | 57.4; 54.7; 54.6 | 58.2; 55.9; 56.6 |
| 10,000 duplicates/s of 4 KiB | p50 (ms) | 3.07; 3.04; 3.04 | 3.12; 3.09; 3.06 |
| | p99 (ms) | 5.18; 5.05; 5.12 | 5.21; 5.15; 5.12 |
| | Worst window's p99 (ms) | 5.21; 5.09; 5.12 | 5.25; 5.18; 5.18 |
| | Server CPU per operation (µs) | 170; 164; 167 | 202; 197; 188 |
| 10 duplicates/s of 16 MiB | p50 (ms) | 1.81; 1.70; 1.84 | 23.8; 23.7; 22.3 |
| | p99 of 150 operations (ms) | 4.05; 4.09; 6.50 | 52.5; 49.2; 46.1 |
| | Server CPU per operation (ms) | 34.5; 33.3; 36.3 | 101.7; 100.1; 89.0 |

## Not measured

Peak rates, the churn at higher rates, and duplicates of cold blobs: these had just been written, and fit in memory.
