# One bad sector in a summary kept a node down

**Found by** an independent model-run test of the store.

**Symptom.** Every start exited with `pwrite of 0000001.summary failed with errno=5`.

**Cause.** The new summary overwrote a part of the bad page. The kernel first reads such a page, so the sector was never replaced.

**Fix.** After that error the file is emptied and written again. A `.removed` file is overwritten with zeros, which match every purge.

**Test.** `LatentSectorErrorTest`, and `bin/reproduce bad-sector-in-summary-prevents-start`.
