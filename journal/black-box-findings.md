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

## Final runs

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

Both corrections [below](#where-the-check-was-wrong) are justified, and both are a little looser than the manual allows. The final
records were therefore also checked with stricter rules, by scripts that are not part of `bin/blackbox`:

| Check | Looser in that | Stricter rule | Result |
|---|---|---|---|
| `accepted-in-history` | It trusts the answer's epoch, and takes any `cancel` to satisfy an `add` or `resume`, although a cancelled one has work left | The epoch is at least any reported before the request, and the `cancel` was of a removal | Holds for all 17 requests without an entry |
| Availability of a retired node | The exemption starts at the request, although the node serves until `retire_done` | It starts at the last fresh answer before that epoch | No failure |

Both stricter forms are now the committed checks, and the three records from separate machines pass them.

These promises have no black-box check: that a short pause moves no data, the repair budgets, that `safe_to_stop` is withdrawn,
`declare-loss`, damaged records, and those that the check's page excludes. `two-copies` samples blobs and counts a silent node as a
holder, so it does not prove that 2 copies were live.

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

## Smaller observations

- With `lease_time=60s`, nodes that were cut off accepted writes for about 3 s, not for 60 s. That errs on the safe side.
- `cluster start --heap 384MiB` fails with the JVM's own error. The option takes `384m`, while other sizes take `MiB`.
- The manual gives neither the Java packages of `EpochstoreClient` and `Digest`, nor `Digest.parse`, nor the field names of
  `cluster.json`, nor the list of history entry types.
