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

## What stands in the way

1. **The machines have no reserve.** The next runs need 4 cores for each storage node, and generator machines that are half idle.
2. A client that is short of CPU time still sheds reads, if its network stack is short of it too.
3. A PUT's wait for the majority is 3 to 8 round trips of the control.
