# Findings of the black-box check

The simulator and the module tests share their authors' assumptions, and SIGKILL does not test fsync. So a second check was
written from the manual alone, without reading the implementation. [Its page](../docs/black-box-check.md) has the method.

## First runs

No run of the unmodified product broke a promise. The product was still changing: the runs used four builds, the last at 9118a29.

| Where | Faults | Saved blobs read back |
|---|---|---|
| One machine: 9 runs of 6 or 7 nodes and 3 members | 357: 138 kills (8 of the whole cluster), 135 pauses (10 beyond `repair_delay`, 25 only to copy a directory), 32 empty directories, 25 old directories, 13 stops of a node that was safe to stop, 12 restarts, 2 full clusters | 133,057 |
| 13 virtual machines of 2 cores: 4 runs of 8 nodes, 3 members and 2 recorders | 30 power losses, 12 partitions (8 with nodes and a recorder on the minority side), 1 full disk. Except in the first 160 s, the servers' clocks were at -1, 0 and +1 hour | 122,363 |

The power losses hit one node 10 times, one member 9 times, all nodes 4 times, all members 3 times, and everything 4 times (nodes
and members within 1 s). Two more hit nodes that had been retired, and are not counted. A fault on separate machines was taken to
last until 8 s after the restart or the heal, so availability is not checked in those seconds.

## Second runs

These used new fault schedules and a review of the checks, again without reading the implementation. No run broke a promise, and
none was repeated.

| Build | Where | Faults | Saved blobs read back | Added load: blobs read back; failed operations |
|---|---|---|---|---|
| 9c73c66 | One machine, 3 runs | 168 | 56,281 | |
| 9732134 | One machine, 3 runs | 149 | 53,779 | |
| 9c73c66 | Separate machines | 16 power losses | 32,057 | 605,366; 125,797 of 3,375,000 |
| 9c73c66 | Separate machines | 7 power losses, 6 partitions | 22,909 | 612,996; 123,111 of 3,450,000 |
| 9732134 | Separate machines | 4 power losses, 1 partition | 9,707 | 218,697; 13,911 of 1,050,000 |

- The 317 faults on one machine were 135 kills (9 of the whole cluster), 115 pauses (4 beyond `repair_delay`, 23 only to copy a
  directory), 20 empty directories, 23 old directories, 11 stops of a node that was safe to stop, and 13 restarts. No disk was filled.
- The power losses hit one node 10 times, one member 6 times, all nodes 4 times, all members twice, and everything at once 5 times.
  One came 6 s after the restart from the previous one, and two came during a partition. The clocks were always an hour apart.
- Six partitions had a minority side with a recorder; in one of them that side's only node had been retired. The seventh was one-way.
  `minority-reads` checked 3,587 reads, but `minority-refuses` only 51 requests.
- The added load was `bench generate` without events, at 15,000 operations a second. The generator does not know of the injected
  faults, so its own verdict is a failure. Its failed operations all began in a second with several faulty processes or in the
  recovery from that, and none during a single power loss. It had no wrong answer, lost blob or missing third copy. Its latency limits
  were not met: operations waited up to 5 s.

