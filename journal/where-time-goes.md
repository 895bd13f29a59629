# Where the time goes

## The question for separate machines

On one machine all nodes share one disk and a network without delay, and a few client instances batch their requests. So it cannot answer these:

1. `fleet.json` has never run with TLS, 10,000 separate clients and its events since the collapse of 0.2.0. Does the cluster hold, and which phase has the longest tail?
2. At 240 nodes a PUT's median is 6 to 8 times a GET's. Is the wait the disk's, the majority check's or the client's? Relays exist only above 90 nodes.

Both need the full size: 260 storage machines (20 are added during the run), 5 ledger members and 96 generator machines. The scripts are first tried on 19.

## 240 machines, first run with events

Commit `8124a65c`, which has the data path of 0.3.0. TLS, 16,384 partitions and 10,176 separate clients, on shared AMD EPYC guests: 2 cores for storage, and 4 for a ledger
member or two generators. One run, with the scripts of `bench/scripts`. Slow machines were left in.

**No answer was wrong, and none of 7.8 million acknowledged blobs was lost. But goodput was 78%, and the run is not correct.** It decides nothing about
failures or latency: 95 of the 96 generator machines were faulty, with a median 12% of their bare round trips over 1 s. An earlier run of 0.3.0 without events had served 98% at this
rate, with 9 faulty machines. Here other guests took 17 to 19% of the CPU time, and the store's own retries filled the rest. The two causes were not separated.

The unchanged `fleet.json` did not start: 83 of 192 generators gave up in its preload, after a write had failed three times. The timed run therefore had a preload of 200,000
blobs, beside the 8.8 million that the first attempt had stored. The faults came at fixed times, so the nodes of the maintenance were killed before it had been accepted.

Percentages are the median machine's, of all its cores. Kernel time includes the tunnel that carries the machine's traffic.

| Phase | Took | Limit, and how it is counted | Half; 90%; last | Until 90% | Why the last were last |
|---|---|---|---|---|---|
| Connecting 10,176 clients to 240 nodes | 45 s | 15 s: 25,440 handshakes a generator machine, at the 1,700 a second measured earlier | 27; 34; 45 s | Not sampled apart | Not examined |
| Preload of 10 million | Failed | 4 s: 375 MB a node at 100 MB/s. With the benchmark's 8,192 writes in flight and 2 round trips of 2 ms, 5 s | 88; 118; 143 s for the 109 generators that finished | Storage: user 12%, kernel 30%, steal 10%, idle 41%. A write waited 7 ms for the disk and **25 ms for the majority**. Generators 86% busy | The errors name 7 nodes, with 12 to 54% steal. They queued writes for seconds, and 65 epochs followed |
| GET | | The control: 80; over 2,000 ms. Unloaded, 2 ms | p50 518; p99 4,424 ms | Storage: user 22%, kernel 47%, steal 19%, idle 10%. The replica's loop ran 36% of the time, and **waited 48% for a CPU**. Disk 28% busy; 8 MB/s sent. Generators 96% busy, and up to 11 s late | Queues in the generators and the tunnels |
| PUT | | Two round trips of the control, 160 ms | p50 717; p99 4,817 ms | The same. A write waited 47 ms for the disk, and 113 ms for the majority | The same, and 2 epochs a second |
| Check of 20 digests | | One round trip | p50 1,712; p99 4,948 ms; **84% of those sent were undecided** | The same | It waits for up to 60 replicas |
| Add of 20 | Not done after 250 s | 7 s: 640 MB a node at the throttle's floor of 96 MiB/s | 201; 209; 260 s for 90% of a node's bytes | Two nodes that were examined copied 2.3 MB/s under load, with at most 13 of their 190 partitions in progress, and finished within 20 s of the load's end | Probably waiting for the ledger to start moves. The last two had 26 and 33% steal, and one of them was killed |
| Drain of 10 | **Refused for 279 s**, until the load ended | Under 1 s to accept, and to copy 28 MB a peer | 1; 24; over 88 s after it was accepted | Waiting: every attempt found silent or lagging peers. Afterwards the machines were 70% idle | The last was still being added, and copied 560 MB, against a median of 17 |
| Retire of a dead node | Refused for 217 s, then 21 s, with a declared loss | Under 1 s: 3 MB a peer | 16; 20; 21 s after it was accepted | The same | The last was still being added: 755 MB against 82 |
| Maintenance of 12 | Refused for 122 s, then 12 s | 2 s: 2 × 12 × 640 MB over 250 peers, at 48 MiB/s | 2; 8; 13 s after it was accepted | Refused as the drain was; then verification | The last read 750 MB, against a median of 159 |
| Restart of those 12 | 23 s | 2.3 s, the fastest restart of the trial on 19 machines | 8; 18; 23 s | Not sampled apart | The last two had 33 and 36% steal; the median had 13 |

