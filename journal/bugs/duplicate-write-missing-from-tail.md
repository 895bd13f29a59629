# A maintenance is accepted with one live copy, because a tail omits a duplicate write

**Found by** a search of random seeds: seed 12203670 violates `SAFE_REMOVAL` at 773cfb31 (`bin/simulate --trace --seed 12203670 --count 1`).

**Symptom.** A maintenance of E is accepted while a saved blob is only on A and E.

**Cause.** The disks of B, D and F are full, and the map does not show that yet.

| Epoch | Set | Event |
|---|---|---|
| 5 | E D B | Only E stores `x`, so it is not saved |
| 6 | E D F | F joins. E's tail for F starts after `x` |
| 7 | E A F | The write is repeated. A stores `x`, and E acknowledges its existing copy without a new log entry. `x` is saved |

For the maintenance, F's `SyncProbe` pulls E's tail, which is empty. It takes E and itself for a cover of both of its sets (P5a) and confirms, so `CopyRule` counts A and F. A tail is assumed to list all of the source's writes
since its start, which is false for an acknowledged duplicate. D and B, which had left, need only a cover of their own sets.

Being safe to stop needs synced epochs, and so whole logs. The lag of a joining member, and so the counts in status, rest on the same tails.

**Fix.** A tail starts after the last entry that a second member of the current set was known to hold, instead of at the log's end. A puller states that with its
cursor (`holdsEarlierEntries`). Each earlier entry is then as good as a saved write of an earlier set, whose copies are counted without the joining member. A source
that knows no such position says that its tail proves nothing. Writes and existence checks are unchanged. A substitute copies at most the last page that its peers have pulled, unless they lag.

**Test.** `SyncProbeTest.substituteFetchesABlobThatADuplicateWriteHasSaved`.

**Two remainders**, found by a review and shown with directed node tests:

- The second member could be one in maintenance, which pulls too. `CopyRule` takes such a set's blobs to be on both live members, so the blob was in no group. Now both must be able to acknowledge
  (`substituteFetchesABlobThatOnlyAMemberInMaintenanceHadPulled`).
- A substitute that could not pull from one peer reported no lag if it followed the other's tail, even one that began late or has no known start. Status then counted it for writes that it lacked.
  It now lags (the two `substituteLagsWhile` tests), also beside a peer of 0.3.0 or one that has restarted, whose tails state no epoch.

**A third remainder.** If the first peer was dead instead of cut off, the substitute reported no lag, since a silent peer is no evidence. Status counted it for a write that it had missed, and that the remaining tail omits.
A substitute now lags while exactly one peer of a set is responsive and no usable source lists that set's writes (the two `substituteLagsWhileItsOnlySurvivingTail` tests). Other survivors do not lag, nor does a substitute with a complete tail.
If that leaves no second copy, `Backfill` orders the substitute's backfill. The cost is a count that may be one too low while one peer is dead and the other has restarted since the substitute joined.

**The whole kind.** Each of those fixes named one more reason for a missing peer. Two were left: incomplete tails while both peers are responsive, and a member whose backfill is running, for which status
inferred a complete tail from the map, whatever the source had stated. The rule is now positive: a node that follows tails lags unless, for each set that it counts for, a responsive peer has stated a tail that begins by that set.
`IncompleteTailTest` has the cases. Four exceptions keep a healthy cluster from lagging, and none of them counts a missing copy:

| No lag | Why the count stays right |
|---|---|
| For 15 s after the node joined, in the sets since then | A listed blob has as long to arrive. Without it, each substitution would lag until the first page, and a restart of all nodes would order backfills |
| In a set with two acknowledgers, unless the node has restarted | It has acknowledged every write |
| In an ended set of a returning node | Status already finds in the map that no tail is complete |
| If no responsive peer has the set's writes | The set has no cover, and counts as 0 |

Three changes supply evidence that was missing without need. A tail beside a backfill was first pulled at an announcement or a poll, which takes minutes in an idle partition of a large cluster; it is now pulled after 3 s.
A follower keeps its cursor and the tail's epoch when the source restarts, or when its own backfill is ordered. An empty log's tail is the whole log, whatever its epoch.
What remains is a count that is one too low until the backfill ends or the home returns, if both peers' tails began late or without a known start. Admission is not blocked by that lag, since the probe then pulls whole logs.

On 6 real nodes with backfills throttled to 256 KiB/s (one run each), an idle drain had no lag after 22 s. With writes at its start, 4 partitions lagged from 16 s on. That looked like the end of the 15 s, but all tails were complete:
they listed blobs that the joining node lacked and that waited for the throttle, which is the older rule. A maintenance during that drain, after a peer's restart, was accepted in 0.3 s, and its substitutes never lagged.

**Merged sets** did break `tailEpoch <= set.startEpoch`, for admission too. The ledger drops a previous set if a later one has the same covers, and keeps the later start. A tail that began between the two, as that of a peer which
was being backfilled does, then counted for the writes of both (`tailThatBeganAfterAMergedSetIsNoEvidence`). `SetStarts` derives the earlier start from the node's own maps, and assumes the earliest skipped epoch for a set that it never saw.
Giving the merged set the earlier start would be wrong: `CopyRule.includesSettledSets` takes the oldest set's start as an upper bound for the end of the settled sets. A new field of the set would help only after `upgrade commit 4`.

**Rejected.**

- The substitute pulls the surviving peer's whole log. A tail without a known start is complete only from the log's beginning, so the other peer's reboot would copy every such partition.
- A member that acknowledges a copy whose entry precedes one of its tail starts first appends a claim record, so that the tail lists it. That costs an fsync for such duplicates, only while a partition is unsettled. It must include the existence checks that complete a write, so a substitute would copy every checked blob.
- The source lists such digests from memory with its tail. The list grows for as long as a substitute serves.
- Requiring the tails of both peers closes this schedule, but not the one in which both had `x` before their tails began.
