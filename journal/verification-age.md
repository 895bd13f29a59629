# Verifying less, and in disk order

## Problem

A maintenance made the node's peers read twice its bytes, blob by blob, and again when it was repeated: 150 TB for 12 full nodes (computed). A release read three copies of all that it moved, and an
existence check of a 1 MB blob read 3 MB. The scrub's passes counted for none of them.

## Reading

The limit is the disk: its bandwidth for large blobs, and its request rate for small ones that lie apart. Three things stood between.

| Before | Now |
|---|---|
| Each partition's log in turn, so neighbours on the disk were read at different times | `VerificationScan` merges the logs by sequence. Records at most 16 KiB apart share a request |
| A new array for each chunk, and a read for each tag | The check runs in the aligned buffer of the direct read. One read has 256 tags |
| One queue with 4 tasks, in which duplicate uploads waited behind up to 1,000 reads of a release | A second queue and pool, with 8 tasks |

The CRC32C is still checked beside the tag: reads rely on it, so a copy that fails it is useless. If a shared read fails, each of its records is read alone, so that a bad page blames only its own.
A pass omits the copies that are written after its start, as it always did those written after its end. It runs to the present end of the log, since a renewal moves an old copy's entry there.

`bench micro maintenance --tls --nodes 4` on 4 CPUs of a busy Zen 5 guest and a shared disk, three maintenances in one cluster for each version. The first is cold, and each includes about 1.2 s in which the ledger and the peers agree.
The three changes were not timed apart.

| Blobs; node's size | Before: seconds; MB read | After: seconds; MB read |
|---|---|---|
| 4 KiB; 0.6 GB | 10.7, 9.7, 6.7; 2,456 | 5.4, 1.9, 2.0; 1,786 |
| 1 MB; 1.1 GB | 2.7, 1.9, 1.7; 2,199 | 2.6, 1.7, 1.6; 2,241 |
| 1 MB, `verification_max_age=14d` | | 1.3, 1.3, 1.1; 0 |

With a node of 5 GB in blobs of 1 MB, on an idle 32-core AMD EPYC guest, three maintenances in one cluster for each row:

| `verification_max_age` | Seconds | Read | Share of the disk's rate |
|---|---|---|---|
| 0 | 3.5, 3.8, 3.9 | 10.2 GB at 2,909, 2,679 and 2,605 MB/s | 65, 71 and 72% of 4,493, 3,769 and 3,606 MB/s |
| 14 days | 0.9 | 32 MB, or 0.6% of the node. That is about what the four scrubs read in this time | |

The three peers' `repair_node_rate` permits 3,221 MB/s, so that is the limit here. Verified checks of those blobs reached 959 to 1,094 digests/s, and 186,000 to 195,000 with the age.

A release still reads page by page, one partition at a time, so its small blobs cost a request each. Answering it from a pass through the whole partition was rejected: no prefix could be deleted until the pass
ends, and its first reads would be as much older than the deletion.

## The age

At the default of 0 the rule is unchanged, and uses epochs only. With an age, a peer evaluates its stored times once for each request, after it has adopted the request's epoch. Evaluating them continuously would withdraw "safe to stop" in
mid-patch, and a pass that takes longer than the age would never count. Evidence is kept as pairs of an epoch and an age, since a later, laxer request must not replace a stricter one's.

A request that changes a node's age gets a new request epoch. Without that, heartbeats that had answered for 14 days completed a request for 0 at once (`LOWER_AGE_KEEPS_REQUEST_EPOCH`).

| Option for the stored times | Result |
|---|---|
| For each copy | 8 bytes of index for each, and a write for each verification. Not built |
| **For each partition**, in the checkpoint | Chosen. It is saved together with the damage that the pass found, so no crash keeps one without the other |
| A scrub in disk order, as the maintenance has | All partitions' passes would begin together, so an age reaches twice a pass, and the scrub needs twice the rate. Not built |

A partition's first write sets its time. Later writes are newer than any pass's start, and so need nothing. In a partition that is overdue, a process also knows from samples of its sequence counter which copies it wrote within the age.

The scrub had ignored a copy that moved or whose file could not be opened, and lost a large blob's remainder when its rate was set to 0. That was harmless until its passes counted. It now reads those again.

`bench micro exists --protocol verifying --size 1MB --batch 20`, on the same machine: 730 to 777 digests/s before, 742 to 800 after, and **35,600 to 42,800** with an age of 14 days. The CPU time of a digest fell from 4.3 to 4.9 ms to 3.2 to 4.4 ms, and to 0.03 to 0.06 ms.

A cluster that 0.3.0 had filled with 0.9 GB read 1,384 MB for its first maintenance with `14d`, and 0 MB for the next. After a scrub and a restart of all peers it read 0 MB, and 1,383 MB with `--verification-max-age 0`.

## Clocks

An age across a restart needs a wall clock. The wrong direction is one that makes an old verification look new.

| Fault | Defence |
|---|---|
| The node's clock is behind, as after a restored snapshot | The age ends at the later of its time and the leader's |
| It was ahead during the pass | The pass gets the earlier of the two |
| Both step back while the node runs | The monotonic clock shows the step, which is subtracted from the stored times |
| Both step back while it is stopped | A stored time in the future voids all. A step shorter than the downtime is not detectable |

## What keeps reading

A check for `Expect: 100-continue` or `ByteStream.Write` replaces a write, and a write verifies. So the client says in each request whether an earlier verification counts. `mirror --verify` promises a read, and says no as well.

A stored `maintenance_verification=0` reads as `unlimited`, so no state is converted. Until version 4 is committed, the leader logs 0 and `unlimited` under the old key, which members of 0.3.0 can apply.

The first version refused an override at version 3 in `VersionGate`, and its unit test passed. On real processes the request was accepted: the admin API had encoded it at version 3 before, which dropped the field. It is now `isEssential`.
