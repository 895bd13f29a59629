# Content that a start could not read stayed damaged until the next start

Found by the simulator, as a violation of `TRUE_ADVICE`: `bin/simulate --trace --seed 10002712` at commit 37ddfd64.

**Symptom.** `status` kept advising `declare-loss --digest` for a blob whose record was intact on a running node. The blob's partition did not settle.

**Cause.** Node B starts while reads of its unsummarized segment fail. The scan misses the blob's record, but finds a claim record, so the index gets
`Copy.createMissing`. That copy has no location, so every verification fails, also after the read errors have ended. Only a start scanned the segment again.
No peer can repair it: the write of that claim was never acknowledged, and A's copy has expired with another namespace's claim.
For the same reason, an unread blob without a claim record, and an unread claim record, stayed absent from a partition that was reported lost.

**Wrong guess.** That the empty blob is a special case. A blob of 300 bytes behaves in the same way.

**Fix.** `SegmentRescanner` retries only the unread pages, with a backoff of up to 4 s, or ten times the duration of a pass on a slow device. Once one is readable, it scans the segment.
`RecordRestorer` applies recovery's rules (releases, cutoffs, discards, replaced and torn records) to what the scan finds, and compares the content with its digest.

- A missing copy gets the record's location. That needs no write, so it works on a full disk.
- A claim that the index lacks is written again, with the content if there is no intact copy. At its old sequence, the peers' cursors would have passed it.
- A read or verification of a missing copy waits for a new pass, as one of any damaged copy reads the disk again. The first fix had only the periodic pass,
  and seed 12003291 at commit c247b8c5 still failed `READABLE`, 32 ms after the read errors had ended.
- A discard waits for a new pass, and keeps a copy whose content that pass could read.

**Rejected.**

- Advising a restart before the declaration, which was the workaround: the advice to declare the loss was still wrong.
- Only a whole scan at each verification of a missing copy: it reads up to 256 MiB for each retry of a permanently bad sector, and never finds a blob without a claim record.
- Letting `hasIntactCopy` ignore such a record: it would hide advice that discards recoverable data.

**A claim without its content.** If a blob's only live claim is in an unread page and its content is in another file, the start finds that content unclaimed.
The first fix let it be reclaimed, so a transient read error destroyed the copy. Now every file with unclaimed content is kept while a page is unread or a record is pending,
and the restorer searches those segments' summaries. Keeping them unconditionally was rejected: one permanently bad sector would stop purges and fill the disk.
A purge or a nearly full disk therefore ends the retention; the node has reported the partition as lost by then. A large blob's file is indexed again only by a start.

**Test.** The store's `RescanTest`. There is no reproduction on real processes.