The nodes' JVMs used 133 cores, or 380 µs for each successful operation. The floor with batching is about 7 µs.

### What stands in the way

The machines were busy, and much of their work was wasted. Above all they waited for each other.

1. **Slow nodes cause an epoch storm, and every epoch costs every client.** During the load the ledger made 588 moves. 476 of them only added or removed substitutes, and 389 of
   those touched at most 5 partitions: two replicas were silent for 2 s, and one returned a moment later. In the median second a quarter of the nodes were behind the newest epoch. A write
   is refused for any other epoch than the replica's, even if its own partition has not changed. Clients retried 91 million times for 9.4 million saved PUTs, and the replicas
   answered 5.7 writes for each, instead of 3. To try: returning a substitute's partitions late and in batches; and fencing by the epoch of the partition's last change, for which [placement-changes](placement-changes.md) must be read first.
2. **Operations need a moment in which the whole fleet is healthy.** With 240 nodes under load there was none. A refusal was safe each time, but the operator could not even start the repair of a dead node.
3. **Rebalancing advances by epochs, not by bytes.** Its 2,308 moves during the load were spread over at least 57 epochs, which competed with the storm's.
4. **The majority check is a write's wait, not the disk:** 25 against 7 ms before saturation. Waiting for both took 0.5 ms more than for the majority alone. On the 19 machines of the trial, without relays, it was 4 against 2.5 ms.
5. **Packets, not bytes, fill the CPUs.** A storage machine sent 37,000 TCP segments a second, with the tunnel's, for 1,500 successful operations. Kernel time was twice the user time.
6. **A check fails if any of its replicas is slow.**

Since that run, [partition-epochs](partition-epochs.md) addresses 1 and 6, [operations-under-load](operations-under-load.md) 2 and 3, and [majority-check](majority-check.md) 4. None of them has run on separate machines yet.

Twice, a member logged "a storage node holds epoch=474, but the best log present ends at epoch=473; ... or recover the ledger" while nothing was lost. That advice was [wrong for a passing difference](bugs/passing-epoch-difference-advises-recovery.md).

## One machine

`churn.json` with TLS on an idle 32-core AMD EPYC guest, with the servers on 16 cores; `bench/scripts/profile-run`, three runs alternating with release 0.3.0.
The in-memory figures are of 0.3.0, since the sampler failed on the newer commit (`8e3980a4`). The figures on disk are of `75d6dfd4`, and 0.3.0's were within their range or close to it.

| Phase | Took | Limit, and how it is counted | Half; 90%; last | Until 90% | Why the last were last |
|---|---|---|---|---|---|
| 450,000 ops/s in memory | 35 µs of CPU an operation; 15.7 of 16 cores | 7 µs: cipher, hash and batched system calls, computed from microbenchmarks | GET p50 1.9 to 4.8, p99 12 to 38 ms; PUT 5.3 to 11, 20 to 72 ms | The replica's loop ran 70 to 79% of the time, and waited 18 to 28% for a CPU | Waiting for a CPU |
| Its drain of 2 and add of 3 | 62 to 67 s | 19 s: 1.9 GB a new node at the throttle's floor of 96 MiB/s | 6 to 8; 62 to 66; 62 to 67 s | The same | More work: the 3 new nodes copy 1.9 GB each, the others under 30 MB. They copy 30 MB/s |
| 45,000 ops/s on disk | **277 µs an operation; 12.5 cores** | The same 7 µs | The median second from 30 to 40 s: GET p50 1, p99 6 to 11 ms; PUT 3 to 6, 12 to 44 ms | The loop ran 51%, and waited 13% for a CPU. **The disk was 98% busy.** A write waited 4.5 to 8 ms for it, and 1.6 for the majority | Waiting for the disk |
| Its drain of 2 | 28 to 29 s | 5 s: 450 MB a new node at that floor | 5; 29; 29 s | The same | The new nodes again, at 16 MB/s |
| Its maintenance of 1 | 20 to 22 s | Not computed: the reads include those of the concurrent retire | 20 to 22 s for all | Disk 100% busy | All share the disk. The last was a new node, with 900 MB or more against a median of 260 to 410 |