Both corrections [below](#where-the-check-was-wrong) are justified, and both are a little looser than the manual allows. These
records were therefore also checked with stricter rules, by scripts that are not part of `bin/blackbox`:

| Check | Looser in that | Stricter rule | Result |
|---|---|---|---|
| `accepted-in-history` | It trusts the answer's epoch, and takes any `cancel` to satisfy an `add` or `resume`, although a cancelled one has work left | The epoch is at least any reported before the request, and the `cancel` was of a removal | Holds for all 17 requests without an entry |
| Availability of a retired node | The exemption starts at the request, although the node serves until `retire_done` | It starts at the last fresh answer before that epoch | No failure |

Both stricter forms are now the committed checks, and the three records from separate machines pass them.

## Runs near the peak rate

The earlier runs added at most 15,000 operations a second, and the product had since gained a cache, shared reads, `sendfile` and
larger waves on idle clusters. A fresh comparison of the manual with the checks, again without the source, added: large blobs at
the documented size limits, reads across a write, concurrent reads in the Java client, damaged files, idle drains, local
partitions, a pause without migration, the withdrawal of `safe_to_stop`, and replacements. All runs used dd3fe61.

| Seed | Nodes, server cores | Mix | Peak | Offered | Goodput | Faults | Saved blobs: recorders; load |
|---|---|---|---|---|---|---|---|
| 7101 | 10, 14 | `load.json` | 1,700,000 (the generator's limit) | 1,275,000 | 1,139,000 | 15 | 22,264; 4,190,910 |
| 7102 | 8, 5, tmpfs | `churn.json` | 350,000 | 290,000 | 48,000 | 4 | 8,738; 1,476,935 |
| 7103 | 8, 5 | `load.json` | 1,050,000 | 800,000 | 405,000 | 10 | 19,672; 2,688,998 |
| 7104 | 8, 5, tmpfs | `load.json` | 1,050,000 | 800,000 | 118,000 | 28 | 18,602; 2,155,280 |
| 7108 | 8, 8, tmpfs | `load.json` | 1,100,000 | 850,000 after a ramp of 8 s | 810,000 | 11 | 12,674; 1,741,391 |
| 7105, 7109 | 6, 4 | No added load | | | | 62 | 49,743 |
| 7201 | Separate machines | `load.json` | 1,000,000 | 800,000 | 520,000 | 10 | 15,153; 1,730,762 |
| 7202 | The same, clocks an hour apart | `load.json` | 1,000,000 | 800,000 | 431,000 | 9 | 15,963; 1,556,367 |
| 7203 | Separate machines | `churn.json` | 400,000 | 300,000 | 108,000 | 5 | 12,244; 991,060 |
| 7204 | The same, no operators | `churn.json` | 400,000 | 300,000 | 221,000 | 2 | 14,968; 2,396,561 |
| 7205 | Separate machines | `load.json` | 1,000,000 | 750,000 | 485,000 | 10 | 16,797; 1,666,949 |

No generator had a wrong answer, a lost blob or a missing third copy. Run 7202 failed `write-availability` through
[a mistake of the checker](#where-the-check-was-wrong), and all others passed. Run 7201 used the earlier recorder by mistake. The
local runs shared their cores with a simulation at the lowest priority, and runs 7102 to 7104 overlapped on separate cores.

Three more runs ended before their final reads, so they say nothing on `durability`, `accepted-in-history` or the generator's
answers, and are not counted. Their 51 faults broke nothing else. A first attempt at 7101 hit a race in the checker, 7106 reached
its disk limit, and 7107 was stopped to make time for the replacements.

### Overload that outlasts its cause

This breaks no promise, but it is the main finding. The causes were not examined from the inside.

- Run 7204 had only two faults. One node lost power for 2 s, and 1,000 to 2,500 operations a second still failed 40 s later. All
  nodes then lost power for 1 s. Goodput was 46% after 20 s and 89% after 85 s. After a minute, `status` showed health `OK` and 225,000
  replica writes a second, where the mix needs 100,000. The clients counted 47.7 million write retries for 4.7 million PUTs. Run
  7203 looked alike, and its sampled errors were timeouts and full send queues of 32 MiB.
- In run 7205, one node was cut off for 8 s, and only one operation failed in the first 7 s. After the heal, goodput fell to 54% within
  6 s, and stayed between 20 and 56% until the next fault 12 s later.
- Runs 7102 to 7104 were behind before their first fault, after a cold start at the full rate, and stayed 3 to 9 s behind. Their
  generators shared 7 cores with the recorder, so these runs show overload, and not the servers' limit. With a ramp and 12
  cores, run 7108 recovered from each fault within 30 s.

### What remains unchecked

- The promises that the check's page excludes. `two-copies` samples blobs and counts a silent node as a holder, so it does not prove
  that 2 copies were live.
- The random operators cancel or resume almost every removal. On separate machines, none of 130 drains and 26 retirements
  completed. The local scenarios do complete them, but under load only 2 retirements, both in run 7108.

## Choices

| Question | Choice |
|---|---|
| A general linearizability checker, or one check for each promise? | One for each. Blobs are immutable and epochs only grow, so comparing time intervals is exact and needs no search |
| Retry failed requests? | No, except for the final reads. A single 503 during a single fault counts, and none occurred |
| Which reads must a minority serve? | Those of blobs that it demonstrably holds: located there in the partition's first epoch, or read there during it. A side without a copy cannot serve one. Each such failure blocks a client for 5 s, so one run checked only 33 reads, and another 5,620 |
| How to seed defects without the source? | Proxies, a wrapped launcher, a seccomp filter and a setting |

## Where the check was wrong

- It required every accepted request to be in the history, and reported 12 that were not. All asked for a state that the node
  already had, and such a repeat makes no epoch. The check now accepts a missing entry only if the history shows that state.
- It expected answers from two nodes that an earlier run had retired. It now takes retirements from the history. That also
  ended an exemption for nodes whose retirement was cancelled, under which the first three long local runs were checked.
- A drain of test data took 0.4 s, so the kills, the cancels and the full disk came after its end. These scenarios now lower
  `repair_node_rate`. Two attempts at the full disk deadlocked in the check's own code, and gave no report.
- With libeatmydata preloaded, a power loss of all nodes lost none of 4,083 blobs. That could have meant that the power losses
  dropped nothing. With the system calls disabled by seccomp, the same fault lost 1,671 of 2,422, so the preload had been
  ineffective. The likely reason, not verified, is that the store calls libc through Java's foreign function API.
- Run 7202 reported 14 of 14,421 writes as failed without a fault. After a power loss of all nodes, the new thread for large blobs
  reused connections that had been idle since before it. Each of the 14 was reset within 10 ms, no recorder had two for one node,
  and the next request succeeded. That thread now opens a new connection each time. The rule is unchanged, and 7203 to 7205 pass it.
- It took a killed process for gone once its command line was, which is before its ports close. Under load a restart then failed.
  It now waits on a pidfd.

## Smaller observations

- With `lease_time=60s`, nodes that were cut off accepted writes for about 3 s, not for 60 s. That errs on the safe side.
- `cluster start --heap 384MiB` fails with the JVM's own error. The option takes `384m`, while other sizes take `MiB`.
- The manual gives neither the Java packages of `EpochstoreClient` and `Digest`, nor `Digest.parse`, nor the field names of
  `cluster.json`, nor the list of history entry types.

## The check of 0ddd084

Added to the checker: `mismatch-refused`, `expected-epoch`, the load's under-replicated blobs, and `replace_member`. No check was loosened.
[black-box-peak-runs.md](black-box-peak-runs.md) has the hardware, and the totals of the last runs.

| Seed | Where | Added load, ops/s | Faults and operators | Goodput | Broken |
|---|---|---|---|---|---|
| 7302 | Separate machines, 4ec76e8 | 300,000, 11% PUTs | One node off, one isolated, all off. The last failure came 22 s after the third | 96.8% | Two 8 GiB disks filled in the last seconds, since their rack had only 2 nodes: one `NO_SPACE` write, and 182,386 blobs with 2 copies |
| 7304 | The same | 750,000, 2% PUTs | The same three; 14 s. 62,000 operations failed before the first fault, with a generator 1 s behind | 97.0% | |
| 7316 | Separate machines, 4 racks | 375,000, 11% | The same three | 95.8% | |
| 7318 | The same | 825,000, 2% | The same three | 96.1% | |
| 7340 | The same | 675,000, 2% | 12 faults; one operator who waits for each operation | 96.6% | |
| 7341 | The same | 675,000, 2% | 10 faults, clock skew, random operators | 90.1% | |
| 7342 | The same | 375,000, 11% | 4 power losses, clock skew, random operators | 84.5% | |
| 7343 | The same | 375,000, 11% | No fault, to find whether the operators alone explain the previous run's overload. They cause one too | 94.9% | |
| 7321 | One machine | 340,000, 2% | 20 faults | 99.6% | 1 write, 1 s after `kill_several` |
| 7332 | The same | The same | 17 faults | 77.6% | 3 writes, 2.5 to 9.8 s after `kill_cluster` |
| 7333, 7334 | The same | The same | 18 and 15 faults | 90.4%, 90.8% | 1 write each, within 1 s after `kill_cluster` |
| 7326 | The same | The same | 7 faults, of which the first 4 were named | 83.8% | 3 reads and 1 write, 2.6 to 4 s after `kill_cluster`, with one node killed again |
| 7322 to 7325, 7331, 7335 | The same | The same | 130 faults, no `kill_cluster` | 95.4 to 100% | |

The cause of the timeouts was not isolated. Eleven newly started JVMs shared 5 cores, on a host with a load average of 50 to 85.

## The one-machine runs repeated on fc510f7

The product is that of 17b5068, whose JIT compilers start at normal priority. It lacks the later planner change 52911cb. Eight of the 11 runs
were repeated once each, with the same checker, seeds, rates, CPUs and limits, two at a time; the load average was 45 to 73.
7324, 7325 and 7335, which had passed, were not repeated for lack of time. Each cell has 0ddd084 first, then fc510f7.

| Seed | Faults | Goodput, % | Failed reads | Failed writes |
|---|---|---|---|---|
| 7326 | 7; 7 | 83.8; 85.7 | 3; 0 | 1; 0 |
| 7332 | 17; 17 | 77.6; 81.0 | 0; 0 | 3; 0 |
| 7333 | 18; 18 | 90.4; 92.2 | 0; 0 | 1; 0 |
| 7334 | 15; 14 | 90.8; 90.7 | 0; 0 | 1; **2** |
| 7321 | 20; 18 | 99.6; 99.2 | 0; 0 | 1; 0 |
| 7322 | 23; 23 | 99.8; 99.7 | 0; 0 | 0; 0 |
| 7323 | 19; 19 | 99.7; 99.0 | 0; 0 | 0; 0 |
| 7331 | 23; 21 | 95.4; 94.2 | 0; 0 | 0; 0 |
| Total | 142; 137 | | 3; 0 | 7; 2 |

All 11 runs on 0ddd084 had 207 faults, 414,008 checked reads and 182,742 checked writes; these 8 on fc510f7 had 270,553 and 119,682.
No other check broke, and nothing was wrong or lost.

The 2 writes began 2.2 and 5.0 s after `kill_cluster` had ended, and failed after 5.3 s: "the write has epoch=223, and the replica is at
epoch=225" over HTTP, and 231 against 233 in the Java client. Operators started a drain and a maintenance while the second was in progress.
So 1 of the 5 kills of the whole cluster was followed by a violation, against 5 of 5. Goodput in the first 10 s after ready
was 63, 65, 70, 72 and 45%, against 28 (7 s, until the load ended), 45, 56, 58 and 51%.

The comparison has these limits:

- The seed fixes the kinds of faults, not their targets, lengths or times. The seeds were chosen because they had failed.
- These kills lasted 20 to 25 s until ready, against 20 to 23 s, and requests in that interval are excused. The five `kill_several` lasted
  15 to 21 s, against 12 to 18 s.
- The new runs had no ahead-of-time cache for the servers. The old installation had one dated after the runs of 7321 to 7323 and 7331 to 7334,
  so only the old run of 7326 is known to have had it available. That run also had no second loaded run beside it.
- The five runs without `kill_cluster` or with seed 7334 had 0.1 to 1.2 points less goodput. One run each cannot separate that from noise.

## Under-replicated blobs at the end of a run

A run with seed 9002 broke `load-answers` with 108 blobs below 3 copies. Its random operators had left node-1 in maintenance. The hypothesis
was that a substitute takes only new writes, so that the check demanded more than is promised. An experiment on 0b64f0c with 5 nodes confirmed it:

| 100 blobs, written | With 2 holders |
|---|---|
| While node-1 was dead | 57. Still 57 after more than 30 s of its maintenance, with node-1 running, all readable, and `min_live_copies` 2. None after its `resume`, which took 0.9 s |
| During that maintenance, while node-2 was dead | 52. None 8 s after node-2 had restarted, without a `resume` |

The report of seed 9002 names one of its 108 blobs. Its partition was unsettled, with node-1 as the previous member.

A local run now resumes the nodes in maintenance after its last fault, and requires 3 copies within the same timeout. That could hide a
missing third copy of a write made during the maintenance, so `miss_writes_around_maintenance` checks that case. `write_without_two_replicas` was
added too. Both held in seed 7403. Neither is drawn, since a new weight would change every seed's faults. A trial of the second, on 3 CPUs that another cluster
saturated, broke `write-availability` with 8 of 1,274 writes; its record was not kept.

## The checks of 0b64f0c, 9def3b5 and cc5d236

Each run was made once. Nothing was wrong or lost, and no required read failed. In the tables, "writes" are violations of `write-availability`.

### The guest had become slower

The series began at the earlier rate of 340,000 ops/s, and was overloaded before its first fault: the median GET took 13 to 35 ms at 113,000 ops/s,
against 2 to 8 ms on fc510f7. The build of fc510f7 was now slow too: 120 ms at 340,000 ops/s, with no fault and no recorder. The matching run of 0b64f0c
failed in its preload, so that is no direct comparison. On separate machines the peak with 2% PUTs was unchanged; with 11% it was 400,000 against 500,000.

The peak was measured again. Each cell is the median GET latency in ms, late in a step of 6 s:

| Offered, ops/s | 250,000 | 300,000 | 350,000 | 400,000 | 450,000 | Peak |
|---|---|---|---|---|---|---|
| 0b64f0c, one cluster | 7 | 13 | 27 | 25 | 1,114 | 400,000 |
| 9def3b5, two clusters at a time: the first | 9 | 19 | 8 | 750 | 2,277 | 350,000 |
| The second | 7 | 10 | 518 | 1,303 | 1,360 | 300,000 |

So 340,000 was at the peak, and no longer 68% of it. A second series used 240,000, which is 74% of the mean for two clusters. That is an easier test
than 340,000, so it stands beside the first series and replaces none of its results. The load average was 39 to 82.

### One machine

| Commit | Rate | Seed | Named faults, before the drawn ones | Faults | Goodput, % | Broken |
|---|---|---|---|---|---|---|
| 0b64f0c | 340,000 | 7326, for 150 s | `remove_last_copies damage_all_copies remove_last_copies kill_peer_of_safe_node` | 4 | 26 | 4 writes, up to 4.3 s after two nodes restarted |
| | | 7334 | | 8 | 18 | 6 writes, up to 11 s after `kill_cluster`; 5 with `NO_QUORUM` |
| | | 7321 | | 9 | 30 | |
| | | 7332 | | 8 | 23 | 1 write, 0.2 s after `kill_several`; `recovery` |
| | | 7401 | `kill_cluster kill_node` | 12 | 30 | |
| | | 7402 | | 9 | 35 | 17 writes, 5 to 24 s after two nodes restarted |
| | | 7403 | `miss_writes_around_maintenance write_without_two_replicas` | 10 | 32 | |
| 9def3b5 | 340,000 | 7332 | | 8 | 23 | |
| 9def3b5 | 240,000 | 7407 | `replace_member`, 6 times, of which 3 fit | 6 | 79 | 11 writes with `NO_QUORUM` |
| | | 7326, for 150 s | As above | 4 | 98 | 3 writes, up to 5.1 s after two nodes restarted |
| | | 7334 | | 11 | 78 | |
| | | 7404 | `kill_cluster pause_node` | 9 | 80 | |
| | | 7406 | `kill_cluster kill_node` | 10 | 82 | 5 writes, up to 5.2 s after two nodes restarted |
| cc5d236 | 240,000 | 7407 | As above | 6 | 97 | |
| | | 7417 | As 7407 | 6 | 94 | |
| | | 7418 | `kill_cluster kill_node` | 15 | 55 | |
| | | 7405 | | 14 | 92 | |

Faults took longer than in the earlier series, so 7326 and 7332 no longer reached their drawn `kill_cluster`. Other measurements may have shared the CPUs of 7402, 7404 and 7406.
Three more runs were aborted to free the CPUs, and are not counted: 7405 on 0b64f0c after 1 fault, and 7402 and 7332 at 240,000 after 8 and none. The partial records
of the first two have no failed read or write. [The journal of the restarts](restart-overload.md) has the attempts to fix the timeouts.

The runs found two defects in the replacement of a ledger member:

- **A change hung for 120 s** (7332). The leader purged its log while it caught up the new member, logged "Log entry not found", and its appender then died of an
  `IllegalStateException`. The health was `OK` throughout. 9def3b5 changes the appender. That purge did not recur in the later runs, so they do not test the fix.
- **All nodes refused writes with one faulty process** (7334, 7407). One member was dead, and a healthy one was replaced. The new member became a voter 3.2 and 6.9 s
  before it had caught up, and counts for P9 only from then. cc5d236 promotes it once it has applied the log. Its 14 member changes had no failed write, against 1 of 12 on 9def3b5.

### Separate machines

No check broke, whether a power loss counted until `/readyz` or for 8 s.

| Commit | Seed | Added load, ops/s | Faults and operators | Goodput, % |
|---|---|---|---|---|
| 0b64f0c | 7411 | 825,000, 2% PUTs | 7 faults. Twice all servers off, and one node 1.2 and 5.3 s after readiness | 93.1 |
| | 7412 | 720,000, 2% | 10 faults; one operator: an addition, two drains, a resumption and a retirement | 97.5 |
| | 7413 | 720,000, 2% | 9 faults, with all servers and then one node; clock skew; random operators | 87.4 |
| | 7414 | 340,000, 11% | One node off, one isolated, all off; clock skew | 92.6 |
| | 7415 | 340,000, 11% | No fault; clock skew; random operators | 99.8 |
| 9def3b5 | 7416 | 825,000, 2% | 7 faults, with all servers and then one node; two drains and two resumptions | 97.0 |
| cc5d236 | 7419 | 825,000, 2% | The same, of which one took two nodes off together | 93.5 |

In 7419, goodput stayed near 92% from the power loss of all servers to the end, with a median GET latency of 30 to 65 ms and a generator delay of 5 s.
One of the four generators had two thirds of the failures. Its machine may have been too slow to catch up; the cause was not isolated.

### Recovery and timeouts on these commits

On separate machines, on 0b64f0c, without operators:

| Fault | 11% PUTs, 340,000 ops/s | 2% PUTs, 825,000 ops/s |
|---|---|---|
| One node loses power for 2 s | No failure; the slowest small blob took 0.5 s | No failure; 0.5 s |
| One node is isolated for 8 s | No failure; 0.4 s | No failure; 0.4 s |
| All nodes lose power for 1 s | The last failure at 35 s. The p99 was still 2 s when the run ended, at 42 s | The last failure at 7 s, and normal latency at 15 s |

Five times, all servers lost power, and then one node 1 to 5 s after all were ready. Except in 7419, the load's last failure came 10 to 26 s after the first loss.
On one machine, 36 of the 52 failed writes followed a restart, and most had the message "the connection is silent":

| Load | Runs with such failures | Failed writes | Their start, after all processes were ready | Goodput in the first 10 s after a restart of the whole cluster |
|---|---|---|---|---|
| 240,000 ops/s | 2 of 9: seeds 7326 and 7406 | 8, each after two nodes had restarted | Up to 5 s | 36 to 63% |
| 340,000 ops/s | 4 of 8: seeds 7326, 7332, 7334 and 7402 | 28, of which 6 after the whole cluster had | Up to 24 s | 13 to 19% |

## The checks of 07594dc and 6187301

The way in which servers accept connections had been fixed, as [the cause](restart-overload.md) of those timeouts, and the client and the ledger's replication had been
restructured. The checker was unchanged. Each run was made once, and no check broke in any. The code changed during the series, so the remaining seeds ran
on 6187301. Of the planned runs, 7508 did not start; 7509 was added for the changed member replacement, and 7326 at 450,000 for the reason below.

### The guest had become faster

Each cell is the median GET latency in ms in the last second of a step of 6 s, with two clusters of 07594dc at a time. At 500,000, it rose in every second.

| Offered, ops/s | 400,000 | 450,000 | 500,000 | Peak |
|---|---|---|---|---|
| The first cluster | 6 | 10 | 569 | 450,000 |
| The second | 8 | 54 | 291 | 450,000 |

So the unchanged rates of the seeds that had failed were 53 and 76% of the peak, no longer 74 and 100%. That is an easier test, and their passing alone does not
show that the fix works. The other runs add evidence: 7326 passed at the present peak, and 9 of the 15 runs were overloaded to under 45% goodput.
The earlier build was not run beside these. The load average was 33 to 97.

### One machine

The last two columns are the requests that `read-availability` and `write-availability` checked.

| Commit | Rate | Seed | Named faults, before the drawn ones | Faults | Goodput, % | Reads | Writes |
|---|---|---|---|---|---|---|---|
| 07594dc | 240,000 | 7326, for 150 s | As before | 4 | 97 | 9,805 | 4,437 |
| | | 7406 | As before | 10 | 84 | 29,923 | 13,552 |
| | 340,000 | 7326, for 150 s | As before | 4 | 95 | 9,783 | 4,457 |
| | | 7332 | | 9 | 44 | 19,657 | 8,431 |
| | | 7334 | | 9 | 39 | 18,124 | 8,024 |
| | | 7402 | | 9 | 56 | 17,755 | 7,870 |
| | 350,000 | 7501 | `kill_cluster kill_node` | 6 | 37 | 19,199 | 8,762 |
| | | 7502 | `remove_last_copies kill_several remove_last_copies` | 15 | 44 | 20,932 | 9,342 |
| | | 7503 | `replace_member replace_member partition_minority` | 10 | 60 | 26,358 | 11,527 |
| 6187301 | 350,000 | 7504 | `kill_several kill_several kill_cluster` | 12 | 44 | 14,937 | 6,653 |
| | | 7505 | `partition_minority remove_last_copies` | 18 | 38 | 11,250 | 5,013 |
| | | 7506, with write forwarding | | 15 | 31 | 15,261 | 6,436 |
| | | 7507 | `miss_writes_around_maintenance write_without_two_replicas` | 8 | 89 | 18,814 | 8,573 |
| | | 7509 | `replace_member`, 3 times | 7 | 33 | 22,377 | 9,662 |
| | 450,000 | 7326, for 150 s | As before | 4 | 22 | 8,339 | 3,777 |

A build shared the CPUs of 7503 at its end. In 7509, only ledger members were restarted and replaced, and goodput still stayed below 35% for 3 minutes. Whether the servers'
or the clients' 5 cores were the limit was not isolated; the recorder and the commands that restart processes share the generator's.

### Separate machines

All ran at 825,000 ops/s, with 8 faults each. No check broke, whether a power loss counted until `/readyz` or for 8 s.

| Commit | Seed | Operators and clocks | Goodput, % | Reads | Writes | Last failure after all servers lost power |
|---|---|---|---|---|---|---|
| 07594dc | 7511 | One operator: three drains and three resumptions | 94.9 | 36,830 | 16,938 | 49 s |
| | 7512 | Random operators; clock skew | 91.9 | 32,794 | 14,737 | 41 s |
| 6187301 | 7513 | The same | 98.2 | 44,794 | 20,171 | 14 s |

The lasting 92% of run 7419 did not recur: each run was back at 100% before its next fault. The busiest generators were at 96 to 99% of their CPUs.

### Checks outside the checker

These were made once, as a user, on an otherwise idle local cluster. All gave what the manual says.

| Commit | Subject | Result |
|---|---|---|
| 07594dc | `forwardWrites`, with TLS | 25,113 writes of 0 B to 9 MB through two kills, a pause, a drain and an isolation. None failed, a second client read each at once and at the end, and all 150 sampled blobs had 3 holders |
| | `put --forward` | 251 files of up to 150 MB, and stdin, read back intact. `NO_QUORUM` without the majority, while reads continued |
| | Tokens and input limits | 401 and 403 for missing and insufficient tokens; 413 and 431 for three limits |
| | Git LFS | A push and a clone over TLS |
| | `ledger recover` from a backup | The epoch rose by 100,000, `LEDGER_NOT_REDUNDANT` showed until two members were added, and the 251 files were intact |
| | `declare-loss` of a running node | Refused |
| 6187301 | Two dead nodes | `retire` was refused while partitions had one copy. After `declare-loss` and the repair it completed, and all 241 blobs were intact |

Neither these nor the checker cover: the return of a node that was declared lost, `declare-loss --digest`, `node patch`, repair budgets, the limits on repair in a
mass failure, the scrub, token rotation, the dashboard and the alerts, or more than about 10 nodes. `minority-reads` checks few reads, since each read of a blob on the other side blocks a client for 5 s.
