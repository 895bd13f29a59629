# A purge destroyed an intact copy whose claim was in an unread page

**Found by** an independent model-run test of the store.

**Symptom.** A node started while the sector of a claim record was unreadable. A purge of another blob compacted the segment with the content, so the copy was gone when the read errors ended.

**Cause.** A purge ended the retention of unclaimed content, and a compaction moves only indexed records. One purged large blob likewise released all unclaimed files of its partition, and a nearly full disk released everything at once.

**Fix.** `PurgeErasure` overwrites the purged content in place, and the segment is compacted once the pages are restored. Only the purged files are deleted. A nearly full disk frees such content only once the read errors have lasted 10 minutes.

**Rejected.** Postponing the compaction: one permanently bad sector would keep a secret on the disk. Never freeing the content: that sector would keep a node full until it is drained.

**Test.** Two tests in `RescanTest`, and `bin/reproduce purge-discards-copy-with-unread-claim`.
