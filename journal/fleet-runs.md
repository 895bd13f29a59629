# Runs of release 0.4.0 on separate machines

## The questions

The [first run with events](where-time-goes.md) served 78% of the load. Its causes were fixed with the simulator and on one machine, where a few client instances batch their requests,
all nodes share one disk, and no more than about 20 nodes can carry load. That cannot answer these:

1. With fencing by partition, longer admission and direct probes, does the unchanged `fleet.json` run without failures for 10,000 separate clients, and are its operations accepted?
2. Do 10,000 clients that start within 10 s reach the full rate? Does a rack's power loss, or a tenth of the machines at a quarter of their speed, fail an operation?
3. At a quarter of the load, what does a PUT wait for, and does `majority_probe_rate` change it?

They need the full size: 260 storage machines with 2 cores, 5 ledger members with 4, and the generators. Those get 120 machines with 4 cores, since 96 were saturated.

4. Do 1,000 nodes with 65,536 partitions start, and carry 100,000 ops/s with TLS through `thousand-nodes.json`? With one JVM for each node the compilers saturated the machines. So four nodes share a JVM, and two JVMs a
   machine with 4 cores: 135 machines, and 32 for the generators.

## 240 machines

Commit `407445d6` with TLS, on shared AMD EPYC guests (Zen 4). One run of each workload. Other guests took a median 14% of a storage machine's CPU time, and up to 65%. None was replaced.

### Four attempts to start

| Attempt | What stopped it |
|---|---|
| Training | The cache that we had brought fitted another CPU model. Training took 3 to 8 minutes on 2 cores, and failed on 22 machines. [Caches no longer depend on the model](cold-start.md) |
| The unchanged `fleet.json` | Its preload ran at 105,000 PUTs a second and stored 9.3 million blobs, but 29 of 240 generators gave up. **All their failed writes were in one partition**, two of whose members were among the slowest nodes |
| A preload of 200,000, twice | One to three generators on starved machines failed or were late, and all others wait for them. `generate-load` now starts such a generator again |

The timed runs left out the 26 generator machines with the most stolen time, and had preloads of 200,000 and 100,000 blobs beside the 10 million already stored.

### `fleet.json` with 10,152 clients

**No answer was wrong and none of 11.8 million blobs was lost, but the run fails.** No generator machine was faulty, so it counts.

| | The first run | This one |
|---|---|---|
| Goodput | 78% | 96.6% |
| Failed operations | 30 million | 5.4 million: 4.95 million GETs that their client shed, 444,000 that a generator shed, 2,227 checks, 690 PUTs, and 8,100 late answers |
| Retries of writes | 91 million | 310,000 |
| GET p50; p99 in ms | 518; 4,424 | 25; 1,548. The control had 9; 230 |
| PUT | 717; 4,817 | 59; 1,180 |
| Drain of 10 | Refused for 279 s | Accepted after 3 s and 98% done after 35 s more. The rest waited for the retire |
| Retire of the dead node | Refused for 217 s | **Refused for 247 s**, then a declared loss |
| Maintenance of 12 | Refused for 122 s | **Refused for 129 s**, until the load had ended. The nodes were killed outside it |
| Add of 20 | Not done after 250 s | Not done after 250 s: the last node had 65% of its CPU time stolen |
| Nodes' cores | 133 | 123 |

A storage machine was 82% busy, of which its JVM had 25 points, the tunnel 36 and other guests 14. Its loop ran 33% of the time, and waited 47% for a CPU. So 2 cores leave these machines no reserve.

| Finding | Change |
|---|---|
| Clients took slow machines for a congested link | [Fixed](bugs/slow-machines-throttle-reads.md) |
| A drain or an add made 3 to 4 epochs a second, 771 in all. The GET p50 then rose from 17 to 42 ms, and the nodes' CPU time by a seventh, since 10,000 clients fetch each epoch | Sync reports are committed every 6 ms for each node, between 0.5 and 3 s. Each batch starts the next moves, so those follow. A wave of moves takes 1 s longer at 250 nodes |
| The second killed node restarted on a slow machine, and stayed behind in the partitions that it shared with the dead one. That refused the retire and the maintenance | See [operations-under-load](operations-under-load.md) |

Clients could instead skip the epochs that they do not need. That was not built: every miss needs the newest map, and a client has 1.4 of those a second.

### `fleet-launch.json`

On the same cluster afterwards, with 249 nodes. No answer was wrong, and none of 5.9 million blobs was lost. Of 12.7 million failed operations, 10.5 million were again GETs that their client shed, and 2.1 million were shed by generators.

