# Pacing repair under load

## Problem

The first second of the drain in `churn.json` had a GET p99 of 160 to 180 ms at any rate from 180,000 to 270,000 ops/s.
One epoch changed half of the partitions, and ten nodes began to fetch at full speed, in code that was not compiled yet.

The throttle did not react. It measured service times, which leave out the wait in the socket, and its slow start needed a
second without any fetch, which third copies never left.

## Options

One run each, on an otherwise idle 32-vCPU guest. Figures are the p99 of the drain's first second.

| Step | Ops/s | GET | PUT |
|---|---|---|---|
| Waves of 4 GiB; the rate starts at the budget | 270,000 | 166 ms | 287 ms |
| Waves of 24 MiB, a floor of 26 MiB/s, loop delay as a signal, compilers at low priority | 270,000 | 31 to 46 ms | 65 to 111 ms |
| The floor starts at 3 MiB/s and rises | 225,000 | 26 ms | 53 ms |
| Waves of 8 MiB | 270,000 | 16 ms | 41 ms |

## Choice

A wave is 16 MiB for each receiver, and at least 4 partitions. In a full cluster the second limit is the one that applies,
as it was before. Small waves also give a new, cold node its share of the requests gradually.

The floor rises by 2.5 MiB/s for each second of backlog, up to 96 MiB/s. A fixed floor cannot be both: an added node must
average 40 MB/s to finish in time at 450,000 ops/s, and ten nodes that start at that rate break the latency limit.
Pulls that follow a new map wait a random time of up to 100 ms. The linear floor and this delay were not timed alone.

The cost is time. The drain took 6.5 s with large waves and takes about 40 s now, partly because it is still running when a
node is killed and then waits for that node. A second copy is restored at the full budget, and so is everything on a node
without clients.
