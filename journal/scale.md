# What broke between 12 and 1,000 nodes

docs/scale.md has the machines and the current figures. There were two short series of runs on separate machines, so most changes went in
together and no comparison there was repeated three times. A gain that was not isolated is marked as such.

## First series

### An epoch storm under overload

On one overloaded machine (load average 160), 100 nodes with 65,536 partitions made 300 epochs in the minute after the first
placement, and 400 nodes never finished their first `add`. Adopting the large delta delayed heartbeats by over 2 s. Every
partition with two such members got a substitute, 16,384 moves in one epoch, and that delta silenced the next nodes.

Reading the code showed a second path. The leader queued the update for every long poll at once, gigabytes at 1,000 nodes, and past
96 MiB its server refused every request, heartbeats included.

| Change | Cost |
|---|---|
| No early substitution while over 10% of the nodes, and over 8, are overdue | A real outage of that size stops some writes until `down_timeout` instead of for 2 s |
| Map updates paced at 250 MB/s, with a burst of 32 MiB | Large deltas arrive later; the first placement took 6.6 s to reach 99% of 1,000 nodes |
| Heartbeats and probes are answered past the memory limit | None |

The first version counted silent nodes. Its test failed: nodes that stop together become silent over one heartbeat interval, and
the first few were substituted. It now counts nodes that have missed two heartbeats.

With all three, 1,020 processes were writable in 29 and 30 s. In the second start, 67 epochs of moves and syncs still followed the
first placement, and then ended. The changes were not measured separately, and the local runs were not repeated.

### Probes and sync requests

| Change | Effect, by count |
|---|---|
| A probe goes to a bare majority, in rotation | 3 messages instead of 5 |
| `majority_probe_rate` replaces a constant of 62,500 | At 40,000 the members' tunnels took about 2 cores, and PUT p50 was 15 to 17 ms at 102,000 ops/s. The later runs used 20,000 and 15,000 |
| Announcements are spread by 50 ms for each peer | About 160 sync requests a second at a node with 185 peers, instead of 740. A missed third copy waits up to 9 s longer |
| Timeout sweeps skip idle connections | Not isolated. An idle node took 4.7% of a core before (260 nodes, G1, 60 s after its start) and 2.3% after (1,020 nodes, the serial collector, 100 s) |

At 410,000 to 430,000 ops/s, GET p99 was 72 ms before these and 67 ms after, and PUT p99 89 and 76 ms. The generators' tunnels
dominated both: a bare TCP handshake from one had a p99 of 49 ms.

### A hot blob that multiplied its own load

| Run of `fleet.json` | Result |
|---|---|
| First, 46 of 48 generators, 431,000 ops/s | No failure from 5 to 30 s. From the drain on, four nodes served 28,000 to 50,000 reads/s; two were briefly `DOWN` as unreachable. 1.7 million failures, GET p99 4.2 s |
| Second, 88 generators, 450,000 ops/s | Three nodes served 55,000 reads/s each from the warm-up on. 4.7 million failures, GET p99 277 ms, no false `DOWN` |

The most popular blob has 7 KB and 15,000 reads/s. Once its replicas were slow, each read asked all three, asked four seeds on every
tick, and started again with each epoch.

1. Before the second run, further requests needed the hedge budget while a replica was still answering. That was not enough. When
   the queue is longer than the 1 s timeout, every answer is discarded, so the replica looks silent.
2. After it, requests that follow a timeout, and requests to seeds, need the budget too. In `ReadTest`, with a round trip of 1.4 s,
   a read sent the replicas 81 requests before, 17 with the first of these rules, and fewer than 4 with both. This has not run on
   separate machines.

Adding 40 generators was a wrong guess: GET p50 rose from 17 to 30 ms, probably from the repeats. Merging a client's concurrent
reads of one digest would have hidden the problem, because the benchmark puts 10,000 logical clients on few instances.

The first run also counted 536 false not-founds, and an earlier ramp 4,728. In both, some generators had not finished their share of
the preload, so the others read blobs that were not written yet. The first run's recorded ones ended with its last preload, and the
runs with a complete preload had none. Generators did not wait for each other then.

The preload first kept 2,048 writes in flight for each generator. At 98,000 in all, writes timed out, so the total is now 8,192.
That still overloaded the three slowest machines when each ran four nodes.

### A retire that waited for itself

`fleet.json` kills two nodes, restarts one and retires the other. At 240 nodes the two usually share a partition. In the first run,
the retire was refused to the end, and that partition counted as one copy for 327 s. A restart clears a node's synced epoch, a new
one needs a cover, the only cover needs the dead node to be `FAILED`, and P8 refuses the retire that would make it so.

| Option | Verdict |
|---|---|
| Wait for `repair_delay` | Ten minutes in which the operator cannot start the repair |
| Admit the retire of a dead node if two members of each set respond | Built. 16 of 1,000 seeds broke `SAFE_REMOVAL`, since nothing shows that the restarted member has the data |
| The restarted member pulls a full holder to the end, and gets the synced epoch 1 | Chosen. 1,500 seeds pass with unchanged invariants |

Substitutes do not get this status, so with both nodes dead the retire is still refused. If the restarted node came back with an
old disk, a write that reached only those two is lost by the retire, as it would be after `repair_delay`; that is a double failure.
In the second run the time below two copies was 30 s. The retire then waited for the hot blob's replicas instead.

## Second series

### The false not-founds

Each generator now writes a marker blob after its share of the preload, and waits for all markers. Five distributed runs followed, with
12 to 1,000 nodes and 3 to 64 generators, and none of their 168 million operations had a wrong answer. In the run of `fleet.json`,
generator 0 waited 4 s at the barrier. This supports the explanation above; the old runs cannot be checked again.

