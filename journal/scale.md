# What broke between 12 and 1,000 nodes

docs/scale.md has the machines and the current figures. There were three short series of runs on separate machines, so most changes went in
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

## Third series: TLS and separate clients

Each run was made once. Storage machines lost 0.1 to 0.36 of their 2 cores to other guests under load, and saturated generators 0.7 of 4.
The full tables of the second series are in the version of docs/scale.md at commit `7617607`.

### The generator

An instance keeps its thread, histograms and schedule, and sends each operation to a random one of its clients. A separate client costs the generator about
280 µs an operation there, against 130 µs for a shared one, and a 4-core machine completes 1,100 to 1,700 handshakes a second.

The first rehearsal (24 nodes on 7 machines, 3,000 clients on 2 generator machines, 14,000 ops/s) collapsed to 5,898 ops/s, with the generators
at their handshake limit. Their read path was not compiled yet, and a new client's mean latency began at 0, so it hedged its first reads after 2 ms. Now the clients read a
sample before the warm-up, and the first samples count in full. With 104 clients and 4,700 ops/s a machine, against 240 nodes, a generator used 1.9 cores, and 2.7 during events.

### `fleet.json` with 10,176 clients

192 generators ran on 96 machines, since a process could open only 20,000 files. The preload of 10 million blobs succeeded. The load failed from the first second
of the warm-up to its end, before any fault.

| Outcome | Operations | Evidence of the cause |
|---|---|---|
| Shed by the generator | 90.0 million | Generator machines were 80% busy and lost 18% to other guests; loops lagged by up to 17 s |
| Timed out, undecided or late | 25.4 million | The bare round trip on the same links had a median of 43 ms to 2 s, and a p99 over 2 s, in every window |
| `NO_QUORUM` | 82,087 | Not examined separately |

These are causes by class, not for each operation. Of 3,699 sampled failures that began in the first second, 2,208 name one blob, and 1,104 one node. By the
workload's distribution the most popular blob has about 14,000 reads/s. The busiest storage machine sent 81,000 segments a second, against a mean of 35,000.
Clients made 52 million failovers and 37 million write retries for 22 million successes, and a generator machine opened 800 to 4,200 connections a second.

A tenth of the cluster at the same load for each node and client does not collapse, which points to the popular blob as the trigger. We had expected its replicas to cope,
since nodes had served 55,000 reads/s to a few instances. But separate clients share no packets or system calls.

Reading the client showed an amplifier. Time earned each client 50 hedges a second, and each hedge to the seeds was 4 requests. That is small for a busy instance,
but up to 200 requests a second for a client with 45 operations. Now a client earns 5 a second plus one for every 10 reads that it starts, up to the same 50, and a hedge asks one seed.
**This has not run at 240 machines.**

| 24 machines, 1,000 clients, 45,000 ops/s, the events in 60 s | Build of the 240-machine run | Later build, with that limit and the other changes of the interval |
|---|---|---|
| Failed; permitted | 0; 340 | 225; 810 |
| GET and PUT p99 of the first window | 35 and 34 ms | 31 and 32 ms |
| Of the worst window | 885 and 1,384 ms | 791 and 2,572 ms |
| Retire of the dead node accepted, after a declared loss | 40 s | 75 s |

The later run was worse. 223 of its failures began between 34 and 52 s, while the restarted node and one other logged failed majority checks for up to 5.7 s.
Its late retire also delayed the maintenance, so two nodes were killed outside it. Why the checks failed is not established, nor whether the builds or chance made the difference.

### 16 JVMs on 2 cores

| Build, with TLS | For each machine, a second | Writes that succeeded | Unsettled partitions |
|---|---|---|---|
| Gossip follows its round trip; the silence timeout grows | 10 to 38 datagrams; 160 to 230 connections opened | None in 172 s | 43,980 |
| Also 4 bulk handshakes at a time, and no immediate pulls of empty partitions | 80 to 110 datagrams; 40 to 56 connections | 10 to 31 of 40 | 13,260 at 133 s |
| A later build, with `-XX:TieredStopAtLevel=1` | 80 to 120 datagrams; 41 to 60 connections | 9 rising to 36 of 40 | 11,507 at 120 s |

In the first, each node began about 320 handshakes after the first placement, and they timed out together. In the second, three machines' threads had used
about 120 s for compilers, 80 s for event loops and 50 s for TLS and bulk sockets. Four machines had 100 of the 128 `DOWN` decisions, and each decision made an epoch for all 1,000 nodes.
Without the optimizing compiler, compilers used 41 s on one machine, but the machines stayed saturated. So gossip and reconnection are bounded, and **the target is still missed**.
Scaling gossip by the number of suspects was rejected, since a real partition would then heal slowly.

With 4 JVMs a machine, the cluster was writable 6 s after the last registration. The preload began a minute later and failed with `NO_QUORUM`. The machines were
saturated, and compilers had used about 40% of the nodes' CPU time on the one that we examined. The run was not repeated.