| Worst window's p99 in ms | 0.3.0 | With claims |
|---|---|---|
| In memory: GET; PUT | 84, 22, 20; 125, 42, 37 | 26, 25, 26; 44, 48, 47 |
| Correct runs | 2 of 3; the other failed 212,549 operations in its warm-up | 0 of 3: no operation failed, but one event did not end as expected |
| On disk: GET; PUT | 18, 15, 21; 135, 311, 159 | 18, 19, 17; 166, 175, 496 |
| Correct runs | 3 of 3 | 3 of 3 |

A second series in memory, with chunk tags and deletion (`c647e846`) and on a busier host, showed that event: in all three runs of both versions, the retire of the drained nodes
was unfinished at the settle timeout, since their drain had taken 64 to 68 s. The worst GET p99 was 76, 37, 49 ms for 0.3.0 and 49, 77, 57 ms for the newer commit; for PUT, 107, 81, 74 and 96, 103, 108 ms.
0.3.0's first run again failed operations in its warm-up (290,124). A write waited 3.8 to 5.5 ms for the disk in memory, and 4.9 to 8.4 ms for the majority: both are queues for a CPU.
The servers' CPUs are saturated at this rate, so their equal CPU time says nothing about the cost of claims.

A tenth of the load costs four fifths of the CPU time, so the cost is for each wake-up and not for each request. A node that is being filled copies at a sixth to a third of its throttle's floor.

## One machine, after the first work on speed

`churn.json` with TLS and the servers on 16 cores of an idle guest, alternating release 0.3.0 and commit `ddd721e0`. No run met the latency limits, and none had a wrong answer or lost a blob.

| | 0.3.0, 450,000 ops/s in memory | `ddd721e0`, the same | `ddd721e0`, 135,000 on disk |
|---|---|---|---|
| Correct runs | 2 of 3; the first shed 250,592 operations | 3 of 3 | 2 of 2 |
| Worst window's GET p99 in ms | 78.3, 21.2, 19.8 | 34.0, 27.0, 26.5 | 21.9, 17.8 |
| PUT p99 | 119.8, 41.0, 42.5 | 72.2, 50.9, 59.9 | 48.6, 244.7 |
| Server CPU time in s, of 960 | 946, 941, 943 | 946, 941, 942 | 876, 846 |
| Drain in s | 67.7, 62.1, 62.0 | 57.0, 56.8, 56.1 | 35.4, 26.7 |
| Retire of the dead node in s | 48.7, 43.1, 42.9 | 37.9, 35.9, 35.7 | 16.5, 7.2 |
| Maintenance in s | 18.5, 16.7, 18.6 | 20.5, 15.2, 19.6 | 18.0, 19.0 |

The events now end in time, but the median run's tail is longer than 0.3.0's. The causes were not separated. The higher repair floor was calculated to end the drain after 30 s, and did not.
[small-request-costs](small-request-costs.md) has the profile and what stands in the way: the loops take 10 cores at any rate from 225,000, the compilers up to 2.5, and the ledger's members up to 1.8 where they took 0.8.

## One machine, after the second work on speed

The same method at 450,000 ops/s in memory, alternating release 0.3.0 and commit `e0e9ca83`, on a busier host. No run met the latency limits, and none had a wrong answer or lost a blob.

| | 0.3.0 | `e0e9ca83` |
|---|---|---|
| Correct runs | 0 of 3: a retire was unfinished, and the first also shed 103,933 operations | 3 of 3 |
| Worst window's GET p99 in ms | 73.7, 43.8, 37.4 | **61.2, 88.6, 72.2** |
| PUT p99 | 98.3, 63.5, 62.0 | **131, 203, 154** |
| Slowest operation in ms | 516, 393, 367 | **1,106, 1,081, 1,057** |
| First window's GET p99 | 17, 11, 12 | 9, 7, 7 |
| Drain in s | 66.8, 63.0, 63.8 | 54.4, 54.1, 53.1 |
| Retire of the dead node in s | 47.8, 44.0, 44.3 | 24.4, 23.1, 14.9 |

Quiet seconds and the operations are faster, but **the events' tail has regressed**, and one operation exceeds the limit of 1 s in every run. The worst window is always that of the maintenance. We suspected the
end of [eager compilation](compilation-policy.md) and the faster fills, which [churn-tail](churn-tail.md) did not confirm. For the slowest operation we suspected a request for a map that a node holds for up to 1 s. **That was wrong**: it was
[a skipped copy beside a dead member](bugs/skipped-copy-delays-write-for-a-second.md).

