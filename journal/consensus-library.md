# Consensus library

## Problem

The ledger commits a few entries a second, so throughput does not matter. It needs joint consensus, snapshots, a failover
of about a second, and a way to hold back a member whose disk may be old. Writing Raft is not this product's idea.

## Options

Both candidates ran a counter state machine in three JVMs on loopback, with fsync on and a 300 to 600 ms election timeout.

| | Ratis 3.3.1, gRPC | Ratis 3.3.1, Netty | SOFAJRaft 1.4.1 |
|---|---|---|---|
| Commits/s, 64 in flight | 2,800 | 2,900 | 12,400 to 17,000 |
| Failover after SIGKILL, median of 7 | 796 ms | 818 ms | 567 ms |
| Stale reads from a resumed former leader | 13 of 22 | not tried | 0 of 22 |
| Jars | 21 MB, shaded | 21 MB, shaded | 73 MB, with old unshaded Netty, Guava, Hessian and RocksDB |

## Choice

Ratis. SOFAJRaft is faster where the ledger does not need speed, and its dependencies collide with ours. Ratis's stale
read has a simple remedy.

Ratis runs over neither of its own transports, but over the cluster's RPC (`RatisRpc`). That gives one TLS setup and one
cluster ID check, and every vote and append passes our code, which the old-disk rule needs
([ledger-admission.md](ledger-admission.md)). It costs an appender of our own, and limits an entry to 1.9 MiB; the
coordinator's batches stay below that. The two transports were not timed side by side.

## What Ratis needed

| Finding | How it was found | Remedy |
|---|---|---|
| A linearizable read skips the heartbeat round if the commit index was confirmed before, so a deposed leader answers | The trial above; `FreshReadTest` | A fresh read waits for a committed empty entry, batched |
| A follower acknowledges an append without storing it, if one with the same first index is in progress. The leader then commits an entry that only it has | Reading `NavigableIndices.append`; reproduced by `FollowerAppenderTest` | One append with entries at a time |
| The default appender sends no heartbeat while a follower waits for fsync, and returns to the match index even if the follower's log is shorter | Source | `FollowerAppender` |
| A purge that interrupts a batch leaves entries in the appender's buffer, and the next batch fails an assertion. Ratis restarts a voter's appender but not a joining member's | The black-box check (seed 7332): a change of members hung for 120 s. Reproduced by `FollowerAppenderTest` | The appender reads its own batches, and retries a snapshot that it cannot read |
| A new member is promoted once it has stored the log, but P9 counts it only once it has applied it | The black-box check (seed 7407): with another member dead, all writes were refused for 6.5 s | The leader counts a new member's match index only up to 32 entries past its applied index. Delaying the member's reply instead failed, since its first batch carries no commit index |
| A heartbeat with no previous entry lets a follower commit index 0 unchecked | Source | Such a heartbeat carries no commit index |
| A leader that steps down holds the server's lock for up to 5 s while an appender waits for that lock | One failover of 4.8 s, with the timeout in the log | The appender reports a higher term on another thread |
| A deposed leader avoids elections for 10 s, even if only its log can win | Source | 600 ms |
| The server closes itself after a 60 s pause, a removal or an error, and the JVM stays up | The trial above | No pause limit; `RatisSupervisor` ends the process |
| A leader with a stalled disk keeps leading and commits nothing | Source | It steps down after 5 s. With its file system frozen by `fsfreeze`, the next change committed after 5.7 s (one run) |
| `RECOVER` formats an empty directory, and an installed snapshot is not synced | Source | Our identity file decides; the state machine syncs the download |
| "Not leader" is the answer both before and after an entry is appended | Source | A flag set in `preAppendTransaction` separates `NO_QUORUM` from `OUTCOME_UNKNOWN` |

In 3.3.1 a candidate also raises its term without the server's lock (RATIS-2761, fixed upstream after that release).
[disk-and-ledger-faults.md](disk-and-ledger-faults.md#ratis-2761) has the analysis and a partial remedy. Take the next release.

## Measured

Three members and four idle storage nodes as processes on a 32-vCPU AMD EPYC virtual machine, which unrelated builds kept
at a load average of 50 to 70, with cold JVMs. Failover is the time from the signal to a follower's first fresh admin read
under the new leader, 7 trials each.

| | First version | After two fixes |
|---|---|---|
| Failover after SIGKILL, median (range) | 1,218 ms (763 to 3,246) | 804 ms (559 to 1,254) |
| Failover after SIGSTOP, median (range) | 1,159 ms (1,124 to 4,757) | 761 ms (610 to 837) |
| Fresh admin read, p50 / p99 | 26 / 60 ms | 15 / 36 ms |
| Idle CPU of a member | 0.04 to 0.06 cores | 0.04 to 0.05 cores |
| Resident memory of a member | 182 to 212 MiB | 177 to 191 MiB |

One fix was the lock above. For the other, the first guess was the election timeout, but the SIGSTOP times clustered just
above 1 s, which was the timeout of a reader's call to the paused leader. That call now ends when a new term is applied.
The two runs were not alternated and the load varied: neither fix touches the last three rows, so they show the noise.

A later run at a load average of 70 to 90 gave a failover of 0.7 to 1.1 s in 6 trials. An idle member used 0.05 cores and 190 MiB.