### The majority check with 1% loss

24 nodes on 6 machines, with three periods of loss that alternated with periods without. The builds ran on different machines.

| PUT p99 of the median 5 s window | Without loss | With loss | The six windows with loss |
|---|---|---|---|
| Probes over TCP | 68 ms | 110 ms | 115, 105, 109, 193, 105, 111 |
| Datagrams | 80 ms | 67 ms | 208, 175, 65, 63, 59, 69 |

GET p99 doubled too in the two bad windows with datagrams, so those were probably short of CPU. The nodes of a machine used 0.78 cores with datagrams, and 0.63 with TCP.

## Fourth series: what kept a slow node slow

24 storage machines, 5 members with 2 cores, 10 generators, 1,000 TLS clients, 2,048 partitions and 45,000 ops/s. Both builds had temporary
counters of requests and of the loop's lag. The old build is `2ee1f31e`, and the new one has the four commits that end in `867b9a57`.

### The cause of `NO_QUORUM`

The logs of the run with 225 failures were not kept, so this is the cause of the same symptom in new runs. Two runs of the events with the old build had no failed operation, but
restarted nodes refused writes for up to 1.7 and 3.0 s. In another run, a node on a slow host **refused writes for 51 s, beginning at normal load**. In 30 s it got 116,320 pings, 14,271 writes and 203
reads, and accepted 960 connections. Its TLS thread used about as much CPU time as its loop. Healthy nodes got about 52,000 reads, so avoiding the node had doubled its requests.

| Amplifier | Change | In a unit test: before; after |
|---|---|---|
| A client probed an avoided node whenever routing considered it, which is for three times as many reads as the node serves | A failed probe defers the next by up to 8 operations for each node, or 10 s | Requests to a slow node: 147; under 71 |
| Each slow request caused a ping, and pairs of pings through relays. Peers got 67,707 relay requests in those 30 s | A budget of 2 a second and 1 for 50 operations. Polls for a map have another | Pings for 1,000 reads: 636; under 250 |
| Relays forwarded every ping | One in flight for each target | 100; 1 |
| A ping summed the statistics of all partitions, and is never shed | It reads only the disk's state | |
| A stalled read asked all replicas without the hedge budget | It needs the budget | |
| Retries every 200 ms | After the first second, one a second, and more within a budget | Attempts for each write: 15.8; 14.1 |
| A connection was replaced after 1 s of silence | It stays for up to 16 s while the peer's kernel acknowledges | |

`majority-check.md` has the defects of the check itself. We had expected retries and failovers to be the main amplifiers, since only they had counters. The retry budget gains little in its test, where
the request window already paces the attempts.

### Before and after

Each run had a hot blob (`hot-small-blobs.md`), then 8 busy processes on each of two storage machines for 12 s, and then 180,000 ops/s for 8 s. The builds alternated on the same machines. The
changes were not measured separately. One more run of the old build offered no load, by a mistake in its start.

| | Before | After |
|---|---|---|
| Two slow nodes: failed operations | 356; 290; 182 | 0; 0; 0 |
| Of those, `NO_QUORUM` | 108; 13; 43 | |
| Longest refusal of writes, s | 5.7; 0.9; 3.3 | None |
| Pings a second at the node with the most | 4,431; 4,364; 3,659 | 1,333; 1,278; 1,405 |
| Connections accepted | 3,005; 3,365; 3,508 | 1,176; 1,185; 1,219 |
| Surge: GET p99 of the median second, ms | 815; 1,028; 1,679 | 187; 653; 278 |
| Pings a second at all nodes | 53,633; 53,130; 57,202 | 16,302; 16,709; 16,518 |
| GET p99 in the second after it, ms | 23; 502; 999 | 42; 79; 27 |

The remaining connections were not examined. On these machines the old build also recovered after each trigger, so **the lasting collapse of a whole cluster was not reproduced**, only that of one node.

| The events in 60 s, one run each on the same machines | Before | After |
|---|---|---|
| Failed; permitted | 0; 621 | 0; 482 |
| Refusals of writes | 4, of up to 3.0 s | None |
| GET and PUT p99 of the worst window | 96 and 315 ms | **471 and 819 ms** |
| Cores that a generator lost to other guests: mean; worst second | 0.47; 1.9 | 0.78; 3.0 |
| Cores of a generator's client threads; of a node's loop | 0.66; 0.28 | 0.66; 0.28 |

The new build's tail was worse. The equal CPU time and the stolen time point to the hosts, but one pair cannot show that. **Nothing was run again at 240 machines.**

## Not tried

- Accepting a node's `DOWN` and `UP` less often while many nodes are overloaded.
- Keeping the leader's connections to the nodes open, for the first admin call after a quiet minute.
- Asking two members first in an existence check. By count, those checks are a sixth of the requests in `fleet.json`.
