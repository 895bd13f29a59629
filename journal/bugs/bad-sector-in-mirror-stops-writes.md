# One bad sector in a mirrored file stopped all writes

**Found by** an independent model-run test of the store.

**Symptom.** With a bad sector in `checkpoint.0`, the store failed after each start. With one in `identity.0`, the node did not start.

**Cause.** As in [the summary](bad-sector-in-summary-prevents-start.md), the write ended within the bad page.

**Fix.** A mirror that was unreadable, or whose write fails, is overwritten in whole pages, padding included.

**Rejected.** Always writing whole pages: it quadrupled the bytes of a small checkpoint, which is saved every second.

**Test.** `LatentSectorErrorTest`, and `bin/reproduce bad-sector-in-mirror-stops-writes`.
