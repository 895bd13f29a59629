# Baseline

The tag `baseline` is commit `a7e5d40fa79e1dc31dfb890047263d70eccf5d1a`: the first commit on which both workloads were run
and were correct. Later versions are timed against it.

One run each, on a 32-vCPU AMD EPYC guest with one virtual disk. Builds and tests ran on the same machine (load average 45
to 90), so the latencies say little. Timings on a quiet machine are in the entries on speed.

| | `churn.json --rate-scale 0.1 --server-cpus 0-15` | `large.json` |
|---|---|---|
| Goodput | 45,000 ops/s | 1,500 ops/s |
| Wrong and failed operations, lost blobs, unexpected events | 0 | 0 |
| Blobs read back | 762,183 | 9,191 |
| Worst window GET p99 / PUT p99 | 100 ms / 234 ms | 135 ms / 256 ms |
| Slowest small operation | 416 ms | 442 ms |
| Server CPU in the timed phase | 581 s | 289 s |
| Epochs, bytes moved | 70, 2.7 GB | 90, 4.2 GB |
| Seconds below 2 copies | 0 | 0 |

Neither run meets the latency limits. Without events, at `--rate-scale 0.5`, the same commit collapsed during the warm-up:
2.2 million operations timed out or were shed while the cold JVMs compiled, and the backlog took 25 s to clear.