| Phase | Goodput | Target |
|---|---|---|
| 10,152 clients start within 10 s | 46% at 21 s, 57% at 30 s, 90% from 57 s. 18 million requests went through a relay, and the machines were saturated | 95% within 30 s |
| A rack of 22 falls silent and loses power | About 50% for 6 s, and again when it returns. The times of the faults are known only to some seconds | No failure |
| 6 busy processes on a tenth of the 2-core machines | 94%, against 93% before | No failure, which this baseline cannot show |
| A quarter of the load | No failure once the backlog had gone. Medians: GET 4.4 ms, PUT 18, the control 3.8 | A PUT within 3.5 GETs; it is 4.1 |

At a quarter of the load a write waited 12 ms for the majority and 3 for the disk. Each member answered 20,000 probes a second on a machine that was 60% busy. Doubling `majority_probe_rate` did not raise that rate, and
the wait grew to 20 ms while two members lost a fifth of their CPU time. So the budget is not the limit. The wait is that of the slowest of three round trips, whose p99 is 100 ms here.

## 1,000 nodes

Commit `06a1a327`, which has both changes above. One run of the unchanged `thousand-nodes.json` with TLS, 65,536 partitions and 1,024 separate clients. The caches came with the package, and the nodes that the schedule kills had JVMs of their own.

**No answer was wrong, none of 2.6 million blobs was lost, and every event ended as expected. But 28,941 of 18 million operations failed, so the run is not correct.** No generator machine was faulty by its control.

| Step | Result |
|---|---|
| Start | 1,080 nodes were registered about a minute after the copy of the package began, and the first `add` of 1,000 took 5 s. With a JVM for each node, no preload had ever succeeded |
| Drain of 40 | Accepted after 15 s, and done after 29 s |
| Add of 80; retire of a dead node; retire of the 40 | 34 s; 6 s; 22 s, without a declared loss |
| Ledger failover | One failed operation |
| Latency, p50; p99 in ms | GET 4.3; 408. PUT 29; 487. A check of 20 digests 22; 872. The control about 3.5; 100 |
| Epochs | 108 in 180 s |
| Nodes' cores | 124 to 174 |

All but 3 failures were on 4 of the 32 generator machines, from 30 to 75 s. In those seconds other guests took 37 to 67% of their CPU time, 1 to 6% was idle, and their loops were up to 2.9 s late.
25,900 were still reads that the client shed: the tunnel shares those CPUs, so it really queued and caused retransmissions, up to 20,000 in 5 s. The PUTs of the same clients, which have no such window, nearly all arrived in time.

## What stood in the way

1. **The machines have no reserve.** The next runs need 4 cores for each storage node, and generator machines that are half idle.
2. A client that is short of CPU time still sheds reads, if its network stack is short of it too.
3. A PUT's wait for the majority is 3 to 8 round trips of the control.

## The second series: the questions

The fixes of the link window, the spacing of epochs, slow nodes and the retire's refusal were made on one machine, which cannot hold 2.6 million connections.

1. With those fixes, and CPU time in reserve, do the unchanged `fleet.json` and its preload pass? If a restarted node lags again, what does the admin API show meanwhile?
2. On that cluster, how do cold clients, a rack's loss and slow machines fare, and what are the medians of a GET, a PUT and a check at a quarter of the load?

The workload fixes 260 storage machines. Each used 1.4 cores, so 3 cores are the fewest that leave half idle. The generators get 128 machines with 4 cores, where 94 were too few.

## 240 machines with CPU time in reserve

Commit `d51bed7c` with the fix `f1fe152a`, and TLS. The members had 6 cores. One run of each workload; no machine was replaced or left out. Other guests took a median 7% of a machine's CPU time, and up to 70% for seconds.
`bench/scripts/judge-fleet` applied the rules for such runs: no generator machine was faulty, so every failure counts.

### The unchanged `fleet.json` with 10,240 clients

**No answer was wrong, none of 21.6 million blobs was lost, and every event ended as expected. But 2,942 of 135 million operations failed, and the worst windows are over the limit.** The preload of 10 million took about 90 s.

| | With 2 cores | Now |
|---|---|---|
| Goodput | 96.6% | 99.998% |
| Failed operations | 5.4 million | 2,942 GETs, which their clients shed |
| GET p50; p99 in ms | 25; 1,548 | 3.3; 112. The control had about 2.4; 48 |
| PUT | 59; 1,180 | 21; 132 |
| Worst window's GET and PUT p99 | 2.8 and 2.9 s | **717 and 791 ms.** The control's was 98, so the limits are 147 and 196 |
| Drain of 10 | Waited for the retire | Accepted after 1 s, done after 17 s |
| Retire of the dead node | Refused for 247 s | 2.5 s, without a declared loss |
| Add of 20 | Not done after 250 s | 31 s, for 570 MB each |
| Retire of the 10 | | 19 s |
| Maintenance of 12; resume | Refused for 129 s | Accepted after 1.6 s, and done after 32 s, so the schedule killed them before that; 13 s |
| Epochs | 771 | 173 |
| The nodes' cores | 123 | 110 to 159 |

