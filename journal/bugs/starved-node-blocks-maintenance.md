# A node without CPU time blocks its peers' maintenance (open)

**Found by** `fleet.json` on 240 machines, where a node that had restarted on a starved machine stayed behind for 200 s ([fleet-runs](../fleet-runs.md)).

**Symptom.** Four nodes serve 20,000 operations a second, of which 11% are PUTs. One is killed for 15 s, and restarts on a CPU that it shares with busy loops. It is `UP` throughout, and a peer's maintenance is refused with `TOO_FEW_COPIES`.

| Busy loops | CPU time of the replica's loop | The maintenance | Runs |
|---|---|---|---|
| 0 | Not measured | Done 12 s after the restart | 1 |
| 2 | 6.4 s, and 34 s of waiting for the CPU | Done after 41 s | 1 |
| 8 | 2.9 s, and 59 s of waiting | Still refused after 60 s | 3 |

**Cause.** The refusal is right, since the node lacks saved blobs. With 8 busy loops it gained 170 to 630 blobs a second while a peer gained 1,400, so its backlog grew. It served under 20 reads a second, so clients' reads were not the reason.
Its loop was always runnable, with 5% of a core and cold code, and the compilers took almost twice its time. The bulk sockets' threads, which carry sync at nice 10, ran for 0.2 s and waited for 80 s; a run after their low priority became suspendable (0c7dbcf8) was no faster.
Nothing replaces such a node: it answers heartbeats, so it is never `DOWN`, and gets no substitute.

**This may not be the fleet's cause.** There a mean node's loop ran for a third of the time, at which this node catches up. That node also stayed behind only in the partitions that it shared with a dead one, which [have no cover](../operations-under-load.md#a-dead-node-whose-peer-has-restarted).

**With [batched sync](../sync-under-steady-writes.md)** it gains 1,200 to 2,200 blobs a second, but is still refused after 60 s, in 3 of 3 runs. Its loop gets 2.5 s of CPU time in that minute, and the compilers 3.3 s.
Each step of a fetch waits about a second for the loop, so a pull takes 1.2 to 2 s and a batch 2 to 5 s, against the probe's timeout of 4 s. With 5 busy loops, under a profiler, it caught up after about 40 s and the maintenance was accepted after 60 s.
That profile was flat: no part of sync had over an eighth.

**Not built.** A substitute for a member whose lag keeps growing. It would change the failure decisions, and add copying to a cluster that may be overloaded everywhere.

**Test.** `bin/reproduce starved-node-blocks-maintenance`, which is expected to fail. Its load and its 8 busy loops suit one machine.
