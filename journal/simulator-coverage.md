# Why random runs missed wrong answers

Release 0.1.0 passed 60,000 seeds, while directed scenarios on real processes broke each of the five promises.

## Causes

| Missed fault | Cause in the simulator |
|---|---|
| "Not found" after one old disk and one `FAILED` node | The checker treated `FAILED` as the loss of a copy, as the protocol did, so it excused exactly this case. |
| Isolated replicas answer "not found" | A seed had found the variant with a wrong declaration, and it got an exemption in the checker and a sentence in the manual. The network identified processes by name, so one name could not run twice. |
| Corrupt copies acknowledge a write, or confirm a release | "Holds a copy" asked the store's index, and bits flipped on only one machine. |
| Records dropped at recovery give "not found" | One flipped bit switched off that machine's recovery check, and permitted "not found" for every lost blob of the run. |
| A declared digest stays lost after a new upload | Digests were declared only after the faults had stopped: 31 times in 60,000 seeds. |
| The last copy is retired with a drained node | The admission check looked only at the partitions that the map assigned to the node, as the product did. |
| False copy counts and advice | Nothing checked a view. The recovery phase decided on declarations from its own knowledge. |
| Unreadable files, a blocked port | No such faults. |

Most of these are one mistake: the checker took its facts from the product, or repeated its assumption.

## Choices

**Copies are found in the device's bytes.** `RecordInspector` compares records with the content that was written. Using the
store's scanner would have shared its defects. A copy must also be indexed, since released records stay on the disk for a while.

**Faults are counted per blob.** The failure model permits "not found" after any two faulty copies. Checking only that would
have been weaker than before, so the checker still requires every guarantor to be faulty. One addition was needed: a cover may
omit a `FAILED` node once two others have synced, so two old disks defeat an intact `FAILED` guarantor.

**Faults are aimed.** The table gives the seeds with a violation, per 1,000, with one fix reverted. The first column aims only
victims and timing at one partition. The second adds modes that open a window first. The third adds the changes listed
below. The first two columns are from 1,000 seeds, and the third from 1,500, counting only the seeds of the most relevant mode.

| Reverted fix | Target partition | Modes | Final |
|---|---|---|---|
| A cover omits any `FAILED` member | 2 | 1 | 5 |
| A duplicate is not verified | 38 | | |
| A release is confirmed from the index | 3 | 3 | 13 |
| A miss needs no lease | 4 | 10 | |
| Lost records are not registered | 10 | | |
| Reads ignore former holders | 0 | 0 | 7 |
| A retirement ignores held copies | 2 | | 35 |
| A declaration outlives an upload | | | 5 |

- Every cover is checked at each commit, so a false "not found" no longer needs a read in the window.
- The first release check excused any damage since the set began, which is exactly the case of a drain that is resumed later.
  It now excuses only damage after the first request for a confirmation.
- No seed found reads that ignore former holders. Two guesses changed nothing: that overlapping kills ended each other, and
  that faults began before the drain could. Both were true, but the cause was that every simulated client had all nodes as seeds,
  and a stalled read asks its seeds.

## What the new checks found

The first long run failed in 10 of 30,000 seeds. The next seven, each of 102,000 new seeds after the fixes for the one before,
failed in 6, 1, 2, 1, 1, 2 and 0.

- Recovery dropped the newest records without reporting a loss, if after a power loss they were unreadable and not in the last segment.
- A copy that was declared lost could be acknowledged again and then discarded: by a write that skipped a second verification,
  and by an existence check.
- Status advised declaring digests lost that had intact copies, because a node kept reporting a fetch that it never repeated.
  Two fixes named the cases in which the report ends, and seeds found a third. The node now fetches reported blobs again.
- Status reported one live copy of a blob that had none: in a partition without a cover, and in one whose only listed copy
  was damaged.
- Status reported 3 copies of a blob with 2, because a member had missed its write and then left the set. Such a member no
  longer counts while a backfill is deferred. It still counts during an ordinary move, since otherwise every drain would
  show reduced redundancy. Letting members of previous sets pull those sets' writes would close that gap, and was not tried.

The other violations were the checker's own. It now accepts:

- a second acknowledgment within one client operation without a second verification;
- records that are unreadable at a start and reported as lost, and damage that looks like a torn write after a power loss;
- the retirement of a node with the last copy, once that node is declared lost;
- a retired node that keeps running until it is restarted;
- an acknowledgment after a later declaration has discarded the copy;
- `OVERLOADED` from a holder during a fault;
- a gate that stays open when a declared member returns after its lease has expired;
- a second process as a faulty copy, if its registration is committed after it has ended.

About 4 blobs per seed exceed the failure model, and so are not protected by the checks. The modes with wrong declarations
and several old disks exceed it on purpose.

## A run of 102,000 seeds

Seeds 8,000,000 to 8,101,999 passed: 4.1 billion steps. `bin/simulate --count 17000 --threads 8` took 270 to 390 s on 8 vCPUs of
an AMD EPYC.

| Rare path | Count |
|---|---|
| Release of a partition with blobs | 718,618 |
| Set settled with cover (b) / cover (c) / a declared loss | 1,047,212 / 158,320 / 97,721 |
| Blob whose faults exceed the failure model | 406,991 |
| Crash inside a disk task / during recovery | 20,595 / 42,462 |
| Record that recovery reports as lost | 123,093 |
| Retired directory that starts and exits | 30,915 |
| Digest declared lost / gate opened by a declaration | 23,963 / 6,872 |
