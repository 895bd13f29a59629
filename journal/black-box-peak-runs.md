# Black-box runs near the peak rate

These are the totals of the last runs on release 0.1.0, with the checker of that time.
[What that checker could not find](black-box-directed-scenarios.md) is recorded separately.

Every check held in all 18 runs: no answer was wrong, no saved blob was lost, no unsafe request was accepted, and no required read or write failed.
**Throughput does not hold as well: where the servers share saturated CPUs, [restarts cost most of the goodput](#overload-after-a-restart).**

| | Separate machines | One machine, `6187301` | One machine, `07594dc` |
|---|---|---|---|
| Runs | 1 on `6187301` and 2 on `07594dc`, of 230 to 260 s | 6, of 150 or 300 s | 9, of 150 or 300 s |
| Added load and peak, in ops/s | 825,000 of 1,100,000 | 350,000 of 450,000; one run at 450,000 | 340,000 or 350,000 of 450,000; two runs at 240,000 |
| Faults | 24: 16 power losses (10 of one machine, 3 of two nodes, 3 of all servers), 5 minority partitions, 3 isolations | 64: 33 kills and restarts (3 of the whole cluster), 24 pauses, 3 partitions, 2 empty directories, 2 with damaged files | 76: 59 kills and restarts (4 of the whole cluster), 8 pauses, 3 partitions, 2 empty directories, 4 with damaged files |
| Goodput of the load, through the faults | 92 to 98% | 22 to 89% | 37 to 97% |
| Drains started; completed | 61; 3 | 100; 1 | 159; 9 |
| Retirements started; completed | 19; 0 | 17; 3 | 35; 5 |
| Saved blobs, all read back: recorders; load | 56,126; 9,065,916 | 49,992; 5,362,425 | 89,689; 7,473,215 |
| `read-availability`: checked; broken | 114,418; 0 | 90,978; 0 | 171,536; 0 |
| `write-availability`: checked; broken | 51,846; 0 | 40,114; 0 | 76,402; 0 |
| `unsafe-refused`: checked; broken | 32; 0 | 62; 0 | 99; 0 |
| `minority-refuses`, `minority-reads`: checked; broken | 37, 89; 0 | 137, 137; 0 | 102, 129; 0 |
| `recovery`: polls; broken | 919; 0 | 2,369; 0 | 3,734; 0 |

The two commits differ in the wait for a new ledger member's first answer, and in the return of a node that was declared lost.
[black-box-findings.md](black-box-findings.md) has each run, with its seed and the faults that it began with. All machines were AMD EPYC guests.

- **Separate machines:** 8 nodes of 3 cores, 3 members of 1, 2 recorders of 2 and 4 generators of 4. Traffic went through tunnels that used these cores.
  In 2 runs, the servers' clocks were at -1, 0 and +1 hour. A power loss counts until its targets answer `/readyz`, as on one machine, and a partition for
  8 s after its end. The checks also hold if every fault counts for 8 s. The peak is that of `0b64f0c` on other machines of the same sizes.
- **One machine:** a busy 32-vCPU guest, with the data on tmpfs: 8 nodes and 3 members on 5 cores, the clients on 5 more. Two such runs at a time,
  without the servers' ahead-of-time cache. The peak is that of `07594dc`.

The load is `blackbox/load.json`, which has 2% PUTs, with the run's seed, and 4 s each at one and two thirds of the rate before the main phase.
One run's load used write forwarding. The peak is the highest rate that the same cluster and mix held for a step of 6 s without a growing
backlog, with no recorders or operators. It varies between runs, and the generators are near their own limit there too.

```sh
taskset -c 5-9 bin/blackbox local --installation /tmp/product --output-directory /dev/shm/run --seed 7506 --random-faults 200 \
    --load load.json --load-option=--instances=4 --load-option=--protocol=forwarding --cluster-option=--partitionable \
    --cluster-option=--cpus=0-4 --cluster-option=--nodes=8 --cluster-option=--racks=4
```

The random operators cancel most drains and retirements. In one run on separate machines, a single operator therefore waited for
each operation. Its three drains took 16 to 46 s, one of them through a power loss of all servers.

## Recovery near the peak

These are the three runs on separate machines, with their operators at work. The generators keep offering 825,000 ops/s, and an operation
fails after 5 s. Times count from the start of the fault to the second in which the operation was due.

| Fault | Cases | Lowest goodput in a second | The load's failures |
|---|---|---|---|
| One node or member loses power for 2 s | 8 | 99.8% | None in 5 cases, and at most 1,574 |
| One node or member is isolated for 12 to 17 s | 3 | 99.9% | None in 2 cases, and 1,889 |
| Two nodes lose power together | 3 | 94 to 97% | The last at 13 to 20 s |
| A member and 2 nodes are cut off for 16 or 18 s | 4 | 79 to 99.6% | 6,700 to 1,150,000 |
| A member and 4 of the 8 nodes are cut off for 20 s | 1 | 16% | The last at 29 s |
| All servers lose power for 1 s, and twice one node again once all are ready | 3 | 0% | The last at 14, 41 and 49 s. The servers were ready at 9 to 12 s |

**Many concurrent operations can overload a cluster near the peak.** This was last measured on `0b64f0c`, with the 11% PUTs of `workloads/churn.json`, at 340,000
of a peak of 400,000 ops/s and with no fault. Six random operators started 42 drains, maintenances and retirements in 70 s, and 7.5 GiB moved. The p99 rose to
3 to 4 s, and 0.2% of the operations failed. At 375,000 of a peak of 500,000, on `0ddd084`, goodput fell to 78% and had not recovered when the run ended.

## Overload after a restart

On one machine, a process that restarts shares its cores with all others, and reports ready before it reaches full speed. The faults follow each
other closely and the operators keep moving data, so a load near the peak seldom clears its backlog, and its operations time out or are shed.

| Share of the peak | Runs | Goodput of the whole run |
|---|---|---|
| 53% | 2 | 84 and 97% |
| 76 or 78% | 12 | 31 to 60% in 10 runs; 89 and 95% in the others |
| 100% | 1 | 22% |

Restarts of one process at a time suffice: three kills of a node in a row held goodput below 25% for 50 s. After a kill of the whole cluster, all
processes were ready in 29 to 39 s, and goodput in the next 10 s was 31 to 51%.

The recorders' requests are few and have their own clients, and none that `read-availability` or `write-availability` covers failed. These two checks do
not cover the load's operations, so they do not show that a saturating client is served.