Two single runs of `d51bed7c` followed. With the defaults, on a host that withheld CPU time, **16,696 operations failed**, and the p99 was 610 ms for GETs and 672 for PUTs. With eager compilation on a quiet host, the run was correct, with 36 and 56 ms.
Its operations of 1.02 s were PUTs in seconds 16 to 19, 22 and 23.

## One machine, release 0.4.0

Commit `9703f58f` with TLS, default options and the servers on 16 cores of an idle 32-vCPU guest, without the sampler. The guest's memory was touched once before the first run. No run had a wrong or failed operation, or lost a blob,
and **no run with events met the latency limits**. At 450,000 ops/s in memory, alternating with release 0.3.0:

| | 0.3.0 | `9703f58f` |
|---|---|---|
| Correct runs | 1 of 3: twice a retire was unfinished | 3 of 3 |
| Worst window's GET p99 in ms | 37.9, 25.3, 27.3 | **44.3, 40.4, 31.0** |
| PUT p99 | 54.0, 48.6, 54.5 | **97.3, 80.9, 54.3** |
| Slowest operation in ms | 369, 246, 254 | **1,008**, 272, 157 |
| Drain in s | 63.4, 62.5, 62.3 | 50.3, 56.9, 33.8 |
| Retire of the dead node in s | 44.5, 43.5, 42.9 | 21.5, 21.5, 13.2 |
| Maintenance in s | 18.4, 17.1, 17.1 | 15.3, 15.6, 17.9 |
| CPU seconds that the host withheld | 18, 1, 1 | 3, 1, 1 |

**The tail is still longer than 0.3.0's**, in the median by half for GETs and for PUTs, while the operations end sooner. [churn-tail](churn-tail.md) has the attempts.

The 1,008 ms is not the bug of the skipped copy. The second in which the ledger's leader is killed had a GET p99 of 643 ms, and a PUT p99 of 25. That fits misses that wait for the election, because the leader died with an entry that was
appended but not applied ([misses-during-epochs](misses-during-epochs.md)); no trace confirms it. Two other runs had that pattern, with 872 and 725 ms. It is open, and has no test.

On another such guest, from which the host withheld at most 2.4 CPU seconds a run, all runs were correct. The last two rows alternated.

| Load | Worst window's GET p99 in ms | PUT p99 | Slowest | Drain in s | Maintenance in s |
|---|---|---|---|---|---|
| 135,000 ops/s on disk | 11.9, 11.6, 12.0 | 82, 54, **420** | 182, 169, 557 | 24, 23, 25 | 14, 15, 14 |
| 315,000 in memory | 17.3, 13.6, 14.5 | 38.7, 31.7, 32.1 | 180, 725, 157 | 24, 24, 28 | 18, 14, 15 |
| The same without events, which passes | 3.8, 3.6, 3.7 | 7.5, 7.6, 7.6 | 30, 20, 24 | | |

So the churn penalty is 3.8 to 4.6 for GETs and 4.2 to 5.1 for PUTs, against a target of 1.5. On disk, the slowest PUTs are in seconds 22 to 29, while the dead node's partitions are repaired. No lower rate was tried.

### Beside Ceph and SeaweedFS

The same commit on a third idle guest, with [the method of the manual](../docs/performance.md#against-ceph-and-seaweedfs): operations a second in three runs, and the median CPU time of the servers for each in µs.
All 12 starts of Epochstore succeeded. SeaweedFS leads every protocol in 1 MiB PUTs, and both peers lead gRPC and HTTPS at any node in 1 MiB GETs and PUTs.

| Store | 4 KiB mix | 1 MiB GET | 1 MiB PUT |
|---|---|---|---|
| Epochstore, Java client | 134,077; 138,055; 132,386 (30) | 2,965; 3,040; 2,982 (1,334) | 337; 367; 391 (10,700) |
| Epochstore, HTTPS at a replica | 29,014; 27,170; 28,635 (138) | 2,934; 3,392; 3,304 (1,206) | 259; 277; 291 (13,950) |
| Epochstore, HTTPS at any node | 28,340; 29,158; 29,982 (136) | 1,686; 1,522; 1,787 (2,360) | 235; 234; 275 (16,517) |
| Epochstore, gRPC | 51,545; 49,275; 55,617 (77) | 1,325; 1,253; 1,445 (3,006) | 218; 228; 193 (16,961) |
| Ceph | 15,056; 12,682; 13,153 (245) | 1,879; 2,052; 2,191 (1,903) | 326; 338; 326 (11,157) |
| SeaweedFS, which syncs one copy of three | 15,353; 15,830; 18,030 (240) | 2,240; 2,363; 2,325 (1,674) | 529; 484; 452 (8,071) |
