# Findings of the black-box check

The simulator and the module tests share their authors' assumptions, and SIGKILL does not test fsync. So a second check was
written from the manual alone, without reading the implementation. [Its page](../docs/black-box-check.md) has the method.

## Runs

No run of the unmodified product broke a promise. The product was still changing: the runs used four builds, the last at 9118a29.

| Where | Faults | Saved blobs read back |
|---|---|---|
| One machine: 9 runs of 6 or 7 nodes and 3 members | 357: 138 kills (8 of the whole cluster), 135 pauses (10 beyond `repair_delay`, 25 only to copy a directory), 32 empty directories, 25 old directories, 13 stops of a node that was safe to stop, 12 restarts, 2 full clusters | 133,057 |
| 13 virtual machines of 2 cores: 4 runs of 8 nodes, 3 members and 2 recorders | 30 power losses, 12 partitions (8 with nodes and a recorder on the minority side), 1 full disk. Except in the first 160 s, the servers' clocks were at -1, 0 and +1 hour | 122,363 |

The power losses hit one node 10 times, one member 9 times, all nodes 4 times, all members 3 times, and everything 4 times (nodes
and members within 1 s). Two more hit nodes that had been retired, and are not counted. A fault on separate machines was taken to
last until 8 s after the restart or the heal, so availability is not checked in those seconds.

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
