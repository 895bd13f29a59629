# Removing a purged blob's bytes

A purge must leave no trace in the running nodes' files within 60 s. It did in a quiet store, and failed in two other situations.

## Behind a backlog

`retention-scale purge_behind_backlog` deletes 1,800 files on each of 3 nodes beside a writer, and then purges blobs. With 4 CPUs and a shared disk, the search found them for 159 s, until the backlog was gone.

| Cause | Change |
|---|---|
| A segment is compacted only once all of its removals are accounted, and accounting waited for the deletion of each earlier file | A purge scans the queued removals first. It accounts the records in segments, and deletes only the purged blobs' files |
| A file whose claim had ended before the purge kept its position in the queue | The same scan |
| Empty segments went before the purged one, and the running compaction kept pausing 30 times its work | Purged segments have their own queue, and a purge hastens the running job |

The search then ended after 16 s, with 97% of the backlog left. Listing the queued files on the heap was rejected: a node can release millions at once.

## After an earlier removal

A small blob that had expired or been released stayed for good. No hole fits it, its segment may never reach 30% garbage, and the cleanup had dropped it from the summary.
A leaked secret is often in just that state, since any added node or maintenance leaves released copies.

| Option | Verdict |
|---|---|
| Read every segment with garbage at a purge | Terabytes |
| Punch unaligned holes, which zeroes the remains | Rewrites most pages of a segment at each cleanup, and pages that live records share |
| Keep dead records in the summary | Recovery would have to reject them for ever, also that of 0.3.0 |
| A Bloom filter for each segment | 4,000 segments and 1,024 digests need about 35 bits an entry, on the heap, or each false match compacts 256 MiB |
| A file for each segment, with 8 bytes of each dropped digest (chosen) | One more append and two fsyncs for each cleanup. A purge, and a start after one, read the summaries of the segments with garbage |

`purge_after_release` had 62 copies of 20 blobs, which were gone 2.4 s after the purge. Copies that were removed before version 4 have no entry, and remain.