### Sharing the reads of a hot blob

We first rejected this as a way to hide the problem. It is also what a render machine with many threads needs, and it is stable: an
instance has one request for a blob in flight, so a slower replica gets fewer. docs/scale.md states the dependence on few instances.

| Design for the reads that wait | Verdict |
|---|---|
| Share every outcome | Wrong: a "not found" may predate the waiting read |
| After a failure, the oldest waiting read leads the others | Not built. Each new leader would have only moments left before its deadline, so the blob might stay unreadable after its nodes recover |
| Share only content. At the first "absent", or a failure, each read continues alone | Chosen |

| `fleet.json` | Before | After |
|---|---|---|
| Failed operations | 4.7 million | 5 |
| Reads a second at the busiest node | 55,000 | 4,300 |
| GET p50; worst window's p99 | 30 ms; 277 ms | 6.5 ms; 66 ms |
| Refused events | Maintenance, and a retire for 248 s | None |

About 4.5% of the GETs shared an answer. The gain is not isolated from the limit on repeated requests, or from the other changes to the build.

The 5 failures have an outside cause, but the run was not repeated, so there is no correct run at full rate. Two machines had lost their
links in the attempt before it too, and were replaced. A rehearsal at a tenth of the rate, with 4 nodes on each of 65 machines, had 7
failures when the 20 new nodes, which shared 5 machines, saturated them with their backfill and connections to them fell silent.

The control showed why more generators had not helped. One machine's tunnel carried 28,000 round trips a second with a p99 of 9 ms at 4
cores, 16 ms at 8 and 47 ms at 2, to 12 servers. With 240 servers, the p99 was over 10 ms at every rate.

### Epochs

The old logs showed that even a tiny epoch spread over 110 ms from the first node to the last. The leader answered 1,000 polls through one
tunnel, and each node then sent 5 heartbeats and often fetched the same delta again. Epochs that followed closely queued behind that.

| Change | Effect |
|---|---|
| Polls go to a random member | A fifth of the sending for each. A follower learns of a commit about one round trip later |
| The early heartbeat waits 0.25 to 0.5 ms per node, and the second fetch 0.1 ms | At 1,000 nodes, an epoch causes almost no extra message |
| Deltas are compressed | 60,005 to 35,794 bytes for 1,944 moves. We had guessed a third |
| Nodes save their maps at random times | They all encoded 65,536 partitions within the same second |
| The ledger pauses 0.5 ms per node after a move or a health decision | Fewer epochs in a row |
| A move's time is that of its proposal | **A change of the measure**: it used to include the planning, tens of milliseconds |

Together, the median to 99% of the nodes fell from 213 to 104 ms, and the worst from 1,074 to 287 ms. Only the compression was measured
alone. The pending nodes were also spread over more machines than before. A wrong guess was that a node's pass over all partitions
mattered: the median node has a small epoch after about 40 ms, so the arrays of 65,536 entries stay.

### Admin calls

Old and new alternately, three runs each, on busy cores, as the median of 21 direct calls in milliseconds:

| Work | Scanning every assignment | With `PartitionIndex` |
|---|---|---|
| Status | 34, 32, 38 | 9.5, 7.1, 6.7 |
| Node list | 12, 9.4, 15 | 4.6, 5.9, 3.7 |
| Dry run of a drain of 10 | 40, 33, 45 | 28, 30, 24 |
| Plan with nothing to do | 19, 14, 20 | 3.5, 4.6, 2.5 |
| Plan of a drain of 10 | 27, 22, 35 | 17, 21, 12 |
| Applying its moves | 11, 15, 12 | 14, 17, 11 |

A list of partitions for each node was not built: a scan of the flat array takes 0.8 ms, and the array is simpler to update. Maintenance
now probes only its nodes' peers, and a request is tried against the responders every 25 ms instead of once at 75 ms. On separate machines
the median of accepting an operation fell from 282 ms to between 68 and 163 ms. That of a dry run, 156 and 192 ms before, is 114 and 180 ms.
Its computation is a small part of that. The rest is three barriers and 1,000 probes, which were not timed apart.

### The idle node

On these machines a wake-up of the event loop costs about 170 µs, so the count of wake-ups decides. The transport swept its timeouts 25
times a second, and now does at the earliest deadline. A timer that copied the suspicions 5 times a second is gone. An idle node among
1,000 went from 2.3% to 1.6% of a core, with the ahead-of-time cache and other changes in between.

### Overload that sustains itself

To save machines we started 1,024 nodes with 16 on each 2-core machine. The first placement silenced nodes for 10 s, and the cluster
did not recover in the one to four minutes that each attempt ran.

| Build | Observed |
|---|---|
| As it was | 8 epochs a second; 43,000 unsettled partitions |
| Epochs spaced, and first pulls spread by 10 ms a peer | 5 epochs a second. One machine opened 1,500 connections a second, and its accept queues overflowed 740 times a second |
| The same with `down_timeout=120s` | No epochs, and still 492 nodes suspected and no write, so epochs were not the only cause |
| Also retries of pulls spread by peer count | About 345 suspected, and some writes succeeded. On one machine, 86 gossip datagrams a second from each node, against 10 when idle |

The changes stay, but **they did not fix it**. With 4 nodes a machine, the first placement was followed by 20 epochs, against 67 before.

## Not tried

- Slowing gossip's rechecks, relays and news by its health multiplier, which now slows only the first probe.
- Keeping the leader's connections to the nodes open, for the first admin call after a quiet minute.
- Asking two members first in an existence check. By count, those checks are a sixth of the requests in `fleet.json`.
