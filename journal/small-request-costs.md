# The costs of small requests with TLS

## Problem

`churn.json` with TLS in memory saturated the servers' 16 cores at 450,000 ops/s, and used 11 at 135,000. The guess was that wake-ups and packets cost most.

## Where the time goes

`bench/scripts/profile-cpu` on an otherwise idle 32-vCPU guest (AMD EPYC, Zen 3), with the servers on 16 and the generator on the others. Commit `027a5e2b`, one run for each
column, in cores. The steady runs have no events.

| Threads, and parts of the loops | 135,000 steady | 450,000 steady | 450,000 with events |
|---|---|---|---|
| Replica loops | 7.4 | 9.8 | 8.7 |
| ... sending TCP, with the receiver's wake-up | 1.75 | 2.07 | 1.43 |
| ... TLS | 1.07 | 1.27 | 1.06 |
| ... receiving TCP, Netty and `epoll` | 1.5 | 1.2 | 1.2 |
| ... index | 0.32 | 0.83 | 0.95 |
| ... encoding, decoding and dispatch | 0.67 | 1.21 | 1.07 |
| ... majority probes | 0.86 | 0.67 | 0.56 |
| ... reads, with the cache and the files | 0.34 | 0.87 | 0.75 |
| ... writes, with SHA-256 | 0.37 | 0.87 | 0.81 |
| ... hand-offs and results of verifications | 0.37 | 0.45 | 0.33 |
| Read pool, which verifies duplicates | 1.1 | 1.6 | 1.8 |
| Commit threads | 0.4 | 2.0, or 0.5 in memory that the guest has used before | 1.8 |
| Ledger's loops | 0.9 | 0.6 | 0.5 |
| Compilers | 0.6 | 0.5 | 1.3 |
| Socket threads | 0.2 | 0.4 | 0.6 |
| Generator's loops | 4.7 | 9.1 | 9.3 |
| GET p99 of the windows (ms) | 3 | 8 to 13 | 24 to 114 |

A packet and its answer cost a node about 45 µs, by the run at 135,000. No Java method has over 3% of a loop's samples. All copies of the content together have 7%, and lending
the buffers of reads would remove a fifth of those, so it was not built. A young collection takes 2.5 ms, mostly cache misses on dirty cards and survivors.

## Attempts

| Attempt | Its own result |
|---|---|
| `poll_interval=1ms` | No change at 450,000: the loops took 10.5 cores, and already read several sockets in each iteration |
| A busy client holds its first requests for up to 1.5 ms after a connection's last packet, and a node its acknowledgments for 2.5 ms. In the commit "Let a busy loop's small frames wait for others" | 3 nodes at 37,500 ops/s: 19,300 TCP segments a second instead of 29,200, and 19% less time in the client's loops. At 450,000: the replica loops took about 9 cores instead of 10, half of that by the batched verification of duplicates in the same build. But the steady GET p99 was 11 ms instead of 8 to 10. Removed for requests, since latency is the limit that is missed |
