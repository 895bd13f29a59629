# The majority check, and a linearizable read without the log

## Problem

A write needs proof that its replica can reach the ledger's majority (P9). A miss on a partition with one silent member
needs proof that the reader's epoch is the newest (P6). In `workloads/churn.json` a dead node stays in the map for 10 s,
and 3% of reads are misses, so 0.75% of all reads take that path for two whole windows. The p99 limit is 10 ms, and
leaves 1%.

## Options for the fresh read

| Option | Cost | Problem |
|---|---|---|
| Ratis's linearizable read | One heartbeat round | Returns stale data from a deposed leader (see `consensus-library.md`) |
| A committed no-op, batched | An fsync on a majority, through the leader | Several ms, log growth in proportion to misses, and no answer during an election |
| Read the log indexes of a majority | One round trip, shared with P9 | Inconclusive while an entry is between append and apply |

The third was chosen. Each probe answer carries the member's last log index, its applied index and the epoch at that
index. An entry that was committed before the probe was sent is in the log of at least one member of the answering majority.
If some member has applied everything up to that majority's highest last index, its epoch includes that entry. When no
member has, the node probes again. A member that has not caught up since its start gives no epoch and does not count,
because its log may come from an old disk.

## Rounds against a pipeline per member

The first design sent a round of probes to all members every spacing interval and failed the round on timeout. A paused
member would then collect a thousand outstanding probes per node and second, and answer them all when it resumed. Capping
them per member makes some rounds unable to reach a majority, so those would have to be told apart from real failures.

The code has no rounds. Probes are numbered, each member has at most one in flight, and a waiter completes when a majority
has answered a number above any that existed when it arrived. A write waits for at most one spacing interval or round trip,
and then one more round trip.
