# Claims in the store

[Retention](../docs/retention.md) needs a node to keep a blob for as long as any namespace claims it, and to renew a claim without writing the content again.
Old data must not be rewritten, `default` must cost what it did, and the index may take 75 bytes a claim. Options without numbers were rejected on paper.

## Records and index

An entry is a claim with the copy's location. It keeps its 48 bytes, and two more words live in arrays whose pages exist only where a word is not 0. So data of 0.3.0 takes no more memory.

The design expected one more word. A renewal needs a second: the segment of its claim record, for exact space accounting, and the content's sequence, which is in a large blob's file name.

| Rejected | Why |
|---|---|
| An entry for the content and one for each claim | 112 bytes for a renewed blob |
| Several slots of the hash table for a digest, in place of links | Blobs that 100 namespaces share make probe runs of hundreds of slots |
| Finding a claim record's segment by its sequence | Compaction moves it. Separate claim files would need a second fsync and their own compaction |
| Reusing the IDs of ended generations | A file's name keeps its first claim, long after that has ended |

## One write of a digest at a time

If a batch held a blob and a further claim on it, a power loss could keep the claim and tear the content. That is a damaged copy of a blob that no one else may have.
So the writes of a digest form a list, and only the first is queued. Other digests do not wait, which is why fences count writes instead of following the queue's last one.
The cost is one batch for each claim when many namespaces write one digest at once.

A repair replaces the record that carries the first claim. Writing that claim again beside the new content is not atomic, and writing it first takes a batch that can fail.
The new record therefore inherits the claim, and the writer's own follows. It inherits no ended claim, so writes wait for the checkpoint after each rise of a cutoff.

## Cutoffs

The design put the background pass's position, and old and new cutoffs, into the checkpoint, to define what its hash covers. That needs a third set when cutoffs rise during a pass.
Instead each partition sums the hash, count and bytes of each live generation. A cutoff drops those sums at once, the hash covers exactly the live claims, and the pass has no durable state.

A rebuild copies a log in steps of 2,048 entries, and meanwhile makes each change in both. It forgets removed entries, so a cursor used to become invalid, and a substitute's tail would have
become the whole partition. A cursor is now valid if this log gave that sequence in that incarnation.

A listing scans the partition for each page. A second index in digest order would cost at least 4 bytes a claim, and time in every write.

## What the tests found

| Finding | Change |
|---|---|
| A peer's cursor passed a discarded copy, which a crash then restored. Also in 0.3.0 | The log lists it until the discard is durable, as for a release |
| A wait for a checkpoint never ended if the disk failed during the previous save. Also in 0.3.0 | It fails |
| A full store refused its second round of renewals: one compaction takes half of the reserve, and superseded claims kept the compacted segment while the next began | Renewals may use three quarters, and the reclaimer waits for that segment |

Twenty mistakes were seeded, one at a time, such as no pin, no inherited claim, no write barrier, and space freed before the checkpoint. `ClaimCrashModel` found 15 within 500 seeds.
It passes 5,000 new seeds, each with and without random damage. The other five mistakes need a crash in a narrow window, and each now fails a case of `ClaimRecoveryTest`.

## Measurements

On 8 CPUs of a Zen 5 guest at a load average of 60 to 240, so the times are pessimistic. One run of `StoreBenchmark DIRECTORY claims:15000000` on tmpfs, with 256 partitions:

| Step | Result |
|---|---|
| 15 million appends in a namespace | 63.3 bytes a claim |
| All renewed, after the rebuilds | 73.0 bytes a claim |
| Listing in pages of 8,192, one at a time | 480,000 digests/s from one node, by the wall clock |
| Recovery of 30 million records | 32 s; 72.1 bytes a claim |
| All ended | Space freed in 43 s; an index of 2 MiB |

For `default`, 0.3.0 and this code alternated in one JVM, in 40 bursts each. An append or a cached read of 3,000 bytes took about 4 µs of CPU time, of a node's 20 for an operation.

| Version | Append, each run | Read |
|---|---|---|
| First | +2.4%, +4.5%, +7.3%, +5.5% | +5.2%, −1.0%, +0.2%, +1.2% |
| With the last generation's sums cached, and one shared empty page table | +3.8%, +11.8%, +2.2%, +6.3% | −0.3%, +0.4%, +2.6%, +0.6% |

The change made no measurable difference. An append costs about 0.2 µs more than in 0.3.0. Separate JVMs were too noisy to compare: 0.3.0's own reads varied from 3.5 to 3.9 µs.

## The cost in `churn.json`

With TLS, 135,000 ops/s in memory and the servers on 16 cores of an idle guest, alternating. Before the claims (`8124a65c`) the servers used 865, 825 and 824 CPU seconds. With namespaces, deletion, chunk tags and that
interval's fixes (`773cfb31`) they used 841, 836 and 846: **2.0% more** by the medians. The cores were 86 to 90% busy, and the loops batch more as they fill, which can hide a part of a difference.