The changes and the larger machines were not separated. The restarted node did not lag this time, so that cause stays unknown.

- All failures were on 4 generator machines, in three bursts of 1 to 7 s. Three of those machines were examined: other guests took 40 to 70% of their CPU time then, and under 10% was idle in most seconds. The same clients' PUTs all succeeded.
- The three worst windows were those of [large epochs](large-epochs.md). The median window's p99 was 58 ms for GETs and 82 ms for PUTs.

### `fleet-launch.json`

On the same cluster, with 249 nodes. No answer was wrong, and none of 6.4 million blobs was lost. Of 66,169 failed operations, 61,115 were reads that clients shed, and 98% were on three generator machines that lost about 60% of their CPU time.

| Seconds | Phase | Result | Target |
|---|---|---|---|
| 0 to 52 | 10,240 clients start within 10 s | **At least 99.9% goodput in each of the first 30 s.** 19,760 failed. 17.7 million requests of the run went through a relay | 95% within 30 s: met |
| 52 to 105 | A rack of 21 is cut off, and loses power | At least 99.1% in each second. 35,575 failed, none after second 77. The GET p99 was 0.9 s when the substitutes were assigned | No failure: missed |
| 105 to 135 | The rack restarts, and 9 busy processes run on a tenth of the 3-core machines | 10,104 failed by second 121, with a p99 of 2 s at the return. From second 118, the median second's p99 was 63 ms for GETs and 90 for PUTs, against 61 and 90 before | Not shown: the rack returned 33 s late, so the two overlap |
| 140 to 190 | A quarter of the load | No failure. Medians: GET 2.2 ms, PUT 16.9, a check of 20 digests 10.5, the control 2.0 | A PUT within 3.5 GETs: **it is 7.5**. A check within 1.5 PUTs: met, at 0.6 |

The PUT's ratio rose because the GET became twice as fast. A write still waits 12 to 17 ms for the majority, and 1.8 for the disk. At the full rate each node probed 4 members every 8.5 ms, and each member answered 24,000 probes a second with a loop that ran 43% of the time.
The wait was 12 ms while no member lost over 13% of its CPU time, and 21 ms while three lost about a quarter. Half the spacing explains 4 ms of it, and the rest is the third answer of four. 3.5 GETs would leave 5.5 ms for both.
That needs several times the probes, and members whose CPUs are their own. Neither was tried.

## The third series: the question

Every failure of that `fleet.json` was a read that a starved client shed, and its worst windows were those of large epochs. Both have changed since: [the link window](bugs/slow-machines-throttle-reads.md) keeps a late client's rate,
and [an epoch](large-epochs.md) costs a third. The first was only simulated, since one machine has neither the tunnel nor 10,000 clients. Is `fleet.json` now correct, and within the latency limits?

It needs the same machines, so that the code is the only difference. One more run fits the budget, so the 1,000 nodes are not repeated.

### The result

Commit `9703f58f`. **The run does not pass, and is not of the unchanged workload.** No answer was wrong, and none of the 12.1 million blobs that were read back was lost.

The first attempt ended before its load: one generator machine reached no member for two minutes, and another ended its preload 8 s late, with a lead time of 3 minutes instead of 4. The second left those two out, and had a preload of 1 million beside
the 9.9 million stored. The links of several machines were reported broken throughout. The budget ended 32 s after the load, when 5 machines were still reading their blobs back, so their results and the storage machines' samples are missing.

| | The run before | This one, all 121 machines | Without the 2 faulty ones |
|---|---|---|---|
| Failed operations | 2,942 | 49,994 | **400**: 399 shed GETs and a late large PUT, on 4 machines that lost up to 37 to 59% of their CPU time |
| Permitted failures | 0 | 87 | 85 |
| GET p50; p99 in ms | 3.3; 112 | 4.7; 130 | 4.7; 109 |
| The GET p99 in the windows of the drain, the maintenance and the resume | 381; 590; 717 | 467; 247; 401 | 250; 213; 330 |
| Worst window's GET and PUT p99 | 717; 791 | 541; 573 | 348; 377 |
| The limits, from the control | 147; 196 | | 219; 292 |

So the worst window is 2.4 times the control's, where it was 7.3, although the hosts were noisier. With one run each on other hosts, neither change has a gain of its own here. The link window still sheds on starved machines.

- **The add of 20 was unfinished after 100 s**, when the maintenance took one of its nodes, so that event did not end as expected. One added node was reported slow from before the load. That is the probable cause; its samples are missing.
- The dead node's retire needed a declared loss, which the rules allow, since two partitions had no cover. Some partition had fewer than two live copies for 47 s, against 3 s before.
- The ledger's failover raised the GET p99 to 264 ms, against 96 before. That was not examined.
